package io.phasegate.coordinator.backfill;

import io.phasegate.protocol.LatencyReport;
import org.HdrHistogram.Histogram;

/** The fleet's latency for one operation type, and its baseline from times with no backfill. */
final class OperationLatency {
  private static final int MIN_SAMPLE_COUNT = 200;
  private static final double LIMIT_RATIO = 1.2;
  private static final long LIMIT_MARGIN_MICROS = 1000;

  /** The budget oscillates around its target, so the target lies below the limit. */
  private static final double TARGET_SHARE_OF_HEADROOM = 0.7;

  private final Histogram window = new Histogram(Integer.MAX_VALUE, 2);
  private final LatencyBaseline baseline = new LatencyBaseline();
  private long p99Micros;
  private boolean aboveTarget;

  enum Verdict {
    /** Too few samples for a p99. */
    UNKNOWN,
    /** Nearer to the baseline than to the target. */
    NEAR_BASELINE,
    BELOW_TARGET,
    /** Above the target by no more than sampling noise, or for a single window. */
    NEAR_TARGET,
    ABOVE_TARGET
  }

  void recordReport(LatencyReport report) {
    for (int index = 0;
        index < Math.min(report.getBucketMicrosCount(), report.getBucketCountsCount());
        index++) {
      window.recordValueWithCount(
          Math.min(Integer.toUnsignedLong(report.getBucketMicros(index)), Integer.MAX_VALUE),
          Integer.toUnsignedLong(report.getBucketCounts(index)));
    }
  }

  /** Ends the window unless it has too few samples. A first window always becomes the baseline. */
  Verdict closeWindow(boolean isBaseline) {
    long sampleCount = window.getTotalCount();
    if (sampleCount < MIN_SAMPLE_COUNT) {
      return Verdict.UNKNOWN;
    }
    p99Micros = window.getValueAtPercentile(99);
    if (isBaseline || !baseline.isMeasured()) {
      baseline.addWindow(p99Micros);
    }
    long baselineMicros = baseline.getMicros();
    long target =
        baselineMicros + (long) ((getLimitMicros() - baselineMicros) * TARGET_SHARE_OF_HEADROOM);
    long slowCount = sampleCount - window.getCountBetweenValues(0, target);
    window.reset();
    double permittedCount = sampleCount * 0.01;
    // A collector pause or a slow fsync raises one window at any budget.
    boolean previouslyAboveTarget = aboveTarget;
    aboveTarget = slowCount > permittedCount + 2 * Math.sqrt(permittedCount);
    if (slowCount <= permittedCount) {
      return p99Micros <= (baselineMicros + target) / 2
          ? Verdict.NEAR_BASELINE
          : Verdict.BELOW_TARGET;
    }
    return aboveTarget && previouslyAboveTarget ? Verdict.ABOVE_TARGET : Verdict.NEAR_TARGET;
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
}
