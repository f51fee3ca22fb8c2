package io.phasegate.core.store;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedPage;
import io.phasegate.protocol.ScannedRecord;
import java.io.IOException;

/** Parses the pages of a scan. */
public final class ScannedPages {
  private ScannedPages() {}

  /** Returns {@code scan} with records in place of its pages, whose bytes they share. */
  public static ScanResponse parsePages(ScanResponse scan) {
    ScanResponse.Builder parsed = scan.toBuilder().clearPages();
    try {
      for (ScannedPage page : scan.getPagesList()) {
        CodedInputStream input = page.getRecords().newCodedInput();
        input.enableAliasing(true);
        while (input.readTag() != 0) {
          ScannedRecord.Builder record =
              ScannedRecord.newBuilder().setRevision(page.getDefaultRevision());
          input.readMessage(record, ExtensionRegistryLite.getEmptyRegistry());
          parsed.addRecords(record.build());
        }
      }
    } catch (IOException e) {
      throw new PhasegateException(
          ErrorCode.INTERNAL, "a scanned page is malformed: " + e.getMessage());
    }
    return parsed.build();
  }
}
