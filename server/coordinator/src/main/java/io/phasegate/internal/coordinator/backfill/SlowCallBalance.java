package io.phasegate.internal.coordinator.backfill;

/**
 * Holds the p99 of a whole phase, which is within its limit while at most 1% of the phase's calls
 * are slower. The other signals look only at recent seconds, so they neither make up for a switch
 * nor notice a small, steady excess (journal/slow-call-balance.md).
 */
final class SlowCallBalance {
  private static final double P99_SHARE = 0.01;

  /** Below 1%, because an application also waits outside the calls that its client measures. */
  private static final double TARGET_SHARE = 0.0075;

  // The usage stops rising at this share, while the recent ones are this multiple of the idle one.
  private static final double SUSPICIOUS_SHARE = 0.015;
  private static final double SUSPICIOUS_RATIO = 2;

  /** The windows over which a deficit is made up for, or a surplus is used. */
  private static final double HORIZON_WINDOW_COUNT = 60;

  // As a share of one window's calls. A larger deficit is discarded, as no budget makes up for it.
  private static final double MAX_DEFICIT = 0.4;
  private static final double MAX_SURPLUS = 0.08;

  /** The relative change of the usage in a window with no slow call. */
  private static final double GAIN = 0.12;

  /** A stall says no more of its cause than this multiple of the target does. */
  private static final double MAX_ERROR = 2;

  /** The target always leaves this share to the backfill. */
  private static final double MIN_OWN_SHARE = 0.002;

  // The bounds of the limit, as multiples of the initial and of the current usage.
  private static final double MIN_USAGE_RATIO = 0.25;
  private static final double MAX_SLACK = 2;

  /** The slow calls of these first windows belong to the switch. */
  private static final double TRANSITION_WINDOW_COUNT = 3;

  /**
   * The windows until the first stop is reported. The compilations after a switch raise the latency
   * meanwhile, and so the estimated baseline (journal/switch-transient.md).
   */
  private static final double SETTLING_WINDOW_COUNT = 9;

  private static final double RETENTION = 0.98;
  private static final double QUIET_RETENTION = 0.99;
  private static final double RECENT_RETENTION = 0.85;
  private static final double MAX_SHARE = 0.04;

  /** The most weight, in windows, that the time before the phase has beside its stops. */
  private static final double MAX_QUIET_WEIGHT = 8;

  // The standard errors of the slope at which the backfill counts as a cause, and becomes doubtful.
  private static final double CONFIRMING_ERROR_COUNT = 2.4;
  private static final double DOUBTFUL_ERROR_COUNT = 0.7;

  private final MovingMean quietShares = new MovingMean(QUIET_RETENTION);
  private final MovingMean recentShares = new MovingMean(RECENT_RETENTION);
  private MovingMean idleShares = new MovingMean(RETENTION);
  private Regression regression = new Regression();
  private double balance;
  private double slowWeight;
  private double totalWeight;
  private boolean isCause;
  private double maxUsage = Double.POSITIVE_INFINITY;

  /** The dependence of the share on the usage. */
  private static final class Regression {
    final MovingMean shares = new MovingMean(RETENTION);
    final MovingMean usages = new MovingMean(RETENTION);
    final MovingMean products = new MovingMean(RETENTION);

    void addObservation(double share, double weight, double usage) {
      shares.addValue(share, weight);
      usages.addValue(usage, weight);
      products.addValue(share * usage, weight);
    }

    /** Returns the slope as a multiple of its standard error. */
    double computeErrorCount() {
      double covariance = products.getMean() - shares.getMean() * usages.getMean();
      double unexplained = shares.getVariance() * usages.getVariance() - covariance * covariance;
      double freedomDegrees = Math.max(0, shares.getWeightSum() - 2);
      return unexplained > 0 ? covariance * Math.sqrt(freedomDegrees / unexplained) : 0;
    }
  }

  /** Forgets everything but the quiet windows. */
  void startPhase() {
    idleShares = new MovingMean(RETENTION);
    regression = new Regression();
    balance = 0;
    slowWeight = 0;
    totalWeight = 0;
    isCause = false;
    maxUsage = Double.POSITIVE_INFINITY;
  }

  /** Like {@link #addMeasurement}, for a window with no backfill and no rollout. */
  void addQuietMeasurement(double share, double weight) {
    quietShares.addValue(Math.min(MAX_SHARE, share), weight);
  }

  /**
   * Adds {@code weight} times a window, in which {@code share} of the calls exceeded the limit.
   *
   * @param hasMargin false if the latency without the backfill is about at the limit
   */
  void addMeasurement(double share, double weight, Usage usage, boolean hasMargin) {
    if (totalWeight == 0) {
      double quietWeight = Math.min(MAX_QUIET_WEIGHT, quietShares.getWeightSum() / 4);
      idleShares.addValue(quietShares.getMean(), quietWeight);
      regression.addObservation(quietShares.getMean(), quietWeight, 0);
    }
    slowWeight += weight * share;
    totalWeight += weight;
    balance = Math.min(MAX_SURPLUS, balance + weight * (TARGET_SHARE - share));
    // A stall is a larger share of a stop than of a window.
    double boundedShare = Math.min(share, MAX_SHARE / Math.min(1, weight));
    if (hasMargin && totalWeight > TRANSITION_WINDOW_COUNT) {
      regression.addObservation(boundedShare, weight, usage.current());
    }
    if (usage.current() == 0) {
      idleShares.addValue(boundedShare, weight);
    } else if (!hasMargin && totalWeight > SETTLING_WINDOW_COUNT) {
      maxUsage = Double.POSITIVE_INFINITY;
    } else {
      recentShares.addValue(boundedShare, weight);
      maxUsage = computeMaxUsage(share, Math.min(1, weight), usage);
    }
  }

  /** Returns infinity while the phase is within its limit, or no budget would keep it there. */
  double getMaxUsage() {
    return idleShares.getMean() < P99_SHARE ? maxUsage : Double.POSITIVE_INFINITY;
  }

  /** Returns whether the phase has had more slow calls than its target permits. */
  boolean hasDeficit() {
    return balance < 0;
  }

  /** Returns the share of the phase's calls that were above the limit. */
  double getSlowShare() {
    return totalWeight == 0 ? 0 : slowWeight / totalWeight;
  }

  private double computeMaxUsage(double share, double weight, Usage usage) {
    double errorCount = regression.computeErrorCount();
    boolean isDoubtful = errorCount < DOUBTFUL_ERROR_COUNT;
    isCause =
        errorCount > CONFIRMING_ERROR_COUNT
            || (isCause && (!isDoubtful || Double.isFinite(maxUsage)));
    if (!isCause) {
      return computeMaxUsageWithoutEvidence(share, weight, usage);
    }
    double adjustment = balance < -MAX_DEFICIT ? 0 : balance / HORIZON_WINDOW_COUNT;
    double targetShare = Math.max(TARGET_SHARE + adjustment, idleShares.getMean() + MIN_OWN_SHARE);
    // A steady usage hides the slope. A gradual rise shows it again, or ends the limit.
    double error = isDoubtful ? -MAX_ERROR : computeError(share, targetShare);
    double limit = Double.isInfinite(maxUsage) && error > 0 ? usage.current() : maxUsage;
    limit *= StrictMath.exp(-GAIN * weight * error);
    double minUsage = MIN_USAGE_RATIO * usage.initial();
    if (limit < minUsage && recentShares.getMean() > TARGET_SHARE) {
      // So low a usage does not explain the slow calls, whatever the earlier ones showed.
      regression = new Regression();
      return Double.POSITIVE_INFINITY;
    }
    return limit > MAX_SLACK * usage.recent()
        ? Double.POSITIVE_INFINITY
        : Math.max(minUsage, limit);
  }

  /** A free rise would reach several times the harmless usage before there is evidence of harm. */
  private double computeMaxUsageWithoutEvidence(double share, double weight, Usage usage) {
    double heldUsage = Math.max(usage.recent(), usage.initial());
    if (totalWeight <= SETTLING_WINDOW_COUNT && hasDeficit() && balance >= -MAX_DEFICIT) {
      double factor = StrictMath.exp(-GAIN * weight * computeError(share, TARGET_SHARE));
      return Math.max(usage.initial(), factor * (Double.isFinite(maxUsage) ? maxUsage : heldUsage));
    }
    return share > SUSPICIOUS_SHARE
            && recentShares.getMean() > SUSPICIOUS_RATIO * idleShares.getMean()
        ? heldUsage
        : Double.POSITIVE_INFINITY;
  }

  private static double computeError(double share, double targetShare) {
    return Math.min(MAX_ERROR, (share - targetShare) / TARGET_SHARE);
  }
}
