package io.phasegate.internal.coordinator.barrier;

import io.phasegate.core.store.FencedStore;
import io.phasegate.protocol.StoreKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A growing set of shards, across stores. */
final class ShardSet {
  private static final int MAX_LISTED_SHARD_COUNT = 10;

  private record Progress(FencedStore store, Set<Integer> shards) {}

  private final Map<StoreKind, Progress> storesWithoutQuorum = new EnumMap<>(StoreKind.class);

  ShardSet(Map<StoreKind, FencedStore> stores) {
    stores.forEach(
        (kind, store) -> storesWithoutQuorum.put(kind, new Progress(store, new HashSet<>())));
  }

  void addShard(StoreKind kind, int shard) {
    Progress progress = storesWithoutQuorum.get(kind);
    if (progress != null
        && progress.shards().add(shard)
        && progress.store().isQuorum(progress.shards())) {
      storesWithoutQuorum.remove(kind);
    }
  }

  /** Returns whether the set is a quorum of every store. */
  boolean isQuorum() {
    return storesWithoutQuorum.isEmpty();
  }

  boolean isQuorumOf(StoreKind kind) {
    return !storesWithoutQuorum.containsKey(kind);
  }

  String describeMissingShards(Map<StoreKind, String> lastFailures) {
    List<String> descriptions = new ArrayList<>();
    storesWithoutQuorum.forEach(
        (kind, progress) ->
            descriptions.add(
                "store="
                    + kind
                    + " shards="
                    + IntStream.range(0, progress.store().getShardCount())
                        .filter(shard -> !progress.shards().contains(shard))
                        .limit(MAX_LISTED_SHARD_COUNT)
                        .boxed()
                        .toList()
                    + " ("
                    + lastFailures.getOrDefault(kind, "no answer yet")
                    + ")"));
    return String.join(", ", descriptions);
  }
}
