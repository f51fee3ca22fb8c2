package io.phasegate.internal.store.table;

import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.SettledRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Disjoint ranges of the sequences of one source. A range's key holds its end and its value holds
 * its start, so one seek finds the range of a sequence.
 */
record StoredRanges(ShardTransaction transaction, char kind, String source) {
  /**
   * Returns up to {@code maxCount} ranges that end at or after {@code minEnd} and start at or
   * before {@code maxStart}.
   */
  List<SettledRange> listTouchingRanges(long minEnd, long maxStart, int maxCount) {
    List<SettledRange> ranges = new ArrayList<>();
    try (Cursor cursor =
        transaction.openCursor(createRangeKey(minEnd), Keys.getPrefixEnd(createPrefix()))) {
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

  void putRange(long start, long end) {
    transaction.put(createRangeKey(end), Keys.encodeLong(start));
  }

  void deleteRange(SettledRange range) {
    transaction.delete(createRangeKey(range.getEnd()));
  }

  /** Returns whether a range had {@code sequence}. */
  boolean removeSequence(long sequence) {
    List<SettledRange> found = listTouchingRanges(sequence + 1, sequence, 1);
    for (SettledRange range : found) {
      if (sequence + 1 < range.getEnd()) {
        putRange(sequence + 1, range.getEnd());
      } else {
        deleteRange(range);
      }
      if (range.getStart() < sequence) {
        putRange(range.getStart(), sequence);
      }
    }
    return !found.isEmpty();
  }

  private byte[] createRangeKey(long end) {
    return Keys.concatenate(createPrefix(), Keys.encodeLong(end));
  }

  private byte[] createPrefix() {
    return Keys.createKey(kind, Keys.encodeName(source));
  }
}
