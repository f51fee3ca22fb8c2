package io.phasegate.internal.store.queue;

import java.util.ArrayList;
import java.util.List;

/**
 * The sequences from {@code start} to below {@code end}. Its methods take a set of sequences as
 * {@code bounds}: the ascending starts and ends of ranges that neither overlap nor touch.
 */
record SequenceRange(long start, long end) {
  /** Returns the parts of this range that are not in {@code bounds}. */
  List<SequenceRange> subtract(List<Long> bounds) {
    List<SequenceRange> missing = new ArrayList<>();
    long next = start;
    for (int index = 0; index < bounds.size() && bounds.get(index) < end; index += 2) {
      if (bounds.get(index) > next) {
        missing.add(new SequenceRange(next, bounds.get(index)));
      }
      next = Math.max(next, bounds.get(index + 1));
    }
    if (next < end) {
      missing.add(new SequenceRange(next, end));
    }
    return missing;
  }

  /** Returns the bounds of the union of this range and {@code bounds}. */
  List<Long> addTo(List<Long> bounds) {
    List<Long> lower = bounds.stream().filter(bound -> bound < start).toList();
    List<Long> upper = bounds.stream().filter(bound -> bound > end).toList();
    List<Long> union = new ArrayList<>(lower);
    // An odd number of bounds on one side means that an existing range extends this one there.
    if (lower.size() % 2 == 0) {
      union.add(start);
    }
    if (upper.size() % 2 == 0) {
      union.add(end);
    }
    union.addAll(upper);
    return union;
  }
}
