package io.phasegate.internal.client.maintenance;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The random sample of a fleet that replays invalidations during a coordinator outage. The polls of
 * a whole large fleet would overload the table. Thread-safe.
 */
final class ReplaySample {
  private static final int EXPECTED_SIZE = 128;

  /** A poll lists only the invalidations that existed at the process's previous poll. */
  private static final int POLL_COUNT_PER_DRAW = 5;

  private final LongSupplier random;
  private final long drawIntervalNanos;
  private boolean drawn;
  private boolean included;
  private long drawNanos;

  ReplaySample(LongSupplier random, Duration pollInterval) {
    this.random = random;
    this.drawIntervalNanos = pollInterval.multipliedBy(POLL_COUNT_PER_DRAW).toNanos();
  }

  /** Draws again at intervals, because the sampled processes may exit or not declare a binding. */
  synchronized boolean includesProcess(int memberCount, long nowNanos) {
    if (memberCount <= EXPECTED_SIZE) {
      return true;
    }
    if (!drawn || nowNanos - drawNanos >= drawIntervalNanos) {
      drawn = true;
      drawNanos = nowNanos;
      included = Math.floorMod(random.getAsLong(), memberCount) < EXPECTED_SIZE;
    }
    return included;
  }
}
