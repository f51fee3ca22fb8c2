package io.phasegate.internal.coordinator.barrier;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.internal.config.ClusterLayouts;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.spi.Generations;
import io.phasegate.internal.spi.PrimaryLease;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.PrimaryGrant;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends the log's fence to every shard, and keeps sending it to those that lag. */
final class FenceSender {
  private static final Duration CACHE_REFRESH_INTERVAL = Duration.ofMillis(250);

  private final LeaderTerm term;
  private final Map<StoreKind, FencedStore> stores;
  private FleetState fence = FleetState.getDefaultInstance();
  private @Nullable ShardBroadcast broadcast;
  private long leaseStoreEpoch;

  FenceSender(LeaderTerm term, Map<StoreKind, FencedStore> stores) {
    this.term = term;
    this.stores = stores;
    if (stores.get(StoreKind.CACHE) instanceof CacheStore cache) {
      refreshCacheFence(cache);
    }
  }

  /** Starts to send the log's fence, unless it is being sent already. */
  void sendLatestFence() {
    FleetState latestFence = term.getState().getSteps().getFence();
    if (latestFence.getEpoch() == fence.getEpoch()) {
      return;
    }
    fence = latestFence;
    if (broadcast != null) {
      broadcast.cancel();
    }
    broadcast = new ShardBroadcast(term, stores, this::raiseFence);
    broadcast.start(term::requestEvaluation);
  }

  boolean isFenceStored() {
    return broadcast != null && broadcast.hasQuorum();
  }

  boolean isFenceStoredInCache() {
    return broadcast != null && broadcast.hasQuorumOf(StoreKind.CACHE);
  }

  Optional<String> describeMissingShards() {
    return Optional.ofNullable(broadcast).flatMap(ShardBroadcast::describeMissingShards);
  }

  Optional<String> findFailure(StoreKind kind) {
    return Optional.ofNullable(broadcast).flatMap(current -> current.findFailure(kind));
  }

  /** A cache replica loses its fence in a restart, and an external one cannot ask for it. */
  private void refreshCacheFence(CacheStore cache) {
    IntStream.range(0, cache.getShardCount()).forEach(this::restoreCacheFence);
    term.schedule(CACHE_REFRESH_INTERVAL, () -> refreshCacheFence(cache));
  }

  void restoreCacheFence(int shard) {
    if (stores.get(StoreKind.CACHE) instanceof CacheStore cache) {
      cache.restoreFence(shard, () -> readFence(shard));
    }
  }

  /** Returns an epoch that every shard of the store that renews leases has as its fence, or 0. */
  long getLeaseStoreEpoch() {
    if (broadcast != null
        && broadcast.hasQuorumOf(PrimaryLease.selectLeaseStore(stores.keySet()))) {
      leaseStoreEpoch = fence.getEpoch();
    }
    return leaseStoreEpoch;
  }

  /**
   * Returns an epoch below which no shard renews a lease, or 0. Unlike {@link #getLeaseStoreEpoch},
   * it does not wait for the commits in progress.
   */
  long getMinRenewableEpoch() {
    FencedStore store = stores.get(PrimaryLease.selectLeaseStore(stores.keySet()));
    return Math.max(getLeaseStoreEpoch(), Objects.requireNonNull(store).getEnforcedEpoch());
  }

  /** Returns an unstarted check that every shard of that store serves, and at no later epoch. */
  ShardBroadcast createLeaseStoreCheck() {
    StoreKind kind = PrimaryLease.selectLeaseStore(stores.keySet());
    return new ShardBroadcast(
        term,
        Map.of(kind, Objects.requireNonNull(stores.get(kind))),
        (store, shard) ->
            store.checkFence(
                PrimaryLease.createFenceCheck(
                    term.getState().getSteps().getCommittedState(), shard)));
  }

  /**
   * Until every shard has a grant, a writer can still skip its invalidation as in the vacancy. A
   * writer with the grant before a handover cannot, because the former primary refuses it.
   */
  private FleetState checkGrantStored(FleetState state, int shard) {
    PrimaryGrant grant = PrimaryLease.getGrant(state, shard);
    long grantEpoch =
        grant.getKeptGrantEpoch() > 0 ? grant.getKeptGrantEpoch() : grant.getGrantEpoch();
    if (grantEpoch > 0 && grantEpoch > getLeaseStoreEpoch()) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "a shard lacks the fence of grantEpoch=" + grantEpoch);
    }
    return state;
  }

  /** Commits a command first, so that a deposed leader cannot return an old fence. */
  private CompletableFuture<ReplicaStart> readFence(int shard) {
    return CompletableFuture.completedFuture(
            LogCommand.newBuilder().setPropose(Empty.getDefaultInstance()))
        .thenComposeAsync(term::appendCommand, term)
        .thenApplyAsync(
            result ->
                new ReplicaStart(
                    checkGrantStored(term.getState().getSteps().getFence(), shard),
                    term.getState().getStartNumber()),
            term);
  }

  private long getCompletedEpoch(FencedStore store) {
    FleetState completed = term.getState().getSteps().getCompletedState();
    return Stream.of(StoreKind.TABLE, StoreKind.QUEUE)
        .filter(kind -> store.equals(stores.get(kind)))
        .mapToLong(kind -> getStoredEpoch(kind, completed, fence))
        .findFirst()
        .orElse(0);
  }

  /**
   * Returns an epoch that the store of {@code kind} has had as its fence, or 0 if {@code cluster
   * reconfigure} has added it since the last step.
   */
  static long getStoredEpoch(StoreKind kind, FleetState completed, FleetState fence) {
    // A recovered coordinator has no completed state, but it took its formats from a stored fence.
    boolean isRecovered =
        completed.getEpoch() == 0
            && Generations.getGeneration(fence.getEpoch()) > 0
            && fence.getFormatsCount() > 0;
    // A state of release 0.1.0 has no layout.
    Map<String, String> layout = (isRecovered ? fence : completed).getCluster().getLayoutMap();
    return layout.isEmpty() || ClusterLayouts.containsStore(layout, kind)
        ? Math.max(completed.getEpoch(), isRecovered ? 1 : 0)
        : 0;
  }

  private CompletableFuture<?> raiseFence(FencedStore store, int shard) {
    long epoch = fence.getEpoch();
    CompletableFuture<Empty> raised =
        store.raiseFence(
            RaiseFenceRequest.newBuilder()
                .setShard(shard)
                .setState(fence)
                .setCompletedEpoch(getCompletedEpoch(store))
                .build());
    return store instanceof CacheStore cache
        ? raised.thenCompose(unused -> cache.checkFenceRecoverable(shard, epoch))
        : raised;
  }
}
