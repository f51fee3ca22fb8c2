package io.phasegate.internal.coordinator;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.CheckFenceRequest;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ConfirmProposalResponse;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.ResumeShardRequest;
import io.phasegate.protocol.ShardControlState;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.simulator.StubStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** A store that has control state and record counts, but no records. */
final class ControlOnlyStore extends StubStore {
  final Set<Integer> unavailableShards = new HashSet<>();

  final Set<Integer> shardsWithUnfinishedCount = new HashSet<>();

  /** Version to the number of records that shard 0 reports. */
  final Map<Integer, Long> recordCounts = new HashMap<>();

  /** The views of one external server share this set. */
  Set<MemberIdentity> announcedSessions = new LinkedHashSet<>();

  /** Returns the future that the confirmation of a proposed state waits for. */
  Function<FleetState, CompletableFuture<?>> confirmationDelay = state -> CompletableFuture.allOf();

  /** Returns the future that a link check of a shard waits for. */
  IntFunction<CompletableFuture<?>> linkDelay = shard -> CompletableFuture.allOf();

  int quorumSize;
  long copyEpoch;

  /** Makes {@link #getRecoveryState} throw, instead of returning a future. */
  boolean failsRecoveryCheck;

  boolean failsFence;

  /** Makes {@link #checkFence} fail, as a suspended shard does although it stores fences. */
  boolean failsFenceCheck;

  /** What the response to each fence waits for. */
  CompletableFuture<?> fenceDelay = CompletableFuture.allOf();

  /** Whether {@link #getEnforcedEpoch} reports a fence whose response waits. */
  boolean reportsEnforcedEpoch;

  /** What the response to each poll of the recovery state waits for. */
  CompletableFuture<?> recoveryStateDelay = CompletableFuture.allOf();

  /** What shard 0 reports until it is resumed. */
  RecoveryState suspension = RecoveryState.getDefaultInstance();

  long loggedDepartureCount;

  private final List<ShardControlState> shards;

  ControlOnlyStore(int shardCount, int quorumSize) {
    this.shards =
        new ArrayList<>(Collections.nCopies(shardCount, ShardControlState.getDefaultInstance()));
    this.quorumSize = quorumSize;
  }

  ShardControlState getControlState(int shard) {
    return shards.get(shard);
  }

  @Override
  public int getShardCount() {
    return shards.size();
  }

  @Override
  public boolean isQuorum(Set<Integer> answeredShards) {
    return answeredShards.size() >= quorumSize;
  }

  @Override
  public CompletableFuture<Empty> raiseFence(RaiseFenceRequest request) {
    if (failsFence) {
      return CompletableFuture.failedFuture(
          new PhasegateException(ErrorCode.INTERNAL, "relation rows_cart already exists"));
    }
    return updateShard(
            request.getShard(), control -> FenceRules.raiseFence(control, request.getState()))
        .thenCombine(fenceDelay, (control, unused) -> Empty.getDefaultInstance());
  }

  @Override
  public long getEnforcedEpoch() {
    return reportsEnforcedEpoch
        ? shards.stream().mapToLong(control -> control.getFence().getEpoch()).min().orElseThrow()
        : 0;
  }

  @Override
  public CompletableFuture<Empty> checkFence(CheckFenceRequest request) {
    return updateShard(request.getShard(), UnaryOperator.identity())
        .thenApply(
            control -> {
              if (failsFenceCheck) {
                throw new PhasegateException(ErrorCode.UNAVAILABLE, "the shard is suspended");
              }
              FenceRules.checkEpoch(control.getFence(), request.getHeader());
              return Empty.getDefaultInstance();
            });
  }

  @Override
  public CompletableFuture<VersionCounts> countVersions(CountVersionsRequest request) {
    if (shardsWithUnfinishedCount.contains(request.getShard())) {
      return new CompletableFuture<>();
    }
    return updateShard(request.getShard(), UnaryOperator.identity())
        .thenApply(
            control ->
                VersionCounts.newBuilder()
                    .setFenceEpoch(control.getFence().getEpoch())
                    .setCopyEpoch(copyEpoch)
                    .putAllRecordCounts(request.getShard() == 0 ? recordCounts : Map.of())
                    .build());
  }

  @Override
  public CompletableFuture<ConfirmProposalResponse> confirmProposal(
      ConfirmProposalRequest request) {
    return confirmationDelay
        .apply(request.getProposedState())
        .thenCompose(
            unused ->
                updateShard(
                    request.getShard(), control -> FenceRules.confirmProposal(control, request)))
        .thenApply(
            control ->
                ConfirmProposalResponse.newBuilder()
                    .addAllUnregisteredProcesses(control.getUnregisteredProcessesList())
                    .build());
  }

  @Override
  public CompletableFuture<FleetState> admitProcess(AdmitProcessRequest request) {
    return updateShard(
            request.getShard(), control -> FenceRules.admitProcess(control, request.getProcess()))
        .thenApply(ShardControlState::getFence);
  }

  @Override
  public CompletableFuture<RecoveryState> getRecoveryState(int shard) {
    if (failsRecoveryCheck) {
      throw new PhasegateException(ErrorCode.PERMISSION_DENIED, "no access to the heartbeats");
    }
    return recoveryStateDelay.thenCompose(
        unused ->
            shard == 0
                ? CompletableFuture.completedFuture(suspension)
                : super.getRecoveryState(shard));
  }

  @Override
  public void recordLoggedDeparture(int shard, long standbyDepartureCount) {
    if (shard == 0) {
      loggedDepartureCount = standbyDepartureCount;
    }
  }

  @Override
  public CompletableFuture<Empty> resumeShard(ResumeShardRequest request) {
    suspension = RecoveryState.getDefaultInstance();
    return super.resumeShard(request);
  }

  @Override
  public CompletableFuture<SplitRangeResponse> splitRange(SplitRangeRequest request) {
    return CompletableFuture.completedFuture(
        SplitRangeResponse.newBuilder().addRanges(request.getRange()).build());
  }

  private CompletableFuture<ShardControlState> updateShard(
      int shard, UnaryOperator<ShardControlState> update) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (unavailableShards.contains(shard)) {
            throw new PhasegateException(
                ErrorCode.UNAVAILABLE, "shard=" + shard + " has no quorum");
          }
          shards.set(shard, update.apply(shards.get(shard)));
          return shards.get(shard);
        },
        Runnable::run);
  }

  @Override
  public CompletableFuture<Empty> checkLink(int shard) {
    return linkDelay
        .apply(shard)
        .thenCompose(unused -> updateShard(shard, UnaryOperator.identity()))
        .thenApply(control -> Empty.getDefaultInstance());
  }

  @Override
  public CompletableFuture<Empty> announceSession(int shard, MemberIdentity identity) {
    return checkLink(shard)
        .thenApply(
            response -> {
              announcedSessions.add(identity);
              return response;
            });
  }

  @Override
  public CompletableFuture<List<MemberIdentity>> drainAnnouncedSessions(int shard) {
    return checkLink(shard)
        .thenApply(
            response -> {
              List<MemberIdentity> identities = List.copyOf(announcedSessions);
              announcedSessions.clear();
              return identities;
            });
  }
}
