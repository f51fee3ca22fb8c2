package io.phasegate.core.store;

import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.InboxWatermark;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Set operations on the messages that an {@link InboxWatermark} declares settled. */
public final class InboxWatermarks {
  private static final int MAX_UNSETTLED_COUNT = 65_536;

  private InboxWatermarks() {}

  /**
   * Returns whether {@code watermark}, whose exceptions ascend, declares {@code sequence} settled.
   */
  public static boolean isSettled(InboxWatermark watermark, long sequence) {
    return sequence < watermark.getSettledBelow()
        && Collections.binarySearch(watermark.getUnsettledSequencesList(), sequence) < 0;
  }

  /** Returns the watermark of the messages that either argument declares settled. */
  public static InboxWatermark merge(InboxWatermark stored, InboxWatermark reported) {
    checkWatermark(reported);
    long settledBelow = Math.max(stored.getSettledBelow(), reported.getSettledBelow());
    List<Long> unsettledSequences =
        Stream.concat(
                stored.getUnsettledSequencesList().stream(),
                reported.getUnsettledSequencesList().stream())
            .filter(
                sequence ->
                    sequence < settledBelow
                        && !isSettled(stored, sequence)
                        && !isSettled(reported, sequence))
            .sorted()
            .distinct()
            .toList();
    return InboxWatermark.newBuilder()
        .setSource(reported.getSource())
        .setSettledBelow(settledBelow)
        .addAllUnsettledSequences(unsettledSequences)
        .build();
  }

  private static void checkWatermark(InboxWatermark watermark) {
    Limits.checkSize(
        "unsettledSequenceCount", watermark.getUnsettledSequencesCount(), MAX_UNSETTLED_COUNT);
    long previousSequence = -1;
    for (long sequence : watermark.getUnsettledSequencesList()) {
      if (sequence <= previousSequence) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "unsettledSequences of source="
                + watermark.getSource()
                + " must ascend, but "
                + sequence
                + " follows "
                + previousSequence);
      }
      previousSequence = sequence;
    }
  }
}
