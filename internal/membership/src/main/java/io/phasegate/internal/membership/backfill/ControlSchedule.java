package io.phasegate.internal.membership.backfill;

import io.phasegate.internal.protocol.LatencyReport;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * The short stops of all backfills, one at a pseudorandom time in each second of the coordinator's
 * clock. The latency in a stop is the control for that of an equally long slot just before it.
 *
 * @param offsetNanos the coordinator's monotonic clock minus that of this process
 */
public record ControlSchedule(long offsetNanos) {
  private static final int PERIOD_MILLIS = 1000;
  private static final int SLOT_MILLIS = 100;

  /** The time for the batches in progress to finish. */
  private static final int SETTLING_MILLIS = 60;

  /** Covers the error of {@code offsetNanos}. */
  private static final int MARGIN_MILLIS = 10;

  private static final int STOP_MILLIS = SETTLING_MILLIS + SLOT_MILLIS + MARGIN_MILLIS;

  public static final Duration STOP_DURATION = Duration.ofMillis(STOP_MILLIS);

  /** Returns whether no batch may start at {@code nowNanos}. */
  public boolean isStopped(long nowNanos) {
    long millis = getMillisSinceStop(nowNanos);
    return millis >= 0 && millis < STOP_MILLIS;
  }

  /** Returns the slot of an operation that started at {@code startNanos}. */
  public LatencyReport.Slot getSlot(long startNanos) {
    long millis = getMillisSinceStop(startNanos);
    if (millis >= -SLOT_MILLIS && millis < 0) {
      return LatencyReport.Slot.RUNNING;
    }
    return millis >= SETTLING_MILLIS && millis < SETTLING_MILLIS + SLOT_MILLIS
        ? LatencyReport.Slot.STOPPED
        : LatencyReport.Slot.UNPAIRED;
  }

  /** Returns a negative value before the stop of the current period. */
  private long getMillisSinceStop(long nanos) {
    long millis = TimeUnit.NANOSECONDS.toMillis(nanos + offsetNanos);
    // A fixed offset could coincide with periodic work, such as a flush.
    long hash = new SplittableRandom(Math.floorDiv(millis, PERIOD_MILLIS)).nextLong();
    return Math.floorMod(millis, PERIOD_MILLIS)
        - (long) SLOT_MILLIS
        - Math.floorMod(hash, PERIOD_MILLIS - SLOT_MILLIS - STOP_MILLIS);
  }
}
