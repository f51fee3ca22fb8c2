package io.phasegate.internal.store.driver;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.phasegate.protocol.RecordPage;
import io.phasegate.protocol.ScannedRecord;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Serializes the overlay of a {@code StoredGroup} from envelopes that are already serialized. */
public final class OverlayWriter {
  private static final int BUFFER_BYTES = 16 << 10;

  private final ByteString.Output bytes = ByteString.newOutput();
  private final CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);

  /** Copies a record, or a tombstone if {@code envelope} is empty. Returns the record's size. */
  public int writeRecord(ByteString locator, long revision, ByteString envelope) {
    int recordBytes =
        CodedOutputStream.computeBytesSize(ScannedRecord.LOCATOR_FIELD_NUMBER, locator);
    if (!envelope.isEmpty()) {
      recordBytes +=
          CodedOutputStream.computeUInt64Size(ScannedRecord.REVISION_FIELD_NUMBER, revision)
              + CodedOutputStream.computeBytesSize(ScannedRecord.ENVELOPE_FIELD_NUMBER, envelope);
    }
    try {
      output.writeTag(RecordPage.RECORDS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(recordBytes);
      output.writeBytes(ScannedRecord.LOCATOR_FIELD_NUMBER, locator);
      if (!envelope.isEmpty()) {
        output.writeUInt64(ScannedRecord.REVISION_FIELD_NUMBER, revision);
        output.writeBytes(ScannedRecord.ENVELOPE_FIELD_NUMBER, envelope);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return recordBytes;
  }

  public ByteString toByteString() {
    try {
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }
}
