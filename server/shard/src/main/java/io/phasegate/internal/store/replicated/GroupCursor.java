package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.Locators;
import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScannedRecord;
import java.util.Optional;

/** Reads the records of one version group in a range. A record key hides the copy in a page. */
final class GroupCursor implements AutoCloseable {
  private final VersionGroup group;
  private final KeySpaceCursor keys;
  private final KeySpaceCursor pages;
  private int consumedCount;
  private boolean keyRemains;
  private boolean pageRemains;

  /** Negative if only {@code keys} is at the current locator, positive if only {@code pages} is. */
  private int order;

  GroupCursor(ShardTransaction transaction, VersionGroup group, LocatorRange range) {
    this.group = group;
    this.keys = KeySpaceCursor.openRecordKeys(transaction, group, range);
    this.pages = KeySpaceCursor.openPages(transaction, group, range);
  }

  /** Moves to the first or next record, and returns whether there is one. */
  boolean advance() {
    do {
      if (order <= 0) {
        keyRemains = keys.advance();
      }
      if (order >= 0) {
        pageRemains = pages.advance();
      }
      if (keyRemains && pageRemains) {
        order =
            LocatorSpan.ORDER.compare(
                keys.getRecord().getLocator(), pages.getRecord().getLocator());
      } else if (keyRemains || pageRemains) {
        order = keyRemains ? -1 : 1;
      } else {
        return false;
      }
    } while (!getRecord().hasEnvelope());
    return true;
  }

  ScannedRecord getRecord() {
    return order <= 0 ? keys.getRecord() : pages.getRecord();
  }

  /** Returns the current record, and counts it in {@link #describeConsumedRecords}. */
  ScannedRecord consumeRecord() {
    consumedCount++;
    return getRecord();
  }

  /**
   * Consumes the page that starts with the current record, if it ends before {@code end} and before
   * the next record key. The cursor is then at the page's last record.
   */
  Optional<SerializedRecords> consumeWholePage(ByteString end) {
    SerializedRecords page = order > 0 ? pages.findWholePage().orElse(null) : null;
    if (page == null) {
      return Optional.empty();
    }
    ByteString last = page.get(page.size() - 1).getLocator();
    if (!Locators.isBeforeEnd(last, end)
        || (keyRemains && !Locators.isBeforeEnd(last, keys.getRecord().getLocator()))) {
      return Optional.empty();
    }
    pages.skipToEntryEnd();
    consumedCount += page.size();
    return Optional.of(page);
  }

  PackedRecords describeConsumedRecords() {
    return PackedRecords.newBuilder()
        .setVersion(group.getVersion())
        .addAllResidualVersions(group.getResidualVersions())
        .setGeneration(group.getGeneration())
        .setRecordCount(consumedCount)
        .build();
  }

  boolean isAtRecordKey() {
    return order <= 0;
  }

  boolean isAtPageEnd() {
    return order >= 0 && pages.isAtEntryEnd();
  }

  @Override
  public void close() {
    keys.close();
    pages.close();
  }
}
