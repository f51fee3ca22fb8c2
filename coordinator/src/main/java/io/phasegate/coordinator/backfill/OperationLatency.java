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
  private long p99Micros;

  /** The p99 of the latest control, for as long as the latency stays above the limit; else 0. */
  private long excusedMicros;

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
    if (isBaseline || p99Micros <= getLimitMicros()) {
      excusedMicros = 0;
    }
    if (isExcused()) {
      // The latency has another cause. That hides the backfill's harm, so the budget may not rise.
      window.reset();
      return Math.max(1, (double) p99Micros / (double) computeLimitMicros(excusedMicros));
    }
    double slowShare = 1 - window.getPercentileAtOrBelowValue(getLimitMicros()) / 100;
    double targetRatio = computeTargetRatio(slowShare);
    excessSlowShare =
        isBaseline
            ? 0
            : Math.max(
                0,
                Math.min(MAX_EXCESS_SLOW_SHARE, excessSlowShare + slowShare - TARGET_SLOW_SHARE));
    window.reset();
    return targetRatio;
  }

  /**
   * Returns whether the open window is within the limit, or too small to judge a type that was
   * within it.
   */
  boolean isWindowWithinLimit() {
    return window.getTotalCount() < MIN_SAMPLE_COUNT
        ? p99Micros <= getLimitMicros()
        : window.getValueAtPercentile(99) <= getLimitMicros();
  }

  /** Ends a window of a stop. Once that has settled, a window with too few samples stays open. */
  void closeStoppedWindow(boolean isControl, boolean isSettling) {
    boolean hasEnoughSamples = window.getTotalCount() >= MIN_SAMPLE_COUNT;
    if (hasEnoughSamples) {
      p99Micros = window.getValueAtPercentile(99);
    }
    if (hasEnoughSamples && isControl) {
      excusedMicros = p99Micros > getLimitMicros() ? p99Micros : 0;
      // A control within the limit can include harm that outlasts the stop, so it raises nothing.
      baseline.addControl(
          excusedMicros > 0
              ? p99Micros
              : Math.min(p99Micros, Math.max(baseline.getMicros(), baseline.getInitialMicros())));
      excessSlowShare = excusedMicros > 0 ? 0 : excessSlowShare;
    }
    if (hasEnoughSamples || isSettling) {
      window.reset();
    }
  }

  boolean isExcused() {
    return excusedMicros > 0;
  }

  boolean hasRaisedBaseline() {
    return isExcused() || baseline.getMicros() > computeLimitMicros(baseline.getInitialMicros());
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
