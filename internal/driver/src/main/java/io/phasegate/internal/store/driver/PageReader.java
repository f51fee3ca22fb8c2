package io.phasegate.internal.store.driver;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ScannedRecord;
import java.io.IOException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Parses each record of some pages only when it is requested, and so in the CPU cache. */
final class PageReader implements StoredGroups.RecordSource {
  private final Iterator<PageCompression.Page> pages;
  private PageCompression.Page page = new PageCompression.Page(ByteString.EMPTY, 0);
  private CodedInputStream input = ByteString.EMPTY.newCodedInput();

  PageReader(Iterator<PageCompression.Page> pages) {
    this.pages = pages;
  }

  @Override
  public @Nullable ScannedRecord readRecord() {
    while (input.getTotalBytesRead() == page.records().size()) {
      if (!pages.hasNext()) {
        return null;
      }
      page = pages.next();
      input = page.records().newCodedInput();
      input.enableAliasing(true);
    }
    try {
      input.readTag();
      ScannedRecord.Builder record = ScannedRecord.newBuilder().setRevision(page.defaultRevision());
      input.readMessage(record, ExtensionRegistryLite.getEmptyRegistry());
      return record.build();
    } catch (IOException e) {
      throw new PhasegateException(
          ErrorCode.INTERNAL, "a scanned page is malformed: " + e.getMessage());
    }
  }
}
