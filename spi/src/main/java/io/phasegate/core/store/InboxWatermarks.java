package io.phasegate.core.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.SettledRangeBuilder;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.SettledRange;
import java.util.ArrayList;
import java.util.List;

/** Reads the messages that an {@link InboxWatermark} declares settled. */
public final class InboxWatermarks {
  private static final int MAX_RANGE_COUNT = 65_537;

  private InboxWatermarks() {}

  /**
   * Returns ascending, disjoint and non-empty ranges, or throws if {@code watermark} is invalid.
   */
  public static List<SettledRange> listRanges(InboxWatermark watermark) {
    SettledRangeBuilder builder = new SettledRangeBuilder(0);
    long nextSequence = 0;
    for (long sequence : watermark.getUnsettledSequencesList()) {
      checkOrder(watermark, nextSequence, sequence);
      nextSequence = sequence + 1;
      builder.excludeRange(Math.min(sequence, watermark.getSettledBelow()), nextSequence);
    }
    List<SettledRange> ranges = new ArrayList<>(builder.build(watermark.getSettledBelow()));
    nextSequence = watermark.getSettledBelow();
    checkOrder(watermark, 0, nextSequence);
    for (SettledRange range : watermark.getRangesList()) {
      checkOrder(watermark, nextSequence, range.getStart());
      checkOrder(watermark, range.getStart(), range.getEnd() - 1);
      nextSequence = range.getEnd();
      checkOrder(watermark, 0, nextSequence);
      ranges.add(range);
    }
    Limits.checkSize("settledRangeCount", ranges.size(), MAX_RANGE_COUNT);
    return ranges;
  }

  private static void checkOrder(InboxWatermark watermark, long minSequence, long sequence) {
    if (sequence < minSequence) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "the sequences of source=%s must ascend, but sequence=%d is below minSequence=%d"
              .formatted(watermark.getSource(), sequence, minSequence));
    }
  }
}
