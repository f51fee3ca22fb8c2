package io.phasegate.harness.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The result of a run. docs/testing/workloads.md defines each field. */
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
    List<Repair> repairs,
    List<Latency> latencies,
    List<Latency> pairedLatencies,
    List<Latency> rolloutLatencies,
    List<FaultLatency> faultLatencies,
    boolean latencyConditionHeld,
    @Nullable Double maxP99Ratio,
    double cacheHitRatioDrop,
    boolean hitRatioConditionHeld,
    double evictedEntryMissRatio,
    double conversionCpuSeconds,
    @Nullable Double baselineCoreCount,
    List<CpuUsage> cpuUsage,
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

  /** The repair of one lost node, from the end of its repair delay. */
  public record Repair(
      String nodeId,
      double durationMillis,
      long copiedBytes,
      @Nullable Double megabytesPerSecond) {}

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

  /** The mean number of busy cores in one phase, and of cores that the hypervisor withheld. */
  public record CpuUsage(
      String phase,
      double durationSeconds,
      double coreCount,
      double stolenCoreCount,
      Map<String, Double> coreCountsByGroup) {}

  /** A {@link Latency} from 3 s after a node's slowdown began until it ended, or during repairs. */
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
    List<String> failures =
        new ArrayList<>(
            new LatencyCondition(latencies, pairedLatencies, rolloutLatencies, machineCount)
                .describeFailures());
    if (!hitRatioConditionHeld) {
      failures.add(
          "cacheHitRatioDrop="
              + cacheHitRatioDrop
              + " exceeds the limit of "
              + HitRatioStatistics.ALLOWED_DROP_POINTS);
    }
    return failures;
  }

  /** Describes a baseline stage that is too short for a valid result, if there is one. */
  public Optional<String> describeShortBaseline() {
    return latencies.stream()
        .filter(latency -> latency.phase().equals(PhaseWindows.BASELINE))
        .map(Latency::durationSeconds)
        .filter(seconds -> seconds < LatencyCondition.MINIMUM_BASELINE_SECONDS)
        .findFirst()
        .map(
            seconds ->
                "phase=BASELINE has durationSeconds=%s; a valid result needs at least %s"
                    .formatted(seconds, LatencyCondition.MINIMUM_BASELINE_SECONDS));
  }

  /** Describes each p99 under a slowdown or a repair that is above twice its baseline. */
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
