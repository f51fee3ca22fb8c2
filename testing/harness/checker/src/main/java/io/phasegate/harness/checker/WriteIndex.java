package io.phasegate.harness.checker;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds, in logarithmic time, the highest-ranked write among those with a time below a limit. */
final class WriteIndex {
  private final long[] times;
  // Element i holds the highest and second highest rank among the first i writes.
  private final @Nullable Write[] highest;
  private final @Nullable Write[] secondHighest;

  WriteIndex(Stream<Write> writes, ToLongFunction<Write> time, ToLongFunction<Write> rank) {
    List<Write> sorted = writes.sorted(Comparator.comparingLong(time)).toList();
    times = sorted.stream().mapToLong(time).toArray();
    highest = new Write[times.length + 1];
    secondHighest = new Write[times.length + 1];
    Write first = null;
    Write second = null;
    for (int index = 0; index < times.length; index++) {
      Write write = sorted.get(index);
      if (first == null || rank.applyAsLong(write) > rank.applyAsLong(first)) {
        second = first;
        first = write;
      } else if (second == null || rank.applyAsLong(write) > rank.applyAsLong(second)) {
        second = write;
      }
      highest[index + 1] = first;
      secondHighest[index + 1] = second;
    }
  }

  @Nullable Write findHighest(long limitMicros, @Nullable Write excluded) {
    int low = 0;
    int high = times.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (times[middle] < limitMicros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return highest[low] == excluded ? secondHighest[low] : highest[low];
  }
}
