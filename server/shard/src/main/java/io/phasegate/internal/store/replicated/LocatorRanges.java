package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.Locators;
import io.phasegate.protocol.LocatorRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Operations on a list of ranges that ascend, and neither overlap nor touch. */
final class LocatorRanges {
  private LocatorRanges() {}

  static boolean coverAllLocators(List<LocatorRange> ranges) {
    return ranges.equals(List.of(LocatorRange.getDefaultInstance()));
  }

  static boolean containsLocator(LocatorRange range, ByteString locator) {
    return LocatorSpan.ORDER.compare(locator, range.getStart()) >= 0
        && Locators.isBeforeEnd(locator, range.getEnd());
  }

  /** Returns the first part of {@code bounds} that {@code ranges} do not cover. */
  static Optional<LocatorRange> findFirstGap(List<LocatorRange> ranges, LocatorRange bounds) {
    ByteString start = bounds.getStart();
    ByteString end = bounds.getEnd();
    for (LocatorRange range : ranges) {
      if (LocatorSpan.ORDER.compare(range.getStart(), start) > 0) {
        end = Locators.isBeforeEnd(range.getStart(), end) ? range.getStart() : end;
        break;
      }
      if (range.getEnd().isEmpty()) {
        return Optional.empty();
      }
      if (Locators.isBeforeEnd(start, range.getEnd())) {
        start = range.getEnd();
      }
    }
    return Locators.isBeforeEnd(start, end)
        ? Optional.of(createRange(start, end))
        : Optional.empty();
  }

  /** Returns {@code ranges} with {@code added}, or empty if it overlaps one of them. */
  static Optional<List<LocatorRange>> addRange(List<LocatorRange> ranges, LocatorRange added) {
    if (!findFirstGap(ranges, added).equals(Optional.of(added))) {
      return Optional.empty();
    }
    List<LocatorRange> result = new ArrayList<>(ranges);
    int index =
        (int)
            ranges.stream()
                .takeWhile(
                    range -> LocatorSpan.ORDER.compare(range.getStart(), added.getStart()) < 0)
                .count();
    result.add(index, added);
    mergeWithPredecessor(result, index + 1);
    mergeWithPredecessor(result, index);
    return Optional.of(result);
  }

  static LocatorRange createRange(ByteString start, ByteString end) {
    return LocatorRange.newBuilder().setStart(start).setEnd(end).build();
  }

  private static void mergeWithPredecessor(List<LocatorRange> ranges, int index) {
    if (index > 0
        && index < ranges.size()
        && ranges.get(index - 1).getEnd().equals(ranges.get(index).getStart())) {
      ByteString end = ranges.remove(index).getEnd();
      ranges.set(index - 1, createRange(ranges.get(index - 1).getStart(), end));
    }
  }
}
