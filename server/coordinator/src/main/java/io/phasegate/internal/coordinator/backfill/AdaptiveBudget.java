package io.phasegate.internal.coordinator.backfill;

import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.internal.protocol.LatencyReport;
import io.phasegate.protocol.StoreKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Directs each latency signal to the budgets that it concerns. A budget is the mean number of
 * batches in progress on a shard, a unit that needs no tuning for the size of the cluster or of its
 * records. The caller ends a window every second.
 */
final class AdaptiveBudget {
  static final double INITIAL_CONCURRENCY = 0.3;
  static final double MAX_CONCURRENCY = CoordinatorConfig.MAX_BACKFILL_CONCURRENCY;
  static final int MAX_OPERATION_TYPES = 64;

  /** Below 1, because the short slots miss most of the rare stalls that a backfill causes. */
  private static final double TARGET_EXCESS = 0.8;

  /** A long stop that brings the excess over the baseline below this confirms lasting harm. */
  private static final double RECOVERED_EXCESS = 0.4;

  /** Below this budget, harm to a store's operations probably comes from another store. */
  private static final double LOW_CONCURRENCY = INITIAL_CONCURRENCY / 2;

  /** Longer than a heartbeat interval, so that a gap between reports is not taken for no load. */
  private static final int WINDOWS_WITHOUT_LOAD = 3;

  private final Function<ShardId, List<String>> nodeIdsOfShard;
  private final double minConcurrency;
  private final Map<StoreKind, StoreBudget> stores = new EnumMap<>(StoreKind.class);
  private final Map<String, FleetOperation> operations = new TreeMap<>();

  /** The stores whose unexplained p99 led to the current long stop. */
  private final Set<StoreKind> suspectStores = EnumSet.noneOf(StoreKind.class);

  /**
   * The suspect stores whose p99 is within the limit, but too high for their low budget to grow.
   */
  private final Set<StoreKind> stalledStores = EnumSet.noneOf(StoreKind.class);

  private LongStopSchedule longStops = new LongStopSchedule();
  private boolean hasExemptLease;
  private int emptyWindowCount;

  /** One operation type, over all clients. */
  private static final class FleetOperation {
    final PairedLatency pairs;
    final LatencyBaseline baseline = new LatencyBaseline();
    Optional<Budget.Signal> signal = Optional.empty();
    int emptyWindowCount;

    FleetOperation(String name) {
      pairs = new PairedLatency("operation=" + name, TARGET_EXCESS);
    }
  }

  AdaptiveBudget(Function<ShardId, List<String>> nodeIdsOfShard, double minConcurrency) {
    this.nodeIdsOfShard = nodeIdsOfShard;
    this.minConcurrency = minConcurrency;
  }

  double getShardConcurrency(ShardId shard) {
    return getStore(shard.store()).getShardConcurrency(nodeIdsOfShard.apply(shard));
  }

  /** Returns whether every lease that is subject to the budget must end, for a long stop. */
  boolean isStopped() {
    return longStops.isStopped();
  }

  /** Returns whether workers make the short stops, and members report the latency around them. */
  boolean hasShortStops() {
    return !operations.isEmpty() && hasLoad() && minConcurrency < MAX_CONCURRENCY && !isIdle();
  }

  String getThrottleReason(StoreKind store) {
    return isStopped()
        ? "the backfill is stopped for a few seconds, to measure the foreground p99 without it"
        : getStore(store).getThrottleReason();
  }

  void recordClientLatency(LatencyReport report) {
    if (report.getBucketCountsCount() > 0
        && (operations.size() < MAX_OPERATION_TYPES
            || operations.containsKey(report.getOperation()))) {
      FleetOperation operation =
          operations.computeIfAbsent(report.getOperation(), FleetOperation::new);
      operation.pairs.addReport(report);
      operation.baseline.addReport(report);
      operation.emptyWindowCount = 0;
      emptyWindowCount = 0;
    }
  }

  void recordNodeLatency(String nodeId, LatencyReport report) {
    stores.values().forEach(store -> store.recordNodeLatency(nodeId, report));
  }

  void recordStoreLag(ShardId shard, int lagMillis) {
    nodeIdsOfShard
        .apply(shard)
        .forEach(nodeId -> getStore(shard.store()).getNode(nodeId).recordLag(lagMillis));
  }

  /** Notes that a lease on {@code store} ran in the current window. */
  void recordLease(StoreKind store, boolean isRateLimited) {
    getStore(store).recordLease(isRateLimited, getInitialConcurrency());
  }

  /**
   * Notes that a lease may exceed the budget in the current window, so no long stop is possible.
   */
  void recordExemptLease() {
    hasExemptLease = true;
  }

  /** Resets the budgets, because earlier work says nothing of a new conversion's harm. */
  void startConversion() {
    if (hasLoad()) {
      stores.values().forEach(store -> store.resetConcurrency(INITIAL_CONCURRENCY));
    }
    longStops = new LongStopSchedule();
  }

  void closeWindow() {
    boolean isIdle = isIdle();
    for (FleetOperation operation : operations.values()) {
      operation.signal = operation.pairs.closeWindow();
      operation.baseline.closeWindow(isIdle);
      operation.emptyWindowCount = Math.min(operation.emptyWindowCount + 1, WINDOWS_WITHOUT_LOAD);
    }
    // A long stop would also break an operator's minimum.
    if (isIdle
        || hasExemptLease
        || minConcurrency > CoordinatorConfig.DEFAULT_MIN_BACKFILL_CONCURRENCY) {
      longStops = new LongStopSchedule();
    }
    if (isStopped()) {
      closeStoppedWindow();
    } else {
      suspectStores.clear();
      stalledStores.clear();
      stores.forEach(this::closeRunningWindow);
      longStops.closeRunningWindow(!suspectStores.isEmpty());
    }
    emptyWindowCount = Math.min(emptyWindowCount + 1, WINDOWS_WITHOUT_LOAD);
    hasExemptLease = false;
  }

  private void closeRunningWindow(StoreKind kind, StoreBudget store) {
    double previousConcurrency = store.getConcurrency();
    double baselineExcess = getBaselineExcess(kind);
    boolean isActive = store.isActive();
    store.closeWindow(
        listOperations(kind).stream().flatMap(operation -> operation.signal.stream()).toList(),
        baselineExcess,
        getInitialConcurrency());
    if (isActive && baselineExcess > 1 && store.getConcurrency() >= previousConcurrency) {
      suspectStores.add(kind);
    } else if (isActive
        && baselineExcess >= StoreBudget.MAX_GROWTH_EXCESS
        && store.getConcurrency() < INITIAL_CONCURRENCY
        && listOperations(kind).stream().noneMatch(operation -> operation.pairs.showsHarm())) {
      suspectStores.add(kind);
      stalledStores.add(kind);
    }
  }

  private void closeStoppedWindow() {
    List<StoreKind> harmfulStores =
        suspectStores.stream().filter(kind -> getBaselineExcess(kind) < RECOVERED_EXCESS).toList();
    boolean hasRecovered = harmfulStores.size() == suspectStores.size();
    longStops.closeStoppedWindow(hasRecovered);
    if (!isStopped()) {
      harmfulStores.stream()
          .filter(kind -> !stalledStores.contains(kind))
          .forEach(kind -> getStore(kind).recordLastingHarm());
      if (!hasRecovered) {
        double maxExcess = stalledStores.isEmpty() ? 1 : StoreBudget.MAX_GROWTH_EXCESS;
        operations.values().forEach(operation -> operation.baseline.adoptStoppedWindow(maxExcess));
      }
    }
  }

  private double getBaselineExcess(StoreKind kind) {
    return listOperations(kind).stream()
        .mapToDouble(operation -> operation.baseline.getExcess())
        .max()
        .orElse(0);
  }

  /**
   * Returns the operation types that limit {@code kind}: its own, and those that no other store
   * limits. A cache's sweep uses no disk, so it delays the cache's own operations first.
   */
  private List<FleetOperation> listOperations(StoreKind kind) {
    List<FleetOperation> selected = new ArrayList<>();
    operations.forEach(
        (name, operation) -> {
          if (isOperationOf(kind, name)
              || (kind != StoreKind.CACHE
                  && stores.keySet().stream().noneMatch(other -> isLikelyCause(other, name)))) {
            selected.add(operation);
          }
        });
    return selected;
  }

  /** The name of an operation on one store starts with that store, as in {@code cache-read}. */
  private static boolean isOperationOf(StoreKind kind, String operationName) {
    return operationName.startsWith(kind.name().toLowerCase(Locale.ROOT));
  }

  private boolean isLikelyCause(StoreKind kind, String operationName) {
    return isOperationOf(kind, operationName)
        && !getStore(kind).isIdle()
        && getStore(kind).getConcurrency() >= LOW_CONCURRENCY;
  }

  /** Returns the latest p99 of each operation type that clients still report. */
  Map<String, Long> getP99Micros() {
    Map<String, Long> p99Micros = new TreeMap<>();
    operations.forEach(
        (name, operation) -> {
          if (operation.emptyWindowCount < WINDOWS_WITHOUT_LOAD
              && operation.baseline.getP99Micros() > 0) {
            p99Micros.put(name, operation.baseline.getP99Micros());
          }
        });
    return p99Micros;
  }

  private boolean hasLoad() {
    return emptyWindowCount < WINDOWS_WITHOUT_LOAD;
  }

  private boolean isIdle() {
    return stores.values().stream().allMatch(StoreBudget::isIdle);
  }

  private double getInitialConcurrency() {
    return hasLoad() ? INITIAL_CONCURRENCY : MAX_CONCURRENCY;
  }

  private StoreBudget getStore(StoreKind kind) {
    return stores.computeIfAbsent(
        kind, unused -> new StoreBudget(minConcurrency, getInitialConcurrency()));
  }
}
