package io.phasegate.harness.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * Unix time that never jumps. The processes of a host share the operating system's monotonic clock,
 * so with the same {@code offsetNanos} their timestamps are exactly comparable.
 */
public record HarnessClock(long offsetNanos) {
  /** Aligns a clock with the wall clock. Call it once per host and run. */
  public static HarnessClock create() {
    return new HarnessClock(
        ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - System.nanoTime());
  }

  public long getMicros() {
    return convertToMicros(System.nanoTime());
  }

  /** Converts a value of {@link System#nanoTime()}. */
  public long convertToMicros(long monotonicNanos) {
    return (monotonicNanos + offsetNanos) / 1000;
  }
}
