package io.phasegate.store.cache;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.ScannedRecord;
import java.util.List;

/** An entry in memory. The lock of its segment guards the mutable fields. */
final class StoredEntry {
  /** The approximate heap bytes of this object, its key objects and its map node. */
  private static final int OVERHEAD_BYTES = 240;

  final EntryKey key;
  long revision;
  boolean tableBacked;
  long order;

  /** The counter of the token with which the entry was written. */
  long writeCounter;

  long minTokenCounter;

  /** Nanoseconds since the start of the replica. */
  long expiryNanos;

  /** Whether the entry was used since eviction last considered it. */
  boolean referenced;

  int version;
  List<Residual> residuals = List.of();
  private ByteString payload = ByteString.EMPTY;

  StoredEntry(EntryKey key) {
    this.key = key;
  }

  void setEnvelope(Envelope envelope) {
    version = envelope.getVersion();
    payload = envelope.getPayload();
    residuals = envelope.getResidualsList();
  }

  Envelope getEnvelope() {
    Envelope.Builder envelope = Envelope.newBuilder().setVersion(version).setPayload(payload);
    residuals.forEach(envelope::addResiduals);
    return envelope.build();
  }

  ScannedRecord toScannedRecord() {
    return ScannedRecord.newBuilder()
        .setLocator(ByteString.copyFromUtf8(key.key()))
        .setRevision(revision)
        .setEnvelope(getEnvelope())
        .build();
  }

  int estimateBytes() {
    int bytes = OVERHEAD_BYTES + key.key().length() + payload.size();
    for (Residual residual : residuals) {
      bytes += OVERHEAD_BYTES / 2 + residual.getData().size();
    }
    return bytes;
  }
}
