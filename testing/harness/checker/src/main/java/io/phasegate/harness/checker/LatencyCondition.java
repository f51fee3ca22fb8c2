package io.phasegate.harness.checker;

import io.phasegate.harness.history.Operation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The limits on p99. A series in {@code pairedLatencies} or {@code rolloutLatencies} is judged by
 * that comparison, and any other by the one with the baseline stage.
 */
record LatencyCondition(
    List<Report.Latency> latencies,
    List<Report.Latency> pairedLatencies,
    List<Report.Latency> rolloutLatencies,
    int machineCount) {
  static final double MINIMUM_WINDOW_SECONDS = 10;
  static final int MINIMUM_BASELINE_SECONDS = 30;
  private static final Limit CHANGE_LIMIT = new Limit(1.2, 1);
  private static final Limit REDEPLOYMENT_LIMIT = new Limit(1.35, 1.5);

  /** Applies on one machine, so that a slow baseline cannot make a ratio acceptable. */
  private static final Map<Operation, Double> MAX_BASELINE_P99_MILLIS =
      Map.of(
          Operation.CACHE_READ, 5.0,
          Operation.CACHED_READ, 5.0,
          Operation.CACHE_WRITE, 7.0,
          Operation.TABLE_WRITE, 15.0,
          Operation.TABLE_DELETE, 15.0,
          Operation.ENQUEUE, 15.0);

  private record Limit(double ratio, double increaseMillis) {
    double computeMillis(double baselineMillis) {
      return Math.max(ratio * baselineMillis, baselineMillis + increaseMillis);
    }
  }

  /** Describes each p99 above its limit. A phase of under 10 s has no limit. */
  List<String> describeFailures() {
    List<Report.Latency> replacements =
        Stream.concat(pairedLatencies.stream(), rolloutLatencies.stream()).toList();
    return Stream.concat(
            latencies.stream()
                .filter(
                    latency ->
                        replacements.stream().noneMatch(other -> isSameSeries(latency, other))),
            replacements.stream())
        .filter(latency -> latency.durationSeconds() >= MINIMUM_WINDOW_SECONDS)
        .filter(latency -> latency.p99Millis() > computeLimitMillis(latency))
        .map(
            latency ->
                "operation=%s has p99Millis=%s in phase=%s, above limitMillis=%s for baselineP99Millis=%s"
                    .formatted(
                        latency.operation(),
                        latency.p99Millis(),
                        latency.phase(),
                        Math.round(computeLimitMillis(latency) * 1e3) / 1e3,
                        latency.baselineP99Millis()))
        .toList();
  }

  /** Returns the highest ratio of a p99 to the baseline stage, in phases of at least 10 s. */
  @Nullable Double findMaxP99Ratio() {
    return latencies.stream()
        .filter(
            latency ->
                latency.durationSeconds() >= MINIMUM_WINDOW_SECONDS
                    && !latency.phase().equals(PhaseWindows.BASELINE))
        .flatMap(
            latency ->
                Stream.ofNullable(latency.baselineP99Millis())
                    .map(baseline -> latency.p99Millis() / baseline))
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  private double computeLimitMillis(Report.Latency latency) {
    Double baseline = latency.baselineP99Millis();
    if (baseline == null) {
      return Double.POSITIVE_INFINITY;
    }
    return switch (latency.phase()) {
      case PhaseWindows.BASELINE ->
          machineCount == 1
              ? MAX_BASELINE_P99_MILLIS.getOrDefault(
                  Operation.valueOf(latency.operation()), Double.POSITIVE_INFINITY)
              : Double.POSITIVE_INFINITY;
      case PhaseWindows.REDEPLOYMENT -> REDEPLOYMENT_LIMIT.computeMillis(baseline);
      default -> CHANGE_LIMIT.computeMillis(baseline);
    };
  }

  private static boolean isSameSeries(Report.Latency first, Report.Latency second) {
    return first.operation().equals(second.operation()) && first.phase().equals(second.phase());
  }
}
