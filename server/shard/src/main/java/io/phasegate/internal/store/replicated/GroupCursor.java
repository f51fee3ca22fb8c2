package io.phasegate.internal.store.replicated;

import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScannedRecord;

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
