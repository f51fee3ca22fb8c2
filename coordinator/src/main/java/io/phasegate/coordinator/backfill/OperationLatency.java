package io.phasegate.coordinator.backfill;

import io.phasegate.protocol.LatencyReport;
import org.HdrHistogram.Histogram;

/** The fleet's latency for one operation type, compared with its limit. */
final class OperationLatency {
  private static final int MIN_SAMPLE_COUNT = 200;
  private static final double LIMIT_RATIO = 1.2;
  private static final long LIMIT_MARGIN_MICROS = 1000;

  /** A p99 is within its limit if at most 1% of the operations exceed that limit. */
  private static final double TARGET_SLOW_SHARE = 0.009;

  /** Without this second target, a narrow distribution would cross its limit with no warning. */
  private static final double TARGET_SHARE_OF_HEADROOM = 0.85;

  private final Histogram window = new Histogram(Integer.MAX_VALUE, 2);
  private final LatencyBaseline baseline = new LatencyBaseline();
  private long p99Micros;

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
    double targetRatio = computeTargetRatio();
    window.reset();
    return targetRatio;
  }

  LatencyBaseline getBaseline() {
    return baseline;
  }

  long getLimitMicros() {
    long baselineMicros = baseline.getMicros();
    return Math.max((long) (baselineMicros * LIMIT_RATIO), baselineMicros + LIMIT_MARGIN_MICROS);
  }

  /** Returns the p99 of the latest window, or 0 before the first. */
  long getP99Micros() {
    return p99Micros;
  }

  private double computeTargetRatio() {
    long baselineMicros = baseline.getMicros();
    long limitMicros = getLimitMicros();
    double slowShare = 1 - window.getPercentileAtOrBelowValue(limitMicros) / 100;
    double headroomShare =
        (double) (Math.min(p99Micros, limitMicros) - baselineMicros)
            / (double) (limitMicros - baselineMicros);
    return Math.max(slowShare / TARGET_SLOW_SHARE, headroomShare / TARGET_SHARE_OF_HEADROOM);
  }
}
