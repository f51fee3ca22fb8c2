package io.phasegate.internal.client.backfill;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.RecordPage;
import io.phasegate.protocol.ScannedRecord;
import java.io.IOException;
import java.util.Arrays;

/** Serializes a {@code RecordPage} one record at a time. */
final class RecordPageWriter {
  private byte[] bytes;
  private int size;

  RecordPageWriter(int expectedBytes) {
    this.bytes = new byte[expectedBytes];
  }

  /** Appends the locator and revision of {@code scanned}, with {@code envelope}. */
  void writeRecord(ScannedRecord scanned, Envelope envelope) {
    ScannedRecord record =
        ScannedRecord.newBuilder()
            .setLocator(scanned.getLocator())
            .setRevision(scanned.getRevision())
            .setEnvelope(envelope)
            .build();
    int recordBytes = CodedOutputStream.computeMessageSize(RecordPage.RECORDS_FIELD_NUMBER, record);
    if (recordBytes > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.addExact(size + size / 2, recordBytes));
    }
    try {
      CodedOutputStream.newInstance(bytes, size, recordBytes)
          .writeMessage(RecordPage.RECORDS_FIELD_NUMBER, record);
    } catch (IOException e) {
      throw new IllegalStateException("the record exceeds recordBytes=" + recordBytes, e);
    }
    size += recordBytes;
  }

  ByteString getPage() {
    return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
  }
}
