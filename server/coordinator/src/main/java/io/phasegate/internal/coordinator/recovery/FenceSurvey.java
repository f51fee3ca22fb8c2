package io.phasegate.internal.coordinator.recovery;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.StoreKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** Reads the fences from which a recovered coordinator learns the epochs that it has lost. */
public final class FenceSurvey {
  private FenceSurvey() {}

  /**
   * Returns the highest of {@code ownState} and the shards' fences. Fails unless a quorum of each
   * store answers, and all fences belong to one cluster.
   */
  public static CompletableFuture<FleetState> readHighestFence(Stores stores, FleetState ownState) {
    CompletableFuture<FleetState> highest = CompletableFuture.completedFuture(ownState);
    // The cache is last, because an earlier store's fence has the addresses of its replicas.
    for (StoreKind kind : stores.getAll().keySet()) {
      highest = highest.thenCompose(known -> readFences(kind, stores.getStore(kind), known));
    }
    return highest;
  }

  private static CompletableFuture<FleetState> readFences(
      StoreKind kind, FencedStore store, FleetState knownState) {
    if (store instanceof CacheStore cache) {
      cache.adoptReplicaMap(knownState.getCacheReplicaMap());
    }
    List<CompletableFuture<RecoveryState>> calls =
        IntStream.range(0, store.getShardCount()).mapToObj(store::getRecoveryState).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .handle((unused, error) -> selectHighestFence(kind, store, knownState, calls));
  }

  private static FleetState selectHighestFence(
      StoreKind kind,
      FencedStore store,
      FleetState knownState,
      List<CompletableFuture<RecoveryState>> completedCalls) {
    FleetState highest = knownState;
    Set<Integer> answeredShards = new HashSet<>();
    String lastFailure = "";
    for (int shard = 0; shard < completedCalls.size(); shard++) {
      try {
        FleetState fence = completedCalls.get(shard).join().getFence();
        ClusterIdentities.checkStore(fence, highest.getCluster().getId());
        answeredShards.add(shard);
        highest = fence.getEpoch() > highest.getEpoch() ? fence : highest;
      } catch (CompletionException | PhasegateException e) {
        lastFailure =
            "store=%s shard=%d: %s".formatted(kind, shard, PhasegateException.from(e).getMessage());
      }
    }
    if (!store.isQuorum(answeredShards)) {
      throw new PhasegateException(ErrorCode.UNAVAILABLE, lastFailure);
    }
    return highest;
  }

  /** Returns whether the table or the queue was recovered from older state too. */
  public static CompletableFuture<Boolean> isAnyStoreSuspended(Stores stores) {
    return Futures.collectResults(
            stores.getAll().entrySet().stream()
                .filter(store -> store.getKey() != StoreKind.CACHE)
                .map(store -> store.getValue().getRecoveryState(0))
                .toList())
        .thenApply(states -> states.stream().anyMatch(RecoveryState::getSuspended));
  }
}
