package io.phasegate.internal.coordinator.barrier;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Calls every shard of some stores in parallel, and repeats each call until it succeeds. */
final class ShardBroadcast {
  private static final long MAX_BACKOFF_MILLIS = 500;

  @FunctionalInterface
  interface ShardCall {
    CompletableFuture<?> callShard(FencedStore store, int shard);
  }

  private final LeaderTerm term;
  private final Map<StoreKind, FencedStore> stores;
  private final ShardCall call;
  private final ShardSet succeededShards;
  private final Map<StoreKind, String> lastFailures = new EnumMap<>(StoreKind.class);
  private boolean cancelled;

  ShardBroadcast(LeaderTerm term, Map<StoreKind, FencedStore> stores, ShardCall call) {
    this.term = term;
    this.stores = stores;
    this.call = call;
    this.succeededShards = new ShardSet(stores);
  }

  /** Starts the calls. {@code quorumListener} runs once, when {@link #hasQuorum} becomes true. */
  void start(Runnable quorumListener) {
    stores.forEach(
        (kind, store) -> {
          for (int shard = 0; shard < store.getShardCount(); shard++) {
            callShard(kind, shard, 1, quorumListener);
          }
        });
  }

  void cancel() {
    cancelled = true;
  }

  boolean hasQuorum() {
    return succeededShards.isQuorum();
  }

  boolean hasQuorumOf(StoreKind kind) {
    return succeededShards.isQuorumOf(kind);
  }

  /** Returns the last error of a store that lacks a quorum. */
  Optional<String> findFailure(StoreKind kind) {
    return Optional.ofNullable(lastFailures.get(kind)).filter(unused -> !hasQuorumOf(kind));
  }

  /** Describes the shards that a quorum lacks, if it lacks any. */
  Optional<String> describeMissingShards() {
    return hasQuorum()
        ? Optional.empty()
        : Optional.of(succeededShards.describeMissingShards(lastFailures));
  }

  private void callShard(StoreKind kind, int shard, long backoffMillis, Runnable quorumListener) {
    if (cancelled) {
      return;
    }
    call.callShard(Objects.requireNonNull(stores.get(kind)), shard)
        .whenCompleteAsync(
            (response, error) -> {
              if (error != null) {
                lastFailures.put(kind, String.valueOf(PhasegateException.from(error).getMessage()));
                term.schedule(
                    Duration.ofMillis(backoffMillis),
                    () ->
                        callShard(
                            kind,
                            shard,
                            Math.min(MAX_BACKOFF_MILLIS, backoffMillis * 4),
                            quorumListener));
              } else if (!cancelled && !hasQuorum()) {
                succeededShards.addShard(kind, shard);
                if (hasQuorum()) {
                  quorumListener.run();
                }
              }
            },
            term);
  }
}
