package io.phasegate.internal.coordinator.backfill;

import io.phasegate.protocol.StoreKind;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives each shard a share of the budget in proportion to its remaining work, so that all shards of
 * all stores finish together, and each store's harm is spread over the whole time.
 */
final class ShardShares {
  /** Keeps a small change from lasting as long as a large one beside it. */
  static final double MIN_SHARE = 0.125;

  private static final double COST_DECAY = 0.8;

  /** Added to each shard's work, so that the shares are stable when little remains. */
  private static final double EXTRA_BATCH_SECONDS = 1;

  private static final class Cost {
    double batchSeconds;
    double recordCount;
  }

  private final Map<StoreKind, Cost> costs = new EnumMap<>(StoreKind.class);
  private final Map<ShardId, Double> shares = new HashMap<>();
  private Map<ShardId, Long> previousCounts = Map.of();

  void recordProgress(StoreKind store, double batchSeconds) {
    costs.computeIfAbsent(store, unused -> new Cost()).batchSeconds += batchSeconds;
  }

  /** Returns 1 for the shard with the most work, and for one whose work is unknown. */
  double getShare(ShardId shard) {
    return shares.getOrDefault(shard, 1.0);
  }

  void closeWindow(Map<ShardId, Long> remainingCounts) {
    // Not the workers' counts, because one conversion of a cache entry serves all its replicas.
    remainingCounts.forEach(
        (shard, remainingCount) ->
            costs.computeIfAbsent(shard.store(), unused -> new Cost()).recordCount +=
                (double) Math.max(0, previousCounts.getOrDefault(shard, 0L) - remainingCount));
    previousCounts = Map.copyOf(remainingCounts);
    shares.clear();
    remainingCounts.forEach(
        (shard, remainingCount) -> {
          Cost cost = costs.get(shard.store());
          if (cost != null && cost.recordCount >= 1) {
            shares.put(
                shard, EXTRA_BATCH_SECONDS + remainingCount * cost.batchSeconds / cost.recordCount);
          }
        });
    double maxWork = shares.values().stream().mapToDouble(work -> work).max().orElse(1);
    shares.replaceAll((shard, work) -> Math.max(MIN_SHARE, work / maxWork));
    for (Cost cost : costs.values()) {
      cost.batchSeconds *= COST_DECAY;
      cost.recordCount *= COST_DECAY;
    }
  }
}
