package io.phasegate.harness.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The result of a run. docs/workloads.md defines each field. */
public record Report(
    Map<Promise, Long> violationCounts,
    Map<Promise, List<String>> violationExamples,
    long operationCount,
    long applicationErrorCount,
    long sessionCount,
    long faultCount,
    long staleWriteAttemptCount,
    long staleWriteAcceptedCount,
    List<Change> changes,
    List<Double> revertMillis,
    List<Latency> latencies,
    List<Latency> pairedLatencies,
    List<FaultLatency> faultLatencies,
    boolean latencyConditionHeld,
    @Nullable Double maxP99Ratio,
    double cacheHitRatioDrop,
    boolean hitRatioConditionHeld,
    double evictedEntryMissRatio,
    double conversionCpuSeconds,
    int machineCount,
    Map<String, Long> counters) {

  /** How a change ended. */
  public enum ChangeOutcome {
    CONTRACTED,
    ROLLED_BACK,
    BLOCKED
  }

  /** One attempt to move {@code format} to {@code version}. A part that did not end is null. */
  public record Change(
      String format,
      int version,
      ChangeOutcome outcome,
      @Nullable Double switchDelayMillis,
      @Nullable Double conversionMillis,
      long convertedRecordCount,
      @Nullable Double contractMillis,
      @Nullable Double upgradeMillis,
      @Nullable Double waitAfterRolloutMillis,
      @Nullable Double rollbackMillis) {}

  /** The latency of one operation type in one phase, from the scheduled send time. */
  public record Latency(
      String operation,
      String phase,
      long operationCount,
      double durationSeconds,
      double p50Millis,
      double p99Millis,
      @Nullable Double baselineP99Millis,
      double maxMillis) {}

  /** A {@link Latency} from 3 s after a node's slowdown began until it ended. */
  public record FaultLatency(
      String fault,
      String operation,
      String phase,
      long operationCount,
      double durationSeconds,
      double p50Millis,
      double p99Millis,
      @Nullable Double baselineP99Millis,
      double maxMillis) {
    private static final double ALLOWED_P99_RATIO = 2;

    boolean exceedsLimit() {
      return baselineP99Millis != null && p99Millis > ALLOWED_P99_RATIO * baselineP99Millis;
    }
  }

  /** Returns whether a promise was broken. An application error is a violation of P8. */
  public boolean hasViolations() {
    return violationCounts.values().stream().anyMatch(count -> count > 0);
  }

  /** Describes each p99 above its limit, and an excessive drop of the hit ratio. */
  public List<String> describeFailedConditions() {
    List<String> failures = new ArrayList<>();
    for (Latency latency : LatencyStatistics.listExceededLatencies(latencies, pairedLatencies)) {
      failures.add(
          "operation=%s has p99Millis=%s in phase=%s, above the limit for baselineP99Millis=%s"
              .formatted(
                  latency.operation(),
                  latency.p99Millis(),
                  latency.phase(),
                  latency.baselineP99Millis()));
    }

    if (!hitRatioConditionHeld) {
      failures.add(
          "cacheHitRatioDrop="
              + cacheHitRatioDrop
              + " exceeds the limit of "
              + HitRatioStatistics.ALLOWED_DROP_POINTS);
    }
    return failures;
  }

  /** Describes each p99 under a slowdown that is above twice its baseline. */
  public List<String> describeExceededFaultLatencies() {
    return faultLatencies.stream()
        .filter(FaultLatency::exceedsLimit)
        .map(
            latency ->
                "operation=%s has p99Millis=%s during fault=%s, above the limit for baselineP99Millis=%s"
                    .formatted(
                        latency.operation(),
                        latency.p99Millis(),
                        latency.fault(),
                        latency.baselineP99Millis()))
        .toList();
  }
}
