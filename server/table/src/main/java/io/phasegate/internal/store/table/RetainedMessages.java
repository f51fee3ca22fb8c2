package io.phasegate.internal.store.table;

import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.protocol.SettledRange;

/**
 * The messages of one source that a recovered shard first learns as settled. It may have lost their
 * steps, so it retains their markers. If a restored queue delivers one again, it runs the steps
 * that have no marker.
 */
record RetainedMessages(ShardTransaction transaction, String source) {
  /**
   * Returns the part of the first reading since the recovery that has yet to arrive. It is empty if
   * the shard was never recovered.
   */
  SettledRange openWindow(long readingEnd) {
    long floor = transaction.getSequenceFloor();
    if (floor == 0 || readingEnd == 0) {
      return SettledRange.getDefaultInstance();
    }
    if (transaction.getLong(createKey(TableKeys.RETENTION_FLOOR)) != floor) {
      transaction.putLong(createKey(TableKeys.RETENTION_FLOOR), floor);
      transaction.putLong(createKey(TableKeys.RETENTION_END), readingEnd);
      advanceWindow(0);
    }
    return SettledRange.newBuilder()
        .setStart(transaction.getLong(createKey(TableKeys.RETENTION_START)))
        .setEnd(transaction.getLong(createKey(TableKeys.RETENTION_END)))
        .build();
  }

  /**
   * Ranges ascend, so one that later arrives below {@code start} was settled after the recovery.
   */
  void advanceWindow(long start) {
    transaction.putLong(createKey(TableKeys.RETENTION_START), start);
  }

  void addRange(SettledRange range) {
    getRanges().putRange(range.getStart(), range.getEnd());
  }

  /** Makes the message unsettled if it is retained, and returns whether it did. */
  boolean reopenMessage(long sequence) {
    return getRanges().removeSequence(sequence)
        && new SettledMessages(transaction, source).getRanges().removeSequence(sequence);
  }

  private StoredRanges getRanges() {
    return new StoredRanges(transaction, TableKeys.RETAINED_RANGE, source);
  }

  private byte[] createKey(char kind) {
    return Keys.createKey(kind, Keys.encodeName(source));
  }
}
