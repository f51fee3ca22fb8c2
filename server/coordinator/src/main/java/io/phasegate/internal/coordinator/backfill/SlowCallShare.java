package io.phasegate.internal.coordinator.backfill;

/**
 * The share of calls that are slower than the p99 limit, with the backfill and without it. It shows
 * rare stalls, which leave the p90 as it is. Unlike a percentile, it has the same mean in a short
 * stop as in a whole phase.
 */
final class SlowCallShare {
  private static final double P99_SHARE = 0.01;

  /** The share can rise by this part of itself, whatever it is. */
  private static final double MIN_RELATIVE_RISE = 0.6;

  /** A longer stall says no more of its cause. */
  private static final double MAX_SHARE = 0.1;

  /** The weight that remains of a measurement after one window's worth of later ones. */
  private static final double RUNNING_RETENTION = 0.95;

  private static final double IDLE_RETENTION = 0.98;

  // What is assumed of the share without the backfill, until stops have measured it.
  private static final double ASSUMED_IDLE_SHARE = 0.006;
  private static final double ASSUMED_WINDOW_COUNT = 2;

  /** Stalls are skewed, so their mean exceeds its standard error more often than a normal one. */
  private static final double SKEW_FACTOR = 1.3;

  private static final double MIN_WINDOW_COUNT = 3;

  private final double marginShare;
  private final double standardErrorCount;
  private MovingMean idleShare = new MovingMean(IDLE_RETENTION);
  private MovingMean runningShare = new MovingMean(RUNNING_RETENTION);
  private MovingMean runningUsage = new MovingMean(RUNNING_RETENTION);
  private double latestShare;

  SlowCallShare(double marginShare, double standardErrorCount) {
    this.marginShare = marginShare;
    this.standardErrorCount = SKEW_FACTOR * standardErrorCount;
    idleShare.addValue(ASSUMED_IDLE_SHARE, ASSUMED_WINDOW_COUNT);
  }

  /** Adds a measurement that covers {@code weight} times a window. */
  void addMeasurement(double share, double weight, Usage usage) {
    if (usage.current() == 0) {
      if (showsSteadyShare(share)) {
        idleShare = new MovingMean(IDLE_RETENTION);
      }
      idleShare.addValue(Math.min(MAX_SHARE / weight, share), weight);
    } else if (share >= MAX_SHARE && latestShare >= MAX_SHARE) {
      // This is no rare stall. The p90 shows it, and notices its end much sooner.
      forgetHarm();
    } else {
      latestShare = share;
      runningShare.addValue(Math.min(MAX_SHARE, share), weight);
      runningUsage.addValue(usage.current(), weight);
    }
  }

  /** Returns whether a stop has the same high share as every recent window, which needs no more. */
  private boolean showsSteadyShare(double stoppedShare) {
    double mean = runningShare.getMean();
    return mean > P99_SHARE
        && stoppedShare >= mean / 2
        && runningShare.getVariance() < mean * mean / 4;
  }

  /** Discards the measurements with the backfill. */
  private void forgetHarm() {
    runningShare = new MovingMean(RUNNING_RETENTION);
    runningUsage = new MovingMean(RUNNING_RETENTION);
  }

  /** Returns the usage that causes the permitted rise, or infinity without evidence of harm. */
  double getMaxUsage() {
    if (runningShare.getWeightSum() < MIN_WINDOW_COUNT) {
      return Double.POSITIVE_INFINITY;
    }
    double baseline = idleShare.getMean();
    // Stalls with another cause also occur in stops, but the stops so far may have missed them.
    double variance = Math.max(runningShare.getVariance(), idleShare.getVariance());
    double rise =
        HarmEstimator.shrinkEstimate(
            runningShare.getMean() - baseline,
            runningShare.getVariance() / runningShare.getWeightSum()
                + variance / idleShare.getWeightSum(),
            standardErrorCount);
    double permittedRise =
        marginShare * Math.max(P99_SHARE - baseline, MIN_RELATIVE_RISE * baseline);
    return rise > 0 ? runningUsage.getMean() * permittedRise / rise : Double.POSITIVE_INFINITY;
  }
}
