package io.phasegate.internal.coordinator.backfill;

/**
 * The usage at which the recent p99 was measured to be well within its limit. The signals that
 * estimate harm are noisy, and the lowest of them would otherwise leave that margin unused
 * (journal/switch-transient.md).
 */
final class VerifiedUsage {
  private static final double P99_SHARE = 0.01;
  private static final double RETENTION = 0.8;
  private static final double MIN_WINDOW_COUNT = 3;

  /** The relative rise above the mean usage that is permitted if no call was slow. */
  private static final double MAX_RISE = 0.25;

  private final MovingMean shares = new MovingMean(RETENTION);
  private final MovingMean usages = new MovingMean(RETENTION);

  /** Adds {@code weight} times a window, in which {@code share} of the calls were slow. */
  void addMeasurement(double share, double weight, Usage usage) {
    if (usage.current() > 0) {
      shares.addValue(share, weight);
      usages.addValue(usage.current(), weight);
    }
  }

  /** Returns 0 if 1% of the recent calls were slow, or there are too few measurements. */
  double getUsage() {
    double unusedShare = 1 - shares.getMean() / P99_SHARE;
    return shares.getWeightSum() >= MIN_WINDOW_COUNT && unusedShare > 0
        ? usages.getMean() * (1 + MAX_RISE * unusedShare)
        : 0;
  }
}
