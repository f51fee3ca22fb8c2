package io.phasegate.internal.spi;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedPage;
import io.phasegate.protocol.ScannedRecord;
import java.io.IOException;
import java.util.Iterator;
import java.util.NoSuchElementException;

/** Parses the pages of a scan. */
public final class ScannedPages {
  private ScannedPages() {}

  /** Returns {@code scan} with records in place of its pages, whose bytes they share. */
  public static ScanResponse parsePages(ScanResponse scan) {
    ScanResponse.Builder parsed = scan.toBuilder().clearPages();
    iterateRecords(scan).forEachRemaining(parsed::addRecords);
    return parsed.build();
  }

  /** Returns the number of records in {@code scan}, in pages or not. */
  public static int countRecords(ScanResponse scan) {
    return scan.getRecordsCount()
        + scan.getPagesList().stream().mapToInt(ScannedPage::getRecordCount).sum();
  }

  /**
   * Parses each record of the pages only when it is requested, so that it is used while in the CPU
   * cache.
   */
  public static Iterator<ScannedRecord> iterateRecords(ScanResponse scan) {
    return new RecordIterator(scan.getPagesList().iterator());
  }

  private static final class RecordIterator implements Iterator<ScannedRecord> {
    private final Iterator<ScannedPage> pages;
    private ScannedPage page = ScannedPage.getDefaultInstance();
    private CodedInputStream input = ByteString.EMPTY.newCodedInput();

    RecordIterator(Iterator<ScannedPage> pages) {
      this.pages = pages;
    }

    @Override
    public boolean hasNext() {
      while (input.getTotalBytesRead() == page.getRecords().size()) {
        if (!pages.hasNext()) {
          return false;
        }
        page = pages.next();
        input = page.getRecords().newCodedInput();
        input.enableAliasing(true);
      }
      return true;
    }

    @Override
    public ScannedRecord next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      try {
        input.readTag();
        ScannedRecord.Builder record =
            ScannedRecord.newBuilder().setRevision(page.getDefaultRevision());
        input.readMessage(record, ExtensionRegistryLite.getEmptyRegistry());
        return record.build();
      } catch (IOException e) {
        throw new PhasegateException(
            ErrorCode.INTERNAL, "a scanned page is malformed: " + e.getMessage());
      }
    }
  }
}
