package io.phasegate.coordinator.backfill;

import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.protocol.LatencyBaselines;
import io.phasegate.protocol.LatencyReport;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The one budget of all backfills, as the mean number of batches in progress on each shard. That
 * unit needs no tuning for the size of the cluster or of its records. The caller ends a window
 * every second.
 */
final class AdaptiveBudget {
  static final double INITIAL_CONCURRENCY = 0.2;
  static final double MAX_CONCURRENCY = CoordinatorConfig.MAX_BACKFILL_CONCURRENCY;

  private static final double SLOW_START_FACTOR = 1.5;
  private static final double INCREASE_FACTOR = 1.15;
  private static final double DECREASE_FACTOR = 0.7;
  private static final int MAX_STORE_LAG_MILLIS = 1000;
  private static final int MAX_OPERATION_TYPES = 64;

  /** Longer than a heartbeat interval, so that a gap between reports is not taken for no load. */
  private static final int WINDOWS_WITHOUT_LOAD = 3;

  /** Latency that stays high for this long at the minimum budget has another cause. */
  private static final int WINDOWS_BEFORE_NEW_BASELINE = 10;

  private final Map<String, OperationLatency> operations = new TreeMap<>();
  private final double minConcurrency;
  private final double initialConcurrency;
  private double concurrency;
  private String throttleReason = "";
  private boolean slowStart = true;
  private boolean active;
  private boolean previouslyActive;
  private boolean justDecreased;
  private int emptyWindowCount;
  private int minimumWindowCount;
  private int storeLagMillis;

  AdaptiveBudget(LatencyBaselines baselines, double minConcurrency) {
    this.minConcurrency = minConcurrency;
    initialConcurrency = Math.max(minConcurrency, INITIAL_CONCURRENCY);
    concurrency = initialConcurrency;
    baselines
        .getP99MicrosMap()
        .forEach((name, micros) -> getOperation(name).getBaseline().addWindow(micros));
  }

  double getConcurrency() {
    return concurrency;
  }

  String getThrottleReason() {
    if (concurrency == MAX_CONCURRENCY) {
      return "";
    }
    return slowStart
        ? "the budget is rising while the foreground p99 stays within its limit"
        : throttleReason;
  }

  void recordLatency(LatencyReport report) {
    if (report.getBucketCountsCount() > 0
        && (operations.size() < MAX_OPERATION_TYPES
            || operations.containsKey(report.getOperation()))) {
      getOperation(report.getOperation()).recordReport(report);
      emptyWindowCount = 0;
    }
  }

  void recordStoreLag(int lagMillis) {
    storeLagMillis = Math.max(storeLagMillis, lagMillis);
  }

  /** Notes that a lease ran in the current window, which therefore is no baseline. */
  void recordActivity() {
    active = true;
  }

  boolean isActive() {
    return active;
  }

  void closeWindow() {
    // Reports arrive up to one window late, so the window after a backfill is no baseline either.
    boolean idle = !active && !previouslyActive;
    boolean loaded = emptyWindowCount < WINDOWS_WITHOUT_LOAD;
    String overload =
        storeLagMillis > MAX_STORE_LAG_MILLIS
            ? "storeLagMillis=" + storeLagMillis + " exceeded limitMillis=" + MAX_STORE_LAG_MILLIS
            : "";
    // A raised minimum can itself cause the latency, which must then not become the baseline.
    minimumWindowCount =
        concurrency <= CoordinatorConfig.DEFAULT_MIN_BACKFILL_CONCURRENCY
            ? minimumWindowCount + 1
            : 0;
    boolean hasOtherCause = minimumWindowCount > WINDOWS_BEFORE_NEW_BASELINE;
    if (hasOtherCause) {
      operations.values().forEach(operation -> operation.getBaseline().discardEarlierPeriods());
    }
    boolean nearTarget = false;
    boolean aboveBaseline = false;
    for (Map.Entry<String, OperationLatency> entry : operations.entrySet()) {
      OperationLatency operation = entry.getValue();
      OperationLatency.Verdict verdict = operation.closeWindow(idle || hasOtherCause);
      nearTarget |= verdict == OperationLatency.Verdict.NEAR_TARGET;
      aboveBaseline |= verdict == OperationLatency.Verdict.BELOW_TARGET;
      if (verdict == OperationLatency.Verdict.ABOVE_TARGET) {
        overload =
            "operation=%s reached p99Micros=%d with baselineMicros=%d and limitMicros=%d"
                .formatted(
                    entry.getKey(),
                    operation.getP99Micros(),
                    operation.getBaseline().getMicros(),
                    operation.getLimitMicros());
      }
    }
    if (idle) {
      concurrency = loaded ? initialConcurrency : MAX_CONCURRENCY;
      slowStart = true;
      justDecreased = false;
    } else if (!overload.isEmpty()) {
      decreaseConcurrency(overload);
    } else {
      justDecreased = false;
      if (!nearTarget) {
        concurrency =
            Math.min(
                MAX_CONCURRENCY,
                concurrency * (slowStart || !aboveBaseline ? SLOW_START_FACTOR : INCREASE_FACTOR));
      }
    }
    emptyWindowCount = Math.min(emptyWindowCount + 1, WINDOWS_WITHOUT_LOAD);
    previouslyActive = active;
    active = false;
    storeLagMillis = 0;
  }

  LatencyBaselines getBaselines() {
    return LatencyBaselines.newBuilder()
        .putAllP99Micros(collectMeasured(operation -> operation.getBaseline().getMicros()))
        .build();
  }

  Map<String, Long> getP99Micros() {
    return collectMeasured(OperationLatency::getP99Micros);
  }

  /** The window after a decrease still has samples from before it, and so causes no second one. */
  private void decreaseConcurrency(String reason) {
    if (!justDecreased) {
      concurrency =
          Math.max(
              minConcurrency, concurrency * DECREASE_FACTOR / (slowStart ? SLOW_START_FACTOR : 1));
    }
    justDecreased = !justDecreased;
    slowStart = false;
    throttleReason = reason;
  }

  private Map<String, Long> collectMeasured(Function<OperationLatency, Long> getter) {
    Map<String, Long> values = new TreeMap<>();
    operations.forEach(
        (name, operation) -> {
          if (operation.getBaseline().isMeasured()) {
            values.put(name, getter.apply(operation));
          }
        });
    return values;
  }

  private OperationLatency getOperation(String name) {
    return operations.computeIfAbsent(name, unused -> new OperationLatency());
  }
}
