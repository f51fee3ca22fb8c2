package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.LatencyReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The budget that the clients' latency sets for one store, and the lower ones of its nodes. */
final class StoreBudget {
  /** The budget survives a pause of this length, such as one between two passes. */
  private static final int MAX_PAUSE_WINDOW_COUNT = 4;

  /** The logarithm of the highest growth in a window. */
  private static final double MAX_GROWTH = 0.5;

  /** The excess over an earlier baseline at which growth ends. */
  static final double MAX_GROWTH_EXCESS = 0.7;

  private static final double LASTING_HARM_FACTOR = 0.5;

  private final double minConcurrency;
  private final Map<String, NodeBudget> nodes = new TreeMap<>();
  private Budget budget;
  private int idleWindowCount = MAX_PAUSE_WINDOW_COUNT + 1;
  private int rateLimitedWindowCount;

  /** Whether reports show the effect of {@code budget}. They arrive up to one window late. */
  private boolean measured;

  StoreBudget(double minConcurrency, double initialConcurrency) {
    this.minConcurrency = minConcurrency;
    this.budget = new Budget(minConcurrency, initialConcurrency);
  }

  double getConcurrency() {
    return budget.getConcurrency();
  }

  /** Returns the budget of a shard on {@code nodeIds}. */
  double getShardConcurrency(List<String> nodeIds) {
    double concurrency = getConcurrency();
    for (String nodeId : nodeIds) {
      concurrency = Math.min(concurrency, getNode(nodeId).getConcurrency());
    }
    return concurrency;
  }

  NodeBudget getNode(String nodeId) {
    return nodes.computeIfAbsent(nodeId, unused -> new NodeBudget(nodeId, minConcurrency));
  }

  /** Ignores a node that holds none of the shards with work. */
  void recordNodeLatency(String nodeId, LatencyReport report) {
    NodeBudget node = nodes.get(nodeId);
    if (node != null && !isIdle()) {
      node.addReport(report);
    }
  }

  /** Describes what sets the lowest budget, or returns an empty string at the maximum. */
  String getThrottleReason() {
    return nodes.values().stream()
        .filter(node -> node.getConcurrency() < getConcurrency())
        .min(Comparator.comparingDouble(NodeBudget::getConcurrency))
        .map(NodeBudget::getReason)
        .orElseGet(this::getOwnReason);
  }

  private String getOwnReason() {
    if (getConcurrency() == AdaptiveBudget.MAX_CONCURRENCY) {
      return "";
    }
    return budget.getReason().isEmpty()
        ? "the budget rises only while the foreground p99 is within the limit of its baseline"
        : budget.getReason();
  }

  /**
   * Notes a lease in the current window. Under a rate limit the budget rises without being used, so
   * the first lease with no limit starts from {@code initialConcurrency}.
   */
  void recordLease(boolean isRateLimited, double initialConcurrency) {
    idleWindowCount = 0;
    if (!isRateLimited) {
      if (rateLimitedWindowCount > MAX_PAUSE_WINDOW_COUNT) {
        resetConcurrency(initialConcurrency);
      }
      rateLimitedWindowCount = 0;
    }
  }

  boolean isActive() {
    return idleWindowCount == 0;
  }

  boolean isIdle() {
    return idleWindowCount > MAX_PAUSE_WINDOW_COUNT;
  }

  void resetConcurrency(double concurrency) {
    budget = new Budget(minConcurrency, concurrency);
    measured = false;
  }

  /** Lowers the budget, because a long stop has ended a high p99. */
  void recordLastingHarm() {
    resetConcurrency(LASTING_HARM_FACTOR * getConcurrency());
  }

  /**
   * Ends a window.
   *
   * @param baselineExcess the highest excess over an earlier baseline. It may have another cause,
   *     so it limits the budget's growth and never lowers it
   */
  void closeWindow(
      Collection<Budget.Signal> signals, double baselineExcess, double initialConcurrency) {
    if (isActive()) {
      double previous = getConcurrency();
      double growth = MAX_GROWTH * Math.max(0, Math.min(1, 1 - baselineExcess / MAX_GROWTH_EXCESS));
      budget.applySignals(signals, measured ? previous * StrictMath.exp(growth) : previous);
      measured = true;
      nodes.values().forEach(node -> node.closeWindow(previous, getConcurrency()));
      rateLimitedWindowCount++;
    } else if (isIdle()) {
      resetConcurrency(initialConcurrency);
      nodes.clear();
    }
    idleWindowCount = Math.min(idleWindowCount, MAX_PAUSE_WINDOW_COUNT) + 1;
  }
}
