package io.phasegate.internal.coordinator.backfill;

import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.internal.membership.backfill.ShortStop;
import io.phasegate.internal.protocol.LatencyReport;
import io.phasegate.internal.protocol.LatencyReport.Slot;
import io.phasegate.protocol.StoreKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a budget against shards that use all of it, in steps of 50 ms. */
final class BudgetModel {
  static final ShardId TABLE = new ShardId(StoreKind.TABLE, 0);
  static final int STEPS_PER_SECOND = 20;
  private static final long STEP_NANOS = 1_000_000_000L / STEPS_PER_SECOND;

  final AdaptiveBudget budget;
  final Map<ShardId, Long> remainingCounts = new HashMap<>();
  List<ShardId> activeShards = List.of();
  AdaptiveBudget.Work work = AdaptiveBudget.Work.ADAPTIVE;

  /** The reports of each step, which a heartbeat delivers in the middle of each window. */
  private final List<Consumer<AdaptiveBudget>> pendingReports = new ArrayList<>();

  private long stepCount;

  BudgetModel() {
    this(CoordinatorConfig.DEFAULT_MIN_BACKFILL_CONCURRENCY);
  }

  BudgetModel(double minConcurrency) {
    this(minConcurrency, shard -> List.of(shard.getName()));
  }

  BudgetModel(double minConcurrency, Function<ShardId, List<String>> nodeIdsOfShard) {
    budget = new AdaptiveBudget(nodeIdsOfShard, minConcurrency, 0);
  }

  long getStepCount() {
    return stepCount;
  }

  /** Returns the batches that are in progress on {@code shard} in the current step. */
  double getBatchCount(ShardId shard) {
    if (!activeShards.contains(shard)) {
      return 0;
    }
    if (work == AdaptiveBudget.Work.EXEMPT) {
      return AdaptiveBudget.MAX_CONCURRENCY;
    }
    OptionalLong stop = budget.findShortStopNanos();
    return budget.isStopped()
            || (stop.isPresent() && new ShortStop(stop.getAsLong()).isStopped(getNowNanos()))
        ? 0
        : budget.getShardConcurrency(shard);
  }

  Slot getSlot() {
    OptionalLong stop = budget.findShortStopNanos();
    return stop.isPresent() ? new ShortStop(stop.getAsLong()).getSlot(getNowNanos()) : Slot.RUNNING;
  }

  LatencyReport.Builder createReport(String operation) {
    return LatencyReport.newBuilder().setOperation(operation).setSlot(getSlot());
  }

  void sendClientReport(LatencyReport report) {
    sendReport(receiver -> receiver.recordClientLatency(report));
  }

  void sendReport(Consumer<AdaptiveBudget> delivery) {
    pendingReports.add(delivery);
  }

  /** Calls {@code reporter} in each step, and returns the mean batch count of {@link #TABLE}. */
  double runSeconds(int secondCount, Runnable reporter) {
    double batchSum = 0;
    for (int step = 0; step < secondCount * STEPS_PER_SECOND; step++) {
      batchSum += getBatchCount(TABLE);
      for (ShardId shard : budget.isStopped() ? List.<ShardId>of() : activeShards) {
        budget.recordWork(shard, work);
        double batchSeconds = getBatchCount(shard) / STEPS_PER_SECOND;
        long recordCount = Math.round(batchSeconds * getRecordsPerBatchSecond(shard));
        budget.recordProgress(shard, batchSeconds);
        remainingCounts.computeIfPresent(
            shard, (unused, count) -> Math.max(0, count - recordCount));
      }
      reporter.run();
      stepCount++;
      if (stepCount % STEPS_PER_SECOND == STEPS_PER_SECOND / 2) {
        pendingReports.forEach(delivery -> delivery.accept(budget));
        pendingReports.clear();
      } else if (stepCount % STEPS_PER_SECOND == 0) {
        budget.closeWindow(getNowNanos(), remainingCounts);
      }
    }
    return batchSum / (secondCount * STEPS_PER_SECOND);
  }

  private static double getRecordsPerBatchSecond(ShardId shard) {
    return shard.store() == StoreKind.CACHE ? 20_000 : 100_000;
  }

  private long getNowNanos() {
    return stepCount * STEP_NANOS;
  }
}
