package io.phasegate.rpc.netty;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Trades latency for CPU time only on a machine that is short of it. The interval rises with the
 * utilization, and its maximum is divided by the processor count, because a wake-up takes a smaller
 * share of a larger machine. Thread-safe.
 */
final class AdaptiveBatchPolicy implements BatchPolicy {
  private static final long MAX_INTERVAL_NANOS = 48_000_000;
  private static final double MIN_UTILIZATION = 0.25;

  /**
   * Above this utilization the interval rises twice as fast, to keep the machine from saturating.
   */
  private static final double HIGH_UTILIZATION = 0.75;

  private static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;

  /** A longer interval lowers the utilization, so following each sample fully would oscillate. */
  private static final double SAMPLE_WEIGHT = 0.25;

  private final DoubleSupplier utilizationSampler;
  private final long maxIntervalNanos;
  private final LongSupplier nanoClock;
  private final AtomicLong lastSampleNanos;
  private volatile long intervalNanos;

  AdaptiveBatchPolicy(
      DoubleSupplier utilizationSampler, int processorCount, LongSupplier nanoClock) {
    this.utilizationSampler = utilizationSampler;
    this.maxIntervalNanos = MAX_INTERVAL_NANOS / processorCount;
    this.nanoClock = nanoClock;
    this.lastSampleNanos = new AtomicLong(nanoClock.getAsLong());
  }

  @Override
  public long getIntervalNanos() {
    long nowNanos = nanoClock.getAsLong();
    long previousNanos = lastSampleNanos.get();
    if (nowNanos - previousNanos >= SAMPLE_INTERVAL_NANOS
        && lastSampleNanos.compareAndSet(previousNanos, nowNanos)) {
      double utilization = utilizationSampler.getAsDouble();
      double pressure = utilization - MIN_UTILIZATION + Math.max(0, utilization - HIGH_UTILIZATION);
      double targetNanos = maxIntervalNanos * Math.max(0, Math.min(1, pressure));
      long currentNanos = intervalNanos;
      intervalNanos = (long) (currentNanos + SAMPLE_WEIGHT * (targetNanos - currentNanos));
    }
    return intervalNanos;
  }
}
