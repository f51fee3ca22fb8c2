package io.phasegate.internal.coordinator.backfill;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/** The recent rate of one job, and the time that its remaining records need. */
final class RateMeter {
  private static final Duration RATE_WINDOW = Duration.ofSeconds(3);

  /** Longer than a stop of the budget. */
  private static final Duration ETA_WINDOW = Duration.ofSeconds(15);

  private record Sample(long timeNanos, long reportedCount, long remainingCount) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  /** Counts what workers report. A shard's count also includes earlier leaders' work. */
  private long reportedCount;

  RateMeter(long nowNanos) {
    samples.add(new Sample(nowNanos, 0, 0));
  }

  void addRecords(long recordCount) {
    reportedCount += recordCount;
  }

  void addSample(long nowNanos, long remainingCount) {
    // The time before the first batch says nothing of the rate.
    boolean isIdle = samples.element().reportedCount() == reportedCount;
    samples.removeIf(sample -> isIdle || nowNanos - sample.timeNanos() >= ETA_WINDOW.toNanos());
    samples.add(new Sample(nowNanos, reportedCount, remainingCount));
  }

  long getRecordsPerSecond(long nowNanos) {
    Sample latest = samples.getLast();
    Sample oldest =
        samples.stream()
            .filter(sample -> latest.timeNanos() - sample.timeNanos() < RATE_WINDOW.toNanos())
            .findFirst()
            .orElse(latest);
    return Math.round(
        (reportedCount - oldest.reportedCount())
            * 1e9
            / Math.max(1, nowNanos - oldest.timeNanos()));
  }

  /**
   * The remaining count can fall faster than the rate, as a cache entry counts for each replica.
   */
  OptionalLong estimateSeconds(long nowNanos, long remainingCount) {
    Sample oldest = samples.element();
    long recordCount = reportedCount - oldest.reportedCount();
    if (recordCount == 0) {
      return OptionalLong.empty();
    }
    double elapsedSeconds = (nowNanos - oldest.timeNanos()) / 1e9;
    long decrease = Math.max(recordCount, oldest.remainingCount() - remainingCount);
    return OptionalLong.of((long) Math.ceil(remainingCount * elapsedSeconds / decrease));
  }
}
