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
  static final double INITIAL_CONCURRENCY = 0.3;
  static final double MAX_CONCURRENCY = CoordinatorConfig.MAX_BACKFILL_CONCURRENCY;

  /** The logarithm of the budget's growth in a window with no slow operation. */
  private static final double GAIN = 0.2;

  /** The gain is multiplied by the length of a series of windows far below the target. */
  private static final int MAX_GAIN_MULTIPLIER = 3;

  /** Reports arrive late, so the first windows of a backfill show the latency of the switch. */
  private static final int IGNORED_WINDOW_COUNT = 3;

  /** The budget survives a pause of this length, such as one between two passes. */
  private static final int MAX_PAUSE_WINDOW_COUNT = 4;

  private static final double HARMLESS_WEIGHT = 0.3;
  private static final double MIN_SHARD_SHARE = 0.25;

  /** The controller settles at a target ratio of 1, and single windows scatter around that. */
  private static final double SUSPECT_TARGET_RATIO = 1.5;

  /** Below this budget, any excess latency probably has another cause. */
  private static final double LOW_CONCURRENCY = INITIAL_CONCURRENCY / 2;

  private static final int MAX_STORE_LAG_MILLIS = 1000;
  private static final int MAX_OPERATION_TYPES = 64;

  /** Longer than a heartbeat interval, so that a gap between reports is not taken for no load. */
  private static final int WINDOWS_WITHOUT_LOAD = 3;

  private final Map<String, OperationLatency> operations = new TreeMap<>();
  private final ControlSchedule controls = new ControlSchedule();
  private final BudgetIntegrator integrator = new BudgetIntegrator();
  private final double minConcurrency;
  private final double initialConcurrency;
  private double concurrency;

  /** The mean budget of the recent windows that were within their target. */
  private double harmlessConcurrency;

  private String throttleReason = "";
  private int gainMultiplier = MAX_GAIN_MULTIPLIER;
  private boolean active;
  private boolean previouslyActive;
  private boolean hasExemptLease;
  private int activeWindowCount;
  private int idleWindowCount = MAX_PAUSE_WINDOW_COUNT;
  private int emptyWindowCount;

  private long sampleCount;
  private int storeLagMillis;

  AdaptiveBudget(LatencyBaselines baselines, double minConcurrency) {
    this.minConcurrency = minConcurrency;
    initialConcurrency = Math.max(minConcurrency, INITIAL_CONCURRENCY);
    concurrency = initialConcurrency;
    harmlessConcurrency = concurrency;
    baselines
        .getP99MicrosMap()
        .forEach((name, micros) -> getOperation(name).getBaseline().restoreMicros(micros));
  }

  /**
   * Returns the budget of a shard that has {@code remainingShare} as many records left as the shard
   * with the most. A store with little work then does not use up the latency headroom that the
   * largest one needs.
   */
  double getShardConcurrency(double remainingShare) {
    return concurrency == MAX_CONCURRENCY
        ? concurrency
        : Math.max(
            minConcurrency, concurrency * Math.min(1, Math.max(MIN_SHARD_SHARE, remainingShare)));
  }

  /** Returns whether every lease that is subject to the budget must end, for a control. */
  boolean isStopped() {
    return controls.isStopped();
  }

  String getThrottleReason() {
    if (isStopped()) {
      return "the backfill is stopped for a few seconds, to measure the foreground p99 without it";
    }
    if (concurrency == MAX_CONCURRENCY) {
      return "";
    }
    return gainMultiplier >= getMaxGainMultiplier()
        ? "the budget is rising while the foreground p99 stays within its limit"
        : throttleReason;
  }

  void recordLatency(LatencyReport report) {
    if (report.getBucketCountsCount() > 0
        && (operations.size() < MAX_OPERATION_TYPES
            || operations.containsKey(report.getOperation()))) {
      sampleCount += getOperation(report.getOperation()).recordReport(report);
      emptyWindowCount = 0;
    }
  }

  /**
   * Resets the budget to its initial value, because earlier work says nothing of a new conversion's
   * harm. Earlier controls say nothing of the latency after its switch.
   */
  void startConversion() {
    if (emptyWindowCount < WINDOWS_WITHOUT_LOAD) {
      concurrency = initialConcurrency;
      activeWindowCount = 0;
      harmlessConcurrency = initialConcurrency;
    }
    clearControls();
  }

  private void clearControls() {
    controls.reset();
    operations.values().forEach(operation -> operation.getBaseline().clearControls());
  }

  void recordStoreLag(int lagMillis) {
    storeLagMillis = Math.max(storeLagMillis, lagMillis);
  }

  /** Notes that a lease ran in the current window, which therefore is no baseline. */
  void recordActivity() {
    active = true;
  }

  /**
   * Notes that a lease may exceed the budget in the current window, so that no control is possible.
   */
  void recordExemptLease() {
    hasExemptLease = true;
  }

  boolean isActive() {
    return active;
  }

  void closeWindow() {
    if (hasExemptLease) {
      controls.reset();
    }
    if (isStopped()) {
      closeStoppedWindow();
    } else {
      closeRunningWindow();
    }
    sampleCount = 0;
    emptyWindowCount = Math.min(emptyWindowCount + 1, WINDOWS_WITHOUT_LOAD);
    previouslyActive = active;
    active = false;
    hasExemptLease = false;
    storeLagMillis = 0;
  }

  private void closeStoppedWindow() {
    boolean isSettling = controls.isSettling();
    boolean isBudgetLow = concurrency < LOW_CONCURRENCY;
    boolean isCauseConfirmed =
        !isBudgetLow
            && !hasRaisedBaseline()
            && operations.values().stream().allMatch(OperationLatency::isWindowNearBaseline);
    operations.values().forEach(operation -> operation.closeStoppedWindow(isSettling));
    if (controls.closeStoppedWindow(isCauseConfirmed)) {
      boolean hasRisen = false;
      for (OperationLatency operation : operations.values()) {
        hasRisen |= operation.applyControl(isBudgetLow);
      }
      controls.endStop(hasRisen);
      if (hasRisen) {
        concurrency = Math.max(concurrency, harmlessConcurrency);
      }
    }
    active = true;
    // The next window still has reports from the stop.
    activeWindowCount = IGNORED_WINDOW_COUNT - 1;
  }

  private void closeRunningWindow() {
    // Reports arrive up to one window late, so the window after a backfill is no baseline either.
    boolean idle = !active && !previouslyActive;
    activeWindowCount = idle ? 0 : activeWindowCount + 1;
    Map<String, Double> targetRatios = closeOperationWindows(idle);
    double targetRatio = targetRatios.values().stream().reduce(0.0, Math::max);
    idleWindowCount = idle ? Math.min(idleWindowCount, MAX_PAUSE_WINDOW_COUNT) + 1 : 0;
    if (idleWindowCount > MAX_PAUSE_WINDOW_COUNT) {
      concurrency = emptyWindowCount < WINDOWS_WITHOUT_LOAD ? initialConcurrency : MAX_CONCURRENCY;
      gainMultiplier = MAX_GAIN_MULTIPLIER;
      harmlessConcurrency = initialConcurrency;
      clearControls();
    } else if (storeLagMillis > MAX_STORE_LAG_MILLIS) {
      throttleReason =
          "storeLagMillis=" + storeLagMillis + " exceeded limitMillis=" + MAX_STORE_LAG_MILLIS;
      gainMultiplier = 1;
      scaleConcurrency(BudgetIntegrator.MIN_FACTOR);
    } else if (activeWindowCount > IGNORED_WINDOW_COUNT) {
      if (targetRatio < 1) {
        harmlessConcurrency += HARMLESS_WEIGHT * (concurrency - harmlessConcurrency);
      }
      updateGainMultiplier(targetRatio);
      scaleConcurrency(integrator.integrateWindow(targetRatios, GAIN * gainMultiplier));
      // A stop would break an operator's minimum, and measures nothing without traffic.
      if (sampleCount > 0
          && !hasExemptLease
          && minConcurrency <= CoordinatorConfig.DEFAULT_MIN_BACKFILL_CONCURRENCY) {
        controls.closeActiveWindow(isBaselineSuspect(targetRatio), hasRaisedBaseline());
      }
    }
  }

  /** Returns the baselines from before the backfill. A new leader takes its own controls. */
  LatencyBaselines getBaselines() {
    return LatencyBaselines.newBuilder()
        .putAllP99Micros(collectMeasured(operation -> operation.getBaseline().getInitialMicros()))
        .build();
  }

  Map<String, Long> getP99Micros() {
    Map<String, Long> p99Micros = collectMeasured(OperationLatency::getP99Micros);
    p99Micros.values().removeIf(micros -> micros == 0 || emptyWindowCount == WINDOWS_WITHOUT_LOAD);
    return p99Micros;
  }

  /** Returns the target ratio of each operation type, and names the highest as the reason. */
  private Map<String, Double> closeOperationWindows(boolean isBaseline) {
    Map<String, Double> targetRatios = new TreeMap<>();
    double maxTargetRatio = 0;
    for (Map.Entry<String, OperationLatency> entry : operations.entrySet()) {
      OperationLatency operation = entry.getValue();
      double targetRatio = operation.closeWindow(isBaseline, sampleCount);
      targetRatios.put(entry.getKey(), targetRatio);
      if (targetRatio > maxTargetRatio) {
        maxTargetRatio = targetRatio;
        throttleReason =
            "operation=%s reached p99Micros=%d with baselineMicros=%d and limitMicros=%d"
                .formatted(
                    entry.getKey(),
                    operation.getP99Micros(),
                    operation.getBaseline().getMicros(),
                    operation.getLimitMicros());
      }
    }
    return targetRatios;
  }

  private void updateGainMultiplier(double targetRatio) {
    gainMultiplier =
        targetRatio < 0.5
            ? Math.min(gainMultiplier + 1, getMaxGainMultiplier())
            : Math.max(1, gainMultiplier / 2);
  }

  private void scaleConcurrency(double factor) {
    concurrency = Math.max(minConcurrency, Math.min(MAX_CONCURRENCY, concurrency * factor));
  }

  /** A control is less precise than the initial baseline, so the budget approaches it slowly. */
  private int getMaxGainMultiplier() {
    return hasRaisedBaseline() ? MAX_GAIN_MULTIPLIER - 1 : MAX_GAIN_MULTIPLIER;
  }

  private boolean isBaselineSuspect(double targetRatio) {
    return targetRatio > (concurrency < LOW_CONCURRENCY ? 1 : SUSPECT_TARGET_RATIO)
        || operations.values().stream().anyMatch(OperationLatency::isControlOutdated);
  }

  private boolean hasRaisedBaseline() {
    return operations.values().stream().anyMatch(OperationLatency::hasRaisedBaseline);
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
