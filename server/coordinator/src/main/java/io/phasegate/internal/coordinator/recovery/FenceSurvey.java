package io.phasegate.internal.coordinator.recovery;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Reads the fences from which a recovered coordinator learns the epochs that it has lost. */
public final class FenceSurvey {
  private static final Duration FIRST_FENCE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final long NO_ANSWER = -1;

  private FenceSurvey() {}

  /**
   * Returns the highest fence epoch of the first shard that answers in each of the table and the
   * queue. One store is not enough: it may be new, or restored together with the coordinator. A
   * store that does not answer in time is omitted, and the result is empty if none has answered.
   */
  public static CompletableFuture<Optional<Long>> readFirstFenceEpoch(
      Environment environment, Stores stores, FleetState ownState) {
    List<CompletableFuture<Long>> epochs = new ArrayList<>();
    stores
        .getAll()
        .forEach(
            (kind, store) -> {
              if (ownState.hasCluster() && kind != StoreKind.CACHE) {
                epochs.add(readStoreEpoch(environment, store, ownState));
              }
            });
    return Futures.collectResults(epochs)
        .thenApply(
            results ->
                results.isEmpty()
                    ? Optional.of(0L)
                    : results.stream().filter(epoch -> epoch != NO_ANSWER).reduce(Math::max));
  }

  /** Polls until some table or queue shard reports its fence epoch, or the result is cancelled. */
  public static CompletableFuture<Long> awaitAnyFenceEpoch(
      Environment environment, Stores stores, FleetState ownState) {
    CompletableFuture<Long> epoch = new CompletableFuture<>();
    visitShards(
        stores, (store, shard) -> pollFenceEpoch(environment, store, shard, ownState, epoch));
    return epoch;
  }

  private static CompletableFuture<Long> readStoreEpoch(
      Environment environment, FencedStore store, FleetState ownState) {
    CompletableFuture<Long> epoch = new CompletableFuture<>();
    for (int shard = 0; shard < store.getShardCount(); shard++) {
      pollFenceEpoch(environment, store, shard, ownState, epoch);
    }
    if (!epoch.isDone()) {
      environment.schedule(FIRST_FENCE_TIMEOUT, () -> epoch.complete(NO_ANSWER));
    }
    return epoch;
  }

  private static void pollFenceEpoch(
      Environment environment,
      FencedStore store,
      int shard,
      FleetState ownState,
      CompletableFuture<Long> epoch) {
    if (epoch.isDone()) {
      return;
    }
    store
        .getRecoveryState(shard)
        .thenAccept(
            state -> {
              ClusterIdentities.checkStore(state.getFence(), ownState.getCluster().getId());
              epoch.complete(state.getFence().getEpoch());
            })
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                environment.schedule(
                    RETRY_DELAY, () -> pollFenceEpoch(environment, store, shard, ownState, epoch));
              }
            });
  }

  /** Suspends each table and queue shard that does not find lost writes by itself. */
  public static CompletableFuture<Void> suspendShards(Stores stores) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    visitShards(
        stores,
        (store, shard) ->
            calls.add(
                store
                    .getRecoveryState(shard)
                    .thenCompose(
                        state ->
                            state.hasPosition() && !state.getSuspended()
                                ? store.suspendShard(shard)
                                : CompletableFuture.completedFuture(Empty.getDefaultInstance()))));
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  private static void visitShards(Stores stores, ObjIntConsumer<FencedStore> action) {
    stores
        .getAll()
        .forEach(
            (kind, store) -> {
              for (int shard = 0;
                  kind != StoreKind.CACHE && shard < store.getShardCount();
                  shard++) {
                action.accept(store, shard);
              }
            });
  }

  /**
   * The fence from which the coordinator continues.
   *
   * @param cacheAddresses by node ID: the address in the cluster file of each cache node that a
   *     full restore has started there
   */
  public record Result(FleetState fence, Map<String, String> cacheAddresses) {}

  /**
   * Returns the highest of {@code ownState} and the shards' fences. Fails unless a quorum of each
   * store answers, and all fences belong to one cluster.
   *
   * @param isFullRestore whether the cache may have restarted at the addresses of the cluster file
   */
  public static CompletableFuture<Result> readHighestFence(
      Stores stores, ClusterConfig cluster, FleetState ownState, boolean isFullRestore) {
    CompletableFuture<FleetState> highest = CompletableFuture.completedFuture(ownState);
    for (StoreKind kind : stores.getAll().keySet()) {
      if (kind != StoreKind.CACHE) {
        highest =
            highest.thenCompose(known -> readFences(kind, stores.getStore(kind), known, Set.of()));
      }
    }
    // The cache is last, because an earlier store's fence has the addresses of its replicas.
    return stores.getAll().containsKey(StoreKind.CACHE)
        ? highest.thenCompose(
            known -> readCacheFences(stores.getCache(), cluster, known, isFullRestore))
        : highest.thenApply(known -> new Result(known, Map.of()));
  }

  private static CompletableFuture<Result> readCacheFences(
      CacheStore cache, ClusterConfig cluster, FleetState knownState, boolean isFullRestore) {
    boolean isExternal = !cluster.getStore(StoreKind.CACHE).type().equals(StoreConfig.BUILT_IN);
    CacheAddressSurvey survey = new CacheAddressSurvey(cache, cluster);
    return survey
        .findRunningMap(knownState)
        .thenCompose(
            runningMap -> {
              boolean usesFileAddresses = isFullRestore && runningMap.isEmpty();
              CacheReplicaMap replicaMap = runningMap.orElse(knownState.getCacheReplicaMap());
              if (!usesFileAddresses) {
                cache.adoptReplicaMap(replicaMap);
              }
              return survey
                  .listRestartedSpareShards(replicaMap)
                  .thenCompose(
                      spareShards ->
                          readFences(StoreKind.CACHE, cache, knownState, spareShards)
                              .thenApply(
                                  fence ->
                                      new Result(
                                          isFullRestore
                                              ? skipEpochs(knownState, fence, isExternal)
                                              : fence,
                                          usesFileAddresses
                                              ? survey.getFileAddresses(spareShards)
                                              : Map.of())));
            });
  }

  /**
   * Returns {@code restored} at the epoch of a cache that has outlived the restore. The cache's
   * versions are not those of the restored records, and an external server drops its entries in a
   * new generation of the map.
   */
  static FleetState skipEpochs(FleetState restored, FleetState cacheFence, boolean isExternal) {
    if (cacheFence.getEpoch() <= restored.getEpoch()) {
      return restored;
    }
    CacheReplicaMap replicaMap = cacheFence.getCacheReplicaMap();
    return restored.toBuilder()
        .setEpoch(cacheFence.getEpoch())
        .setCacheReplicaMap(
            replicaMap.toBuilder().setGeneration(replicaMap.getGeneration() + (isExternal ? 1 : 0)))
        .build();
  }

  /** {@code emptyShards} run without a fence, and count as answers. */
  private static CompletableFuture<FleetState> readFences(
      StoreKind kind, FencedStore store, FleetState knownState, Set<Integer> emptyShards) {
    List<CompletableFuture<RecoveryState>> calls =
        IntStream.range(0, store.getShardCount())
            .mapToObj(
                shard ->
                    emptyShards.contains(shard)
                        ? CompletableFuture.completedFuture(RecoveryState.getDefaultInstance())
                        : store.getRecoveryState(shard))
            .toList();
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
