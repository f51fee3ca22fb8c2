package io.phasegate.internal.client.maintenance;

import io.phasegate.protocol.SettledRange;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The settled sequences of a partition at one time, in 16 bytes for each range. Immutable. */
final class SettledSet {
  static final SettledSet EMPTY = new SettledSet(new long[0], new long[0], 0);

  private final long[] starts;
  private final long[] ends;
  private final long readingEnd;

  private SettledSet(long[] starts, long[] ends, long readingEnd) {
    this.starts = starts;
    this.ends = ends;
    this.readingEnd = readingEnd;
  }

  /** Returns the sequences of the ascending {@code ranges} that are below {@code endSequence}. */
  static SettledSet create(List<SettledRange> ranges, long endSequence) {
    long[] starts = new long[ranges.size()];
    long[] ends = new long[ranges.size()];
    int count = 0;
    for (SettledRange range : ranges) {
      if (range.getStart() < endSequence) {
        if (count == 0 || ends[count - 1] != range.getStart()) {
          starts[count++] = range.getStart();
        }
        ends[count - 1] = Math.min(range.getEnd(), endSequence);
      }
    }
    return new SettledSet(
        Arrays.copyOf(starts, count),
        Arrays.copyOf(ends, count),
        ranges.isEmpty() ? 0 : ranges.get(ranges.size() - 1).getEnd());
  }

  /** Returns the end of the ranges that were read, including those that this set leaves out. */
  long getReadingEnd() {
    return readingEnd;
  }

  int getRangeCount() {
    return starts.length;
  }

  /** Returns, in ascending order, the ranges that have a sequence which {@code known} lacks. */
  Stream<SettledRange> streamNewRanges(SettledSet known) {
    return IntStream.range(0, equals(known) ? 0 : starts.length)
        .filter(index -> !known.containsRange(starts[index], ends[index]))
        .mapToObj(
            index -> SettledRange.newBuilder().setStart(starts[index]).setEnd(ends[index]).build());
  }

  private boolean containsRange(long start, long end) {
    int found = Arrays.binarySearch(ends, end);
    int index = found >= 0 ? found : -found - 1;
    return index < starts.length && starts[index] <= start;
  }
}
