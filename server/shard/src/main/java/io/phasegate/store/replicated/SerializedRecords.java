package io.phasegate.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.phasegate.protocol.ScannedPage;
import io.phasegate.protocol.ScannedRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;

/** The records of a serialized {@code RecordPage}. Each access parses one of them. */
final class SerializedRecords extends AbstractList<ScannedRecord> implements RandomAccess {
  private final List<ByteString> records = new ArrayList<>();
  private final ByteString page;
  private final long defaultRevision;

  /** Creates a list in which the records with no revision have {@code defaultRevision}. */
  SerializedRecords(ByteString page, long defaultRevision) {
    this.page = page;
    this.defaultRevision = defaultRevision;
    CodedInputStream input = openInput(page);
    try {
      while (input.readTag() != 0) {
        records.add(input.readBytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("malformed page of pageBytes=" + page.size(), e);
    }
  }

  @Override
  public ScannedRecord get(int index) {
    try {
      return ScannedRecord.newBuilder()
          .setRevision(defaultRevision)
          .mergeFrom(openInput(records.get(index)))
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException("malformed record at index=" + index + " of a page", e);
    }
  }

  ScannedPage toPage() {
    return ScannedPage.newBuilder().setRecords(page).setDefaultRevision(defaultRevision).build();
  }

  @Override
  public int size() {
    return records.size();
  }

  private static CodedInputStream openInput(ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    return input;
  }
}
