package io.phasegate.internal.coordinator.barrier;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.Proposal;
import io.phasegate.internal.coordinator.state.FleetStepProgress;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.UnregisteredProcess;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the durable shards of each proposal and cancellation. The processes that a shard admitted
 * during a coordinator outage become members first, and only then does the shard release them, so a
 * step always waits for them in one place or the other.
 */
final class ShardConfirmer {
  private final LeaderTerm term;
  private final FleetStepProgress steps;
  private final Map<StoreKind, FencedStore> durableStores = new EnumMap<>(StoreKind.class);
  private @Nullable ShardBroadcast sweep;
  private long sentProposalId;
  private boolean sweepRequested = true;

  ShardConfirmer(LeaderTerm term, Map<StoreKind, FencedStore> stores) {
    this.term = term;
    this.steps = term.getState().getSteps();
    durableStores.putAll(stores);
    durableStores.remove(StoreKind.CACHE);
  }

  /** Returns an unstarted broadcast of the current proposal, or of its absence. */
  ShardBroadcast createBroadcast() {
    sentProposalId = steps.getProposalId();
    ConfirmProposalRequest request = createRequest();
    return new ShardBroadcast(
        term,
        durableStores,
        (store, shard) -> confirmOnShard(store, request.toBuilder().setShard(shard).build()));
  }

  /** Makes members of the processes that shards have admitted. Fails if a shard does not answer. */
  CompletableFuture<?> importAllProcesses() {
    ConfirmProposalRequest request = createRequest();
    return Futures.collectResults(
        durableStores.values().stream()
            .flatMap(
                store ->
                    IntStream.range(0, store.getShardCount())
                        .mapToObj(
                            shard ->
                                confirmOnShard(store, request.toBuilder().setShard(shard).build())))
            .toList());
  }

  private ConfirmProposalRequest createRequest() {
    // With no proposal, the committed state is sent: a shard that does not have its fence yet must
    // keep refusing builds that lack its codecs.
    return ConfirmProposalRequest.newBuilder()
        .setProposalId(steps.getProposalId())
        .setProposedState(
            steps.findProposal().map(Proposal::getState).orElse(steps.getCommittedState()))
        .build();
  }

  /** Notes that a shard may have unregistered processes. */
  void requestSweep() {
    sweepRequested = true;
  }

  /** Collects unregistered processes, and withdraws a cancelled proposal. */
  void sweepIfNeeded() {
    if (sweepRequested || sentProposalId != steps.getProposalId()) {
      sweepRequested = false;
      if (sweep != null) {
        sweep.cancel();
      }
      sweep = createBroadcast();
      sweep.start(() -> {});
    }
  }

  private CompletableFuture<Empty> confirmOnShard(
      FencedStore store, ConfirmProposalRequest request) {
    return store
        .confirmProposal(request)
        .thenComposeAsync(
            response -> {
              List<UnregisteredProcess> processes = response.getUnregisteredProcessesList();
              if (processes.isEmpty()) {
                return CompletableFuture.completedFuture(Empty.getDefaultInstance());
              }
              if (request.getReleasedSessionIdsCount() > 0) {
                throw new PhasegateException(
                    ErrorCode.UNAVAILABLE,
                    "shard=" + request.getShard() + " is still admitting unregistered processes");
              }
              ConfirmProposalRequest.Builder release = request.toBuilder();
              processes.forEach(
                  process -> release.addReleasedSessionIds(process.getIdentity().getSessionId()));
              return importProcesses(processes)
                  .thenCompose(imported -> confirmOnShard(store, release.build()));
            },
            term);
  }

  private CompletableFuture<?> importProcesses(List<UnregisteredProcess> processes) {
    return Futures.whenAllComplete(
        processes.stream()
            .map(process -> term.appendCommand(LogCommand.newBuilder().setImportProcess(process)))
            .toList());
  }
}
