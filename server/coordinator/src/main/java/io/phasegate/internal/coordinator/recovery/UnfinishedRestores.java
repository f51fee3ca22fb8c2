package io.phasegate.internal.coordinator.recovery;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FinishRestoreRequest;
import io.phasegate.protocol.RecoveryState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps restored shards suspended while the restore of others may follow. If they resumed,
 * consumers and the outbox relay would hand the backup's messages to a store that is then replaced.
 * Confined to the coordinator's loop.
 */
final class UnfinishedRestores {
  private static final Duration READ_TIMEOUT = Duration.ofMillis(500);

  private final LeaderTerm term;
  private final Map<Shard, RecoveryState> polledStates = new LinkedHashMap<>();
  private final boolean hasTableAndQueue;

  UnfinishedRestores(LeaderTerm term, List<Shard> shards) {
    this.term = term;
    shards.forEach(shard -> polledStates.put(shard, RecoveryState.getDefaultInstance()));
    hasTableAndQueue = shards.stream().map(Shard::kind).distinct().count() > 1;
  }

  void recordState(Shard shard, RecoveryState state) {
    polledStates.put(shard, state);
  }

  /**
   * Returns whether the recovery of a shard with {@code state} must wait. All wait for the last
   * restored shard, so that a new leader still finds them all suspended.
   */
  boolean isRecoveryDeferred(RecoveryState state) {
    return hasTableAndQueue
        && !state.getIntact()
        && polledStates.values().stream().anyMatch(RecoveryState::getHasUnfinishedRestore);
  }

  /** Finishes the restore of {@code shard} if every shard has older state, so none is left. */
  CompletableFuture<?> finishIfComplete(Shard shard, RecoveryState state) {
    return polledStates.values().stream()
            .allMatch(other -> other.getSuspended() && !other.getIntact())
        ? finishShard(shard, state)
        : CompletableFuture.allOf();
  }

  /**
   * Finishes the restore of every shard, and returns whether any was unfinished. Changes nothing
   * unless every shard answers: the restore of a silent one may be in progress.
   */
  CompletableFuture<Boolean> finishAllShards() {
    return Futures.collectResults(
            polledStates.keySet().stream().map(this::readCheckedState).toList())
        .thenCompose(
            states ->
                Futures.collectResults(
                    states.stream()
                        .map(entry -> finishShard(entry.getKey(), entry.getValue()))
                        .toList()))
        .thenApply(results -> results.contains(true));
  }

  private CompletableFuture<Map.Entry<Shard, RecoveryState>> readCheckedState(Shard shard) {
    PhasegateException refusal =
        new PhasegateException(
            ErrorCode.UNAVAILABLE,
            "store=%s shard=%d is stopped or starting; start its nodes, and repeat the command"
                .formatted(shard.kind(), shard.index()));
    CompletableFuture<RecoveryState> response =
        shard.store().getRecoveryState(shard.index()).copy();
    term.schedule(READ_TIMEOUT, () -> response.completeExceptionally(refusal));
    return response.thenApply(
        state -> {
          // The next poll can still find a restore.
          if (state.getUnconfirmedStartId() != 0 && !state.getSuspended()) {
            throw refusal;
          }
          return Map.entry(shard, state);
        });
  }

  private static CompletableFuture<Boolean> finishShard(Shard shard, RecoveryState state) {
    if (!state.getHasUnfinishedRestore()) {
      return CompletableFuture.completedFuture(false);
    }
    return shard
        .store()
        .finishRestore(
            FinishRestoreRequest.newBuilder()
                .setShard(shard.index())
                .setRecoveryId(state.getRecoveryId())
                .build())
        .thenApply(unused -> true);
  }
}
