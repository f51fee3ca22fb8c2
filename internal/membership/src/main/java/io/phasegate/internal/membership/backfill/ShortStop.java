package io.phasegate.internal.membership.backfill;

import io.phasegate.internal.protocol.LatencyReport;
import java.time.Duration;

/**
 * A period in which no worker starts a batch, so that members can measure their latency without the
 * backfill.
 *
 * @param startNanos on the monotonic clock of this process
 */
public record ShortStop(long startNanos) {
  public static final Duration DURATION = Duration.ofMillis(650);

  /** The time for the batches in progress to finish. */
  static final Duration MEASUREMENT_START = Duration.ofMillis(250);

  /** Leaves a margin for the delay of the message that announces the stop. */
  static final Duration MEASUREMENT_END = DURATION.minusMillis(10);

  /** Returns whether no batch may start at {@code nowNanos}. */
  public boolean isStopped(long nowNanos) {
    return nowNanos - startNanos >= 0 && nowNanos - startNanos < DURATION.toNanos();
  }

  /** Returns the slot of an operation that started at {@code nanos}. */
  public LatencyReport.Slot getSlot(long nanos) {
    return nanos - startNanos >= MEASUREMENT_START.toNanos()
            && nanos - startNanos < MEASUREMENT_END.toNanos()
        ? LatencyReport.Slot.STOPPED
        : LatencyReport.Slot.RUNNING;
  }

  /** Returns the part of the time from {@code fromNanos} to {@code toNanos} that is stopped. */
  public long computeStoppedNanos(long fromNanos, long toNanos) {
    return Math.max(
        0,
        Math.min(toNanos - startNanos, DURATION.toNanos()) - Math.max(fromNanos - startNanos, 0));
  }
}
