package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.LatencyReport;
import org.HdrHistogram.Histogram;

/** The sum of latency reports. */
final class LatencyWindow {
  private static final double LIMIT_RATIO = 1.2;
  private static final long LIMIT_MARGIN_MICROS = 1000;

  private final Histogram histogram = new Histogram(2);

  /**
   * Returns the rise from {@code baselineMicros} to {@code p99Micros}, where 1 is the most that the
   * limit of max(1.2 x baseline, baseline + 1 ms) allows. Swapping the arguments negates it.
   */
  static double computeExcess(long p99Micros, long baselineMicros) {
    return (double) (p99Micros - baselineMicros)
        / Math.max(
            LIMIT_MARGIN_MICROS, (LIMIT_RATIO - 1) * (double) Math.min(p99Micros, baselineMicros));
  }

  void addReport(LatencyReport report) {
    int bucketCount = Math.min(report.getBucketMicrosCount(), report.getBucketCountsCount());
    for (int index = 0; index < bucketCount; index++) {
      histogram.recordValueWithCount(
          Integer.toUnsignedLong(report.getBucketMicros(index)),
          Integer.toUnsignedLong(report.getBucketCounts(index)));
    }
  }

  long getSampleCount() {
    return histogram.getTotalCount();
  }

  /** Returns the p99, and removes all samples. */
  long drainP99Micros() {
    long p99Micros = histogram.getValueAtPercentile(99);
    histogram.reset();
    return p99Micros;
  }
}
