package io.phasegate.internal.spi;

import io.phasegate.protocol.ListSettledRangesResponse;
import io.phasegate.protocol.SettledRange;
import java.util.ArrayList;
import java.util.List;

/** Computes the ranges that remain of an interval after some are excluded. Not thread-safe. */
public final class SettledRangeBuilder {
  private final List<SettledRange> ranges = new ArrayList<>();
  private long nextSequence;

  public SettledRangeBuilder(long startSequence) {
    nextSequence = startSequence;
  }

  /** Excludes the sequences from {@code start} to before {@code end}. Calls must ascend. */
  public void excludeRange(long start, long end) {
    if (start > nextSequence) {
      ranges.add(SettledRange.newBuilder().setStart(nextSequence).setEnd(start).build());
    }
    nextSequence = Math.max(nextSequence, end);
  }

  /** Returns {@code page} without the sequences of the ascending {@code excluded} ranges. */
  public static ListSettledRangesResponse subtractRanges(
      ListSettledRangesResponse page, List<SettledRange> excluded) {
    ListSettledRangesResponse.Builder remaining = page.toBuilder().clearRanges();
    for (SettledRange range : page.getRangesList()) {
      SettledRangeBuilder parts = new SettledRangeBuilder(range.getStart());
      excluded.stream()
          .filter(gap -> gap.getStart() < range.getEnd())
          .forEach(gap -> parts.excludeRange(gap.getStart(), gap.getEnd()));
      remaining.addAllRanges(parts.build(range.getEnd()));
    }
    return remaining.build();
  }

  public int getRangeCount() {
    return ranges.size();
  }

  /** Ends the interval before {@code endSequence}, which no excluded range starts after. */
  public List<SettledRange> build(long endSequence) {
    excludeRange(endSequence, endSequence);
    return List.copyOf(ranges);
  }
}
