package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.internal.rpc.BackgroundThreads;
import io.phasegate.internal.spi.Locators;
import io.phasegate.internal.store.driver.OverlayWriter;
import io.phasegate.internal.store.driver.PageCompression;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.StoredGroup;

/** Reads a range of one version group, and neither decompresses a page nor parses a record. */
final class StoredGroupCursor implements AutoCloseable {
  private static final ByteString SUCCESSOR_SUFFIX = ByteString.copyFrom(new byte[1]);

  private final KeySpace recordKeys;
  private final KeySpace pageKeys;
  private final Cursor records;
  private final Cursor pages;
  private final OverlayWriter overlay = new OverlayWriter();
  private ByteString rangeEnd = ByteString.EMPTY;
  private long remainingBytes;

  /** The locator of the first record key that is not in {@code overlay}, or empty at the end. */
  private ByteString nextRecordLocator = ByteString.EMPTY;

  StoredGroupCursor(ShardTransaction transaction, VersionGroup group, LocatorRange range) {
    this.recordKeys = group.getRecordKeys();
    this.pageKeys = group.getPageKeys();
    this.records = recordKeys.openCursor(transaction, range.getStart(), range.getEnd());
    // The key of the range's last page can be above the range.
    this.pages = pageKeys.openCursor(transaction, range.getStart(), ByteString.EMPTY);
  }

  /**
   * Adds about {@code maxBytes} of uncompressed records to {@code batch}, and returns their
   * exclusive end. That is at most {@code maxEnd}, which must not exceed the cursor's range.
   */
  ByteString readBatch(ByteString maxEnd, long maxBytes, StoredGroup.Builder batch) {
    rangeEnd = maxEnd;
    remainingBytes = maxBytes;
    advanceRecordKey();
    ByteString end = readUntilFull(batch);
    batch.setOverlay(overlay.toByteString());
    return end;
  }

  /** Returns the exclusive end of the records that were read. */
  private ByteString readUntilFull(StoredGroup.Builder batch) {
    while (pages.advance()) {
      BackgroundThreads.yieldIfDue();
      ByteString pageEnd = pageKeys.extractLocator(pages.getKey()).concat(SUCCESSOR_SUFFIX);
      byte[] page = pages.getValue();
      if (page.length > 0) {
        batch.addPages(UnsafeByteOperations.unsafeWrap(page));
      }
      if (!tryReadOverlay(pageEnd)) {
        return nextRecordLocator;
      }
      if (!Locators.isBeforeEnd(pageEnd, rangeEnd)) {
        return rangeEnd;
      }
      remainingBytes -=
          page.length == 0 ? pageEnd.size() : PageCompression.getUncompressedSize(page);
      if (remainingBytes <= 0) {
        return pageEnd;
      }
    }
    return tryReadOverlay(ByteString.EMPTY) ? rangeEnd : nextRecordLocator;
  }

  /** Reads the record keys before {@code end}, and returns false if the batch is full first. */
  private boolean tryReadOverlay(ByteString end) {
    while (!nextRecordLocator.isEmpty()
        && Locators.isBeforeEnd(nextRecordLocator, end)
        && Locators.isBeforeEnd(nextRecordLocator, rangeEnd)) {
      if (remainingBytes <= 0) {
        return false;
      }
      writeOverlayRecord(nextRecordLocator, records.getValue());
      advanceRecordKey();
      BackgroundThreads.yieldIfDue();
    }
    return true;
  }

  private void writeOverlayRecord(ByteString locator, byte[] value) {
    remainingBytes -=
        RecordValues.isTombstone(value)
            ? overlay.writeRecord(locator, 0, ByteString.EMPTY)
            : overlay.writeRecord(
                locator, RecordValues.getRevision(value), RecordValues.getEnvelopeBytes(value));
  }

  private void advanceRecordKey() {
    nextRecordLocator =
        records.advance() ? recordKeys.extractLocator(records.getKey()) : ByteString.EMPTY;
  }

  @Override
  public void close() {
    records.close();
    pages.close();
  }
}
