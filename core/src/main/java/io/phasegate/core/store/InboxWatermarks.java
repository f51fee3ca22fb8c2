package io.phasegate.core.store;

import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.InboxWatermark;

/** Set operations on the messages that an {@link InboxWatermark} declares settled. */
public final class InboxWatermarks {
  private static final int MAX_UNSETTLED_COUNT = 65_536;

  private InboxWatermarks() {}

  /**
   * Returns whether {@code watermark}, whose exceptions ascend, declares {@code sequence} settled.
   */
  public static boolean isSettled(InboxWatermark watermark, long sequence) {
    int startIndex = 0;
    int endIndex = watermark.getUnsettledSequencesCount();
    // Collections.binarySearch would box each probed element.
    while (startIndex < endIndex) {
      int middleIndex = (startIndex + endIndex) >>> 1;
      if (watermark.getUnsettledSequences(middleIndex) < sequence) {
        startIndex = middleIndex + 1;
      } else {
        endIndex = middleIndex;
      }
    }
    return sequence < watermark.getSettledBelow()
        && sequence != getException(watermark, startIndex);
  }

  /** Returns the watermark of the messages that either argument declares settled. */
  public static InboxWatermark merge(InboxWatermark stored, InboxWatermark reported) {
    checkWatermark(reported);
    long settledBelow = Math.max(stored.getSettledBelow(), reported.getSettledBelow());
    InboxWatermark.Builder merged =
        InboxWatermark.newBuilder().setSource(reported.getSource()).setSettledBelow(settledBelow);
    int storedIndex = 0;
    int reportedIndex = 0;
    while (true) {
      long sequence =
          Math.min(getException(stored, storedIndex), getException(reported, reportedIndex));
      if (sequence >= settledBelow) {
        return merged.build();
      }
      boolean inStored = sequence == getException(stored, storedIndex);
      boolean inReported = sequence == getException(reported, reportedIndex);
      if ((inStored || sequence >= stored.getSettledBelow())
          && (inReported || sequence >= reported.getSettledBelow())) {
        merged.addUnsettledSequences(sequence);
      }
      storedIndex += inStored ? 1 : 0;
      reportedIndex += inReported ? 1 : 0;
    }
  }

  /** Returns the unsettled sequence at {@code index}, or the maximum value after the last one. */
  private static long getException(InboxWatermark watermark, int index) {
    return index < watermark.getUnsettledSequencesCount()
        ? watermark.getUnsettledSequences(index)
        : Long.MAX_VALUE;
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
