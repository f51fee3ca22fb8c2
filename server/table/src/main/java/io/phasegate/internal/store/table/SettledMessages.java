package io.phasegate.internal.store.table;

import io.phasegate.core.store.InboxWatermarks;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.SettledRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The settled sequences of one source, as ranges that do not touch. A range's key holds its end and
 * its value holds its start, so one seek finds the range of a sequence.
 */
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
    List<SettledRange> ranges = new ArrayList<>();
    try (Cursor cursor =
        transaction.openCursor(
            createRangeKey(minEnd), Keys.getPrefixEnd(createKey(TableKeys.SETTLED_RANGE)))) {
      while (ranges.size() < maxCount && cursor.advance()) {
        long start = ByteBuffer.wrap(cursor.getValue()).getLong();
        if (start > maxStart) {
          break;
        }
        byte[] key = cursor.getKey();
        ranges.add(
            SettledRange.newBuilder()
                .setStart(start)
                .setEnd(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES))
                .build());
      }
    }
    return ranges;
  }

  /** Stores the union of a range and all the stored ranges that are {@code touching} it. */
  void addRange(long start, long end, List<SettledRange> touching) {
    long unionStart = start;
    long unionEnd = end;
    for (SettledRange range : touching) {
      transaction.delete(createRangeKey(range.getEnd()));
      unionStart = Math.min(unionStart, range.getStart());
      unionEnd = Math.max(unionEnd, range.getEnd());
    }
    transaction.put(createRangeKey(unionEnd), Keys.encodeLong(unionStart));
    byte[] boundKey = createKey(TableKeys.SETTLED_BOUND);
    if (unionEnd > transaction.getLong(boundKey)) {
      transaction.putLong(boundKey, unionEnd);
    }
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

  private byte[] createRangeKey(long end) {
    return Keys.concatenate(createKey(TableKeys.SETTLED_RANGE), Keys.encodeLong(end));
  }

  private byte[] createKey(char kind) {
    return Keys.createKey(kind, Keys.encodeName(source));
  }
}
