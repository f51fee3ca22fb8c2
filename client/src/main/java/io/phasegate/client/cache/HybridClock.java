package io.phasegate.client.cache;

import io.phasegate.core.runtime.Environment;

/**
 * Increasing timestamps that follow the wall clock, or the fastest clock of another writer.
 * Thread-safe.
 */
final class HybridClock {
  private final Environment environment;

  /** Added to the monotonic clock, which supplies the microseconds that the wall clock lacks. */
  private long offsetMicros = Long.MIN_VALUE;

  private long lastMicros;

  HybridClock(Environment environment) {
    this.environment = environment;
  }

  /** Returns a timestamp above {@code observedMicros} and above every earlier result. */
  synchronized long generateTimestamp(long observedMicros) {
    long lowerBoundMicros = Math.max(environment.getWallClockMillis() * 1000, observedMicros + 1);
    long monotonicMicros = environment.getMonotonicNanos() / 1000;
    offsetMicros = Math.max(offsetMicros, lowerBoundMicros - monotonicMicros);
    lastMicros = Math.max(lastMicros + 1, monotonicMicros + offsetMicros);
    return lastMicros;
  }
}
