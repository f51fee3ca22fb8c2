package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.LatencyReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The budget that one node sets by its own requests' latency and by its lag. */
final class NodeBudget {
  private static final int MAX_LAG_MILLIS = 1000;
  private static final double LAG_FACTOR = 0.8;
  private static final double MAX_GROWTH_FACTOR = 1.25;

  /** A node sees only a part of each operation's time, so its limit is already the stricter one. */
  private static final double TARGET_EXCESS = 1;

  private final String nodeId;
  private final Budget budget;
  private final Map<String, PairedLatency> methods = new TreeMap<>();
  private int lagMillis;
  private String reason = "";

  /** Whether the node holds its shards below their store's budget. */
  private boolean limiting;

  NodeBudget(String nodeId, double minConcurrency) {
    this.nodeId = nodeId;
    this.budget = new Budget(minConcurrency, AdaptiveBudget.MAX_CONCURRENCY);
  }

  double getConcurrency() {
    return limiting ? budget.getConcurrency() : AdaptiveBudget.MAX_CONCURRENCY;
  }

  String getReason() {
    return reason;
  }

  void addReport(LatencyReport report) {
    if (methods.size() < AdaptiveBudget.MAX_OPERATION_TYPES
        || methods.containsKey(report.getOperation())) {
      methods
          .computeIfAbsent(
              report.getOperation(),
              name -> new PairedLatency("method=" + name + " of node=" + nodeId, TARGET_EXCESS))
          .addReport(report);
    }
  }

  void recordLag(int reportedMillis) {
    lagMillis = Math.max(lagMillis, reportedMillis);
  }

  void closeWindow(double previousStoreConcurrency, double storeConcurrency) {
    List<Budget.Signal> signals = new ArrayList<>();
    methods.values().forEach(method -> method.closeWindow().ifPresent(signals::add));
    boolean isLagging = lagMillis > MAX_LAG_MILLIS;
    budget.startHarmfulSignals(signals);
    budget.applySignals(
        signals,
        Math.min(
            storeConcurrency,
            isLagging
                ? LAG_FACTOR * Math.min(previousStoreConcurrency, getConcurrency())
                : MAX_GROWTH_FACTOR * getConcurrency()));
    limiting = budget.getConcurrency() < storeConcurrency;
    if (isLagging) {
      reason = "storeLagMillis=" + lagMillis + " exceeded limitMillis=" + MAX_LAG_MILLIS;
    } else if (!budget.getReason().isEmpty()) {
      reason = budget.getReason();
    }
    lagMillis = 0;
  }
}
