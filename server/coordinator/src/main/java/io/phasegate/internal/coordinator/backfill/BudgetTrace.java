package io.phasegate.internal.coordinator.backfill;

import io.phasegate.protocol.StoreKind;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs a DEBUG line for each window with work (docs/internals/backfill-scheduling.md). */
final class BudgetTrace {
  private static final Logger LOGGER = LoggerFactory.getLogger(BudgetTrace.class);

  private final Map<StoreKind, Long> recordCounts = new EnumMap<>(StoreKind.class);

  void recordProgress(StoreKind store, long recordCount) {
    recordCounts.merge(store, recordCount, Long::sum);
  }

  void logWindow(AdaptiveBudget budget, Collection<FormatJob> jobs) {
    if (LOGGER.isDebugEnabled() && (!recordCounts.isEmpty() || budget.isStopped())) {
      Map<StoreKind, List<ShardJob>> shardsByStore =
          jobs.stream()
              .flatMap(job -> job.getShards().stream())
              .filter(shard -> shard.getRemainingCount() > 0 || !shard.getLeases().isEmpty())
              .collect(
                  Collectors.groupingBy(
                      shard -> shard.id.store(),
                      () -> new EnumMap<>(StoreKind.class),
                      Collectors.toList()));
      StringBuilder line = new StringBuilder();
      shardsByStore.forEach((store, shards) -> line.append(describeStore(budget, store, shards)));
      if (!line.isEmpty()) {
        LOGGER.debug("{}{}", line, budget.describeSignals());
      }
    }
    recordCounts.clear();
  }

  private String describeStore(AdaptiveBudget budget, StoreKind store, List<ShardJob> shards) {
    ShardId largest =
        shards.stream().max(Comparator.comparingLong(ShardJob::getRemainingCount)).orElseThrow().id;
    return String.format(
        Locale.ROOT,
        "%s budget=%.2f rate=%dk left=%dk by=%s shards=%d largest=%d | ",
        store,
        budget.getShardConcurrency(largest),
        recordCounts.getOrDefault(store, 0L) / 1000,
        shards.stream().mapToLong(ShardJob::getRemainingCount).sum() / 1000,
        budget.getLimitName(largest),
        shards.size(),
        largest.index());
  }
}
