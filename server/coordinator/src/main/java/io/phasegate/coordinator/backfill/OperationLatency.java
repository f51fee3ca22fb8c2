package io.phasegate.coordinator.backfill;

import io.phasegate.protocol.LatencyReport;
import org.HdrHistogram.Histogram;

/** The fleet's latency for one operation type, compared with its limit. */
final class OperationLatency {
  private static final int MIN_SAMPLE_COUNT = 200;
  private static final double LIMIT_RATIO = 1.2;
  private static final long LIMIT_MARGIN_MICROS = 1000;

  /** A p99 is within its limit if at most 1% of the operations exceed that limit. */
  private static final double TARGET_SLOW_SHARE = 0.0085;

  /** The target is this much lower at most while it compensates for earlier windows. */
  private static final double MAX_COMPENSATION_SHARE = 0.003;

  private static final int COMPENSATION_WINDOW_COUNT = 30;

  /** Bounds the slow operations that later windows must compensate for. */
  private static final double MAX_EXCESS_SLOW_SHARE = 60 * MAX_COMPENSATION_SHARE;

  /** Without this second target, a narrow distribution would cross its limit with no warning. */
  private static final double TARGET_SHARE_OF_HEADROOM = 0.85;

  private final Histogram window = new Histogram(Integer.MAX_VALUE, 2);
  private final LatencyBaseline baseline = new LatencyBaseline();

  /** The windows of the latest stop, after it settled. */
  private final Histogram control = new Histogram(Integer.MAX_VALUE, 2);

  private long p99Micros;
  private boolean controlOutdated;

  /** The sum, over the backfill's windows, of the share of slow operations above the target. */
  private double excessSlowShare;

  /** Returns the number of samples in {@code report}. */
  long recordReport(LatencyReport report) {
    long previousCount = window.getTotalCount();
    for (int index = 0;
        index < Math.min(report.getBucketMicrosCount(), report.getBucketCountsCount());
        index++) {
      window.recordValueWithCount(
          Math.min(Integer.toUnsignedLong(report.getBucketMicros(index)), Integer.MAX_VALUE),
          Integer.toUnsignedLong(report.getBucketCounts(index)));
    }
    return window.getTotalCount() - previousCount;
  }

  /**
   * Ends the window, and returns its latency as a ratio to the target. A window with too few
   * samples stays open, and gives 0. A first window always counts towards the baseline.
   */
  double closeWindow(boolean isBaseline, long fleetSampleCount) {
    long sampleCount = window.getTotalCount();
    if (sampleCount < MIN_SAMPLE_COUNT) {
      return 0;
    }
    p99Micros = window.getValueAtPercentile(99);
    if (isBaseline || !baseline.isMeasured()) {
      baseline.addWindow(window, fleetSampleCount);
    } else {
      baseline.closePeriod();
    }
    controlOutdated |= baseline.addUpperBound(p99Micros);
    double slowShare = 1 - window.getPercentileAtOrBelowValue(getLimitMicros()) / 100;
    double targetRatio = computeTargetRatio(slowShare);
    excessSlowShare =
        isBaseline
            ? 0
            : Math.max(
                0,
                Math.min(MAX_EXCESS_SLOW_SHARE, excessSlowShare + slowShare - TARGET_SLOW_SHARE));
    window.reset();
    // A budget that rose in a peak of the noise would cause harm in the next trough.
    return isPeak() ? Math.max(1, targetRatio) : targetRatio;
  }

  /**
   * Returns whether the open window is within the limit and not far below the baseline, or too
   * small to judge a type that was within the limit.
   */
  boolean isWindowNearBaseline() {
    if (window.getTotalCount() < MIN_SAMPLE_COUNT) {
      return p99Micros <= getLimitMicros();
    }
    long windowMicros = window.getValueAtPercentile(99);
    return windowMicros <= getLimitMicros() && !baseline.isSignificantlyLower(windowMicros);
  }

  /** Ends a window of a stop. Once that has settled, a window with too few samples stays open. */
  void closeStoppedWindow(boolean isSettling) {
    if (isSettling) {
      control.reset();
    }
    if (window.getTotalCount() >= MIN_SAMPLE_COUNT) {
      p99Micros = window.getValueAtPercentile(99);
      if (!isSettling) {
        control.add(window);
      }
    } else if (!isSettling) {
      return;
    }
    window.reset();
  }

  /**
   * Updates the baseline after a stop of full length, and returns whether it rose. Harm can outlast
   * the batches, so the stop's last window bounds a rise.
   *
   * @param wasBudgetLow whether the budget before the stop was too low to leave much harm
   */
  boolean applyControl(boolean wasBudgetLow) {
    if (control.getTotalCount() == 0) {
      return false;
    }
    long controlMicros = control.getValueAtPercentile(99);
    boolean isLastWindowHigh = p99Micros > getLimitMicros();
    if (wasBudgetLow) {
      controlMicros = Math.min(controlMicros, computeLimitMicros(p99Micros));
    } else if (isLastWindowHigh) {
      controlMicros = Math.min(controlMicros, p99Micros);
    }
    boolean rises = (wasBudgetLow || isLastWindowHigh) && controlMicros > baseline.getMicros();
    baseline.recordControl(controlMicros);
    if (rises || baseline.isSignificantlyLower(controlMicros)) {
      baseline.setControl(controlMicros);
    }
    if (rises) {
      excessSlowShare = 0;
    }
    controlOutdated = false;
    return rises;
  }

  /** Returns whether the baseline and the latest window are both far above a recent control. */
  private boolean isPeak() {
    long lowestMicros = baseline.getLowestMicros();
    return baseline.isSignificantlyLower(lowestMicros)
        && p99Micros > computeLimitMicros(lowestMicros);
  }

  boolean isControlOutdated() {
    return controlOutdated && hasRaisedBaseline();
  }

  boolean hasRaisedBaseline() {
    return baseline.getMicros() > computeLimitMicros(baseline.getInitialMicros());
  }

  LatencyBaseline getBaseline() {
    return baseline;
  }

  long getLimitMicros() {
    return computeLimitMicros(baseline.getMicros());
  }

  private static long computeLimitMicros(long baselineMicros) {
    return Math.max((long) (baselineMicros * LIMIT_RATIO), baselineMicros + LIMIT_MARGIN_MICROS);
  }

  /** Returns the p99 of the latest window, or 0 before the first. */
  long getP99Micros() {
    return p99Micros;
  }

  /**
   * The limit applies to a whole backfill, so the slow operations of a stall lower the later
   * target.
   */
  private double computeTargetRatio(double slowShare) {
    long baselineMicros = baseline.getMicros();
    long limitMicros = getLimitMicros();
    double targetSlowShare =
        TARGET_SLOW_SHARE
            - Math.min(MAX_COMPENSATION_SHARE, excessSlowShare / COMPENSATION_WINDOW_COUNT);
    double headroomShare =
        (double) (Math.min(p99Micros, limitMicros) - baselineMicros)
            / (double) (limitMicros - baselineMicros);
    return Math.max(slowShare / targetSlowShare, headroomShare / TARGET_SHARE_OF_HEADROOM);
  }
}
