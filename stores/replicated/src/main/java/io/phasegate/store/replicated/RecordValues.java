package io.phasegate.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.store.driver.Messages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The stored value of a versioned record: an 8-byte revision, then the serialized envelope. */
final class RecordValues {
  private RecordValues() {}

  static byte[] encodeValue(long revision, Envelope envelope) {
    int envelopeBytes = envelope.getSerializedSize();
    byte[] value = ByteBuffer.allocate(Long.BYTES + envelopeBytes).putLong(revision).array();
    try {
      envelope.writeTo(CodedOutputStream.newInstance(value, Long.BYTES, envelopeBytes));
    } catch (IOException e) {
      throw new IllegalStateException("envelope exceeds its serializedSize=" + envelopeBytes, e);
    }
    return value;
  }

  static ScannedRecord decodeRecord(ByteString locator, byte[] value) {
    ByteString envelope =
        UnsafeByteOperations.unsafeWrap(value, Long.BYTES, value.length - Long.BYTES);
    return ScannedRecord.newBuilder()
        .setLocator(locator)
        .setRevision(ByteBuffer.wrap(value).getLong())
        .setEnvelope(Messages.parseMessage(Envelope.parser(), envelope))
        .build();
  }

  static List<Integer> listResidualVersions(Envelope envelope) {
    return envelope.getResidualsCount() == 0
        ? List.of()
        : envelope.getResidualsList().stream().map(Residual::getVersion).toList();
  }
}
