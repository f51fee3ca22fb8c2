package io.phasegate.internal.store.table;

import io.phasegate.core.store.InboxWatermarks;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.SettledRange;
import java.util.List;

/** The settled sequences of one source, as ranges that do not touch. */
record SettledMessages(ShardTransaction transaction, String source) {
  boolean containsSequence(long sequence) {
    // Most messages are above every range, and need no seek.
    return sequence < transaction.getLong(createKey(TableKeys.SETTLED_BOUND))
        && (!listTouchingRanges(sequence + 1, sequence, 1).isEmpty()
            || listLegacyRanges().stream()
                .anyMatch(range -> range.getStart() <= sequence && sequence < range.getEnd()));
  }

  /**
   * Returns up to {@code maxCount} ranges that end at or after {@code minEnd} and start at or
   * before {@code maxStart}.
   */
  List<SettledRange> listTouchingRanges(long minEnd, long maxStart, int maxCount) {
    return getRanges().listTouchingRanges(minEnd, maxStart, maxCount);
  }

  /**
   * Stores the union of a range and all the stored ranges that are {@code touching} it, and returns
   * it.
   */
  SettledRange addRange(long start, long end, List<SettledRange> touching) {
    long unionStart = start;
    long unionEnd = end;
    for (SettledRange range : touching) {
      getRanges().deleteRange(range);
      unionStart = Math.min(unionStart, range.getStart());
      unionEnd = Math.max(unionEnd, range.getEnd());
    }
    getRanges().putRange(unionStart, unionEnd);
    byte[] boundKey = createKey(TableKeys.SETTLED_BOUND);
    if (unionEnd > transaction.getLong(boundKey)) {
      transaction.putLong(boundKey, unionEnd);
    }
    return SettledRange.newBuilder().setStart(unionStart).setEnd(unionEnd).build();
  }

  /** Returns the ranges of a watermark that release 0.1.0 stored. Their markers may remain. */
  List<SettledRange> listLegacyRanges() {
    return transaction
        .findMessage(createKey(TableKeys.LEGACY_WATERMARK), InboxWatermark.parser())
        .map(InboxWatermarks::listRanges)
        .orElse(List.of());
  }

  void deleteLegacyRanges() {
    transaction.delete(createKey(TableKeys.LEGACY_WATERMARK));
    transaction.delete(createKey(TableKeys.LEGACY_REMOVAL_WATERMARK));
  }

  StoredRanges getRanges() {
    return new StoredRanges(transaction, TableKeys.SETTLED_RANGE, source);
  }

  private byte[] createKey(char kind) {
    return Keys.createKey(kind, Keys.encodeName(source));
  }
}
