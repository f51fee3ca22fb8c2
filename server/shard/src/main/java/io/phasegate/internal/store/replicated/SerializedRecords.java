package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.phasegate.protocol.ScannedRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;

/** The records of a serialized {@code RecordPage}. Each access parses one of them. */
final class SerializedRecords extends AbstractList<ScannedRecord> implements RandomAccess {
  private final ByteString page;
  private final long defaultRevision;

  /** The start and the end offset of each record. */
  private int[] bounds = new int[128];

  private int recordCount;

  /** Creates a list in which the records with no revision have {@code defaultRevision}. */
  SerializedRecords(ByteString page, long defaultRevision) {
    this.page = page;
    this.defaultRevision = defaultRevision;
    CodedInputStream input = openInput(page);
    try {
      while (input.readTag() != 0) {
        int length = input.readRawVarint32();
        if (2 * recordCount == bounds.length) {
          bounds = Arrays.copyOf(bounds, 2 * bounds.length);
        }
        bounds[2 * recordCount] = input.getTotalBytesRead();
        input.skipRawBytes(length);
        bounds[2 * recordCount++ + 1] = input.getTotalBytesRead();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("malformed page of pageBytes=" + page.size(), e);
    }
  }

  @Override
  public ScannedRecord get(int index) {
    Objects.checkIndex(index, recordCount);
    try {
      return ScannedRecord.newBuilder()
          .setRevision(defaultRevision)
          .mergeFrom(openInput(page.substring(bounds[2 * index], bounds[2 * index + 1])))
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException("malformed record at index=" + index + " of a page", e);
    }
  }

  @Override
  public int size() {
    return recordCount;
  }

  private static CodedInputStream openInput(ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    return input;
  }
}
