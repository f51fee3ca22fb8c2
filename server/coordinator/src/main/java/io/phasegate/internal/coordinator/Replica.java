package io.phasegate.internal.coordinator;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.consensus.HeapStateMachine;
import io.phasegate.internal.consensus.RaftGroup;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.coordinator.log.CoordinatorRecovery;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.recovery.FenceSurvey;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.coordinator.term.CommandLog;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.protocol.ClusterIdentity;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of the coordinator's Raft group. It runs a {@link Leader} while it leads. */
final class Replica implements CommandLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
  private static final int GROUP_ID = 0;
  private static final Duration BEGIN_TERM_RETRY_DELAY = Duration.ofMillis(100);
  private static final String RECOVERY_REASON =
      "the coordinator was recovered from older state, and waits for the fence of every shard";

  private final NodeContext context;
  private final Stores stores;
  private final RaftHost host;
  private final Function<LeaderTerm, Leader> leaderFactory;
  private final ReplicatedState replicatedState;
  private final RaftGroup<CompletableFuture<AdminResult>> group;
  private volatile @Nullable Leader leader;
  private long leadershipChangeCount;
  private PlacementEntries publishedPlacement = PlacementEntries.EMPTY;

  /**
   * The poll of a leader that serves before any shard has answered since a restart of all replicas.
   */
  private volatile @Nullable CompletableFuture<Long> lateFenceEpoch;

  private volatile @Nullable String recoveryWaitReason;

  /**
   * The log's recovery ID at the first command after the confirmed start, which follows a restore.
   */
  private volatile @Nullable Integer startRecoveryId;

  Replica(
      NodeContext context,
      RaftHost host,
      Disk disk,
      Stores stores,
      Function<LeaderTerm, Leader> leaderFactory) {
    this.context = context;
    this.stores = stores;
    this.host = host;
    this.leaderFactory = leaderFactory;
    this.replicatedState =
        new ReplicatedState(context::checkClusterVersion, this::handleAppliedCommand);
    this.group =
        host.addGroup(
            GROUP_ID,
            context.cluster().coordinator().nodes(),
            new HeapStateMachine<>(
                disk,
                CoordinatorNode.getStateDirectory(context.getDataDirectory()),
                replicatedState),
            this::handleLeadershipChange);
  }

  EventLoop getLoop() {
    return group.getLoop();
  }

  /** Runs {@code query} on the applied state, which can lag. */
  <R> CompletableFuture<R> queryAppliedState(Function<CoordinatorState, R> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(replicatedState.getState()), getLoop());
  }

  /** Returns why this replica leads the Raft group but cannot serve. Thread-safe. */
  Optional<String> findRecoveryWaitReason() {
    return Optional.ofNullable(recoveryWaitReason);
  }

  /** Returns whether this replica has won an election, but does not serve yet. Thread-safe. */
  boolean isTermPending() {
    return leader == null && group.findLeaderNodeId().equals(Optional.of(context.node().id()));
  }

  /** Returns the leader's services, or throws NOT_LEADER or UNAVAILABLE. Call it on the loop. */
  Leader getLeader() {
    String waitReason = recoveryWaitReason;
    if (waitReason != null) {
      throw new PhasegateException(ErrorCode.UNAVAILABLE, waitReason);
    }
    if (leader == null) {
      throw new PhasegateException(
          Failure.newBuilder()
              .setCode(ErrorCode.NOT_LEADER)
              .setMessage("nodeId=" + context.node().id() + " is not the coordinator's leader")
              .setLeaderNodeId(group.findLeaderNodeId().orElse(""))
              .build());
    }
    return leader;
  }

  /** Runs {@code call} on the loop. A deposed leader may still run it. */
  <R> CompletableFuture<R> callLeader(Function<Leader, R> call) {
    return CompletableFuture.supplyAsync(() -> call.apply(getLeader()), getLoop());
  }

  /** Runs {@code query} on a state that includes every acknowledged command. */
  <R> CompletableFuture<R> queryLeader(Function<Leader, R> query) {
    return group.readLinearizable(() -> query.apply(getLeader()));
  }

  @Override
  public CompletableFuture<AdminResult> appendCommand(LogCommand.Builder command) {
    command
        .setEncodingVersion(CoordinatorState.ENCODING_VERSION)
        .setFencesRemovedFormat(command.getAdmin().hasRemoveFormat())
        .setTimeMillis(context.environment().getWallClockMillis());
    LogCommand built = command.build();
    if (!group.isLeader()
        || group.isStartConfirmed()
        || built.hasObservedFenceEpoch()
        || built.hasRecovery()) {
      return proposeCommand(built);
    }
    if (lateFenceEpoch == null) {
      return createFenceWaitFailure();
    }
    // The steps that no application or operator requests need the answer of a shard anyway.
    if (!built.hasAdmin() && built.getRegister().getKind() != MemberKind.APPLICATION) {
      return proposeCommand(built);
    }
    return CompletableFuture.supplyAsync(() -> isEpochRaisedBy(built), getLoop())
        .thenCompose(isRaised -> isRaised ? createFenceWaitFailure() : proposeCommand(built));
  }

  private CompletableFuture<AdminResult> proposeCommand(LogCommand command) {
    return group
        .proposeCommand(command.toByteString(), Priority.CONTROL)
        .thenCompose(Function.identity());
  }

  private static CompletableFuture<AdminResult> createFenceWaitFailure() {
    return CompletableFuture.failedFuture(
        new PhasegateException(
            ErrorCode.UNAVAILABLE,
            "all coordinators have restarted, and their leader waits for the fence of a table or queue shard"));
  }

  /** Applies {@code command} to a copy of the state. Call it on the loop. */
  private boolean isEpochRaisedBy(LogCommand command) {
    CoordinatorState copy = new CoordinatorState(replicatedState.getState().toSnapshot());
    long epoch = copy.getSteps().getCommittedEpoch();
    try {
      copy.applyCommand(command);
    } catch (PhasegateException refusal) {
      // The log gives the caller the same refusal.
      return false;
    }
    return copy.getSteps().getCommittedEpoch() > epoch;
  }

  /**
   * Passes the logged placement to this process's drivers, and to the processes that ask for it.
   */
  private void publishPlacement() {
    PlacementEntries entries = replicatedState.getState().getPlacement().getEntries();
    if (!entries.equals(publishedPlacement)) {
      publishedPlacement = entries;
      context.transport().getPlacement().merge(entries.toMap());
    }
  }

  private void handleAppliedCommand() {
    publishPlacement();
    if (startRecoveryId == null && group.isStartConfirmed()) {
      startRecoveryId = replicatedState.getLogRecoveryId();
    }
    if (leader != null && replicatedState.isSuspended()) {
      restartTerm();
    } else if (leader != null) {
      leader.getTerm().requestEvaluation();
    }
  }

  /** Replaces the leader's services by those of a new term. Call it on the leader's loop. */
  void restartTerm() {
    handleLeadershipChange(/* isLeader= */ true);
  }

  private void handleLeadershipChange(boolean isLeader) {
    leadershipChangeCount++;
    // A restored snapshot may be followed by no command.
    publishPlacement();
    if (lateFenceEpoch != null) {
      lateFenceEpoch.cancel(/* mayInterruptIfRunning= */ false);
      lateFenceEpoch = null;
    }
    recoveryWaitReason = null;
    if (leader != null) {
      leader.close();
      leader = null;
    }
    if (isLeader) {
      beginTerm(leadershipChangeCount);
    }
  }

  /** A process can reveal more of the restore later, but another recovery term is another event. */
  private CompletableFuture<Boolean> checkFullRestore() {
    Integer restoreId = startRecoveryId;
    return host.isRestoredWithoutTrust()
            && (restoreId == null || restoreId == replicatedState.getLogRecoveryId())
        ? FenceSurvey.isAnyStoreSuspended(stores)
        : CompletableFuture.completedFuture(false);
  }

  private void recoverState(long changeCount) {
    if (recoveryWaitReason == null) {
      recoveryWaitReason = RECOVERY_REASON;
    }
    CoordinatorRecovery.Builder recovery =
        CoordinatorRecovery.newBuilder()
            .setRecoveryId(replicatedState.getLogRecoveryId())
            .setWitnessedEpoch(replicatedState.getState().getWitnessedEpoch())
            .setSkipsLostEpochs(true);
    FleetState ownState = replicatedState.getState().getSteps().getCommittedState();
    checkFullRestore()
        .thenCompose(
            isFullRestore ->
                FenceSurvey.readHighestFence(stores, context.cluster(), ownState, isFullRestore))
        .thenAccept(
            result ->
                recovery
                    .setFence(result.fence())
                    .putAllCacheAddresses(new TreeMap<>(result.cacheAddresses())))
        .thenCompose(
            unused ->
                recovery.getWitnessedEpoch() > recovery.getFence().getEpoch()
                    ? FenceSurvey.suspendShards(stores)
                    : CompletableFuture.allOf())
        .thenCompose(unused -> checkFullRestore())
        .thenCompose(
            isFullRestore ->
                appendCommand(
                    LogCommand.newBuilder().setRecovery(recovery.setHoldsContracts(isFullRestore))))
        .whenCompleteAsync(
            (result, error) -> {
              if (error != null && changeCount == leadershipChangeCount) {
                recoveryWaitReason =
                    RECOVERY_REASON
                        + "; "
                        + PhasegateException.from(error).getFailure().getMessage();
              }
              getLoop().schedule(BEGIN_TERM_RETRY_DELAY, () -> beginTerm(changeCount));
            },
            getLoop());
  }

  /**
   * After a restart of all replicas, which a restore looks like, reads a fence before it commits a
   * step. That step could otherwise repeat a lost epoch, and so hide the restore.
   */
  private void checkFirstFence(long changeCount) {
    FleetState committed = replicatedState.getState().getSteps().getCommittedState();
    FenceSurvey.readFirstFenceEpoch(context.environment(), stores, committed)
        .thenCompose(
            epoch ->
                reportFenceEpoch(epoch.orElse(0L), committed)
                    .thenApply(result -> epoch.isPresent()))
        .whenCompleteAsync(
            (hasFence, error) -> {
              if (error != null) {
                getLoop().schedule(BEGIN_TERM_RETRY_DELAY, () -> beginTerm(changeCount));
                return;
              }
              if (hasFence) {
                group.confirmStart();
              } else {
                checkLateFence(changeCount, committed);
              }
              beginTerm(changeCount);
            },
            getLoop());
  }

  /** Lets the term begin, so that status and sessions work while no shard answers. */
  private void checkLateFence(long changeCount, FleetState committed) {
    if (changeCount != leadershipChangeCount) {
      return;
    }
    lateFenceEpoch = FenceSurvey.awaitAnyFenceEpoch(context.environment(), stores, committed);
    lateFenceEpoch
        .thenComposeAsync(epoch -> reportFenceEpoch(epoch, committed), getLoop())
        .whenCompleteAsync(
            (result, error) -> {
              if (error == null) {
                group.confirmStart();
              } else {
                getLoop()
                    .schedule(BEGIN_TERM_RETRY_DELAY, () -> checkLateFence(changeCount, committed));
              }
            },
            getLoop());
  }

  private CompletableFuture<AdminResult> reportFenceEpoch(long epoch, FleetState committed) {
    return epoch > committed.getEpoch()
        ? appendCommand(LogCommand.newBuilder().setObservedFenceEpoch(epoch))
        : CompletableFuture.completedFuture(AdminResult.getDefaultInstance());
  }

  /** Appends a command first, which numbers this term's rounds above those of earlier leaders. */
  private void beginTerm(long changeCount) {
    if (changeCount != leadershipChangeCount) {
      return;
    }
    if (replicatedState.isSuspended()) {
      recoverState(changeCount);
      return;
    }
    recoveryWaitReason = null;
    if (!group.isStartConfirmed() && lateFenceEpoch == null) {
      checkFirstFence(changeCount);
      return;
    }
    ClusterIdentity identity =
        ClusterIdentities.createIdentity(
                context.cluster(), context.environment().nextSecureRandomLong() | 1)
            .toBuilder()
            .setCacheServersDigest(
                stores.getAll().get(StoreKind.CACHE) instanceof CacheStore cache
                    ? cache.getServersDigest()
                    : "")
            .build();
    appendCommand(
            LogCommand.newBuilder()
                .setBeginTerm(Empty.getDefaultInstance())
                .setMeasuresElapsedTime(true)
                .setInitialClusterVersion(
                    context.environment().getClusterVersions().getMaxVersion())
                .setCluster(identity))
        .whenComplete(
            (result, error) ->
                getLoop()
                    .execute(
                        () -> {
                          if (changeCount != leadershipChangeCount) {
                            return;
                          }
                          if (error == null) {
                            LOGGER.info(
                                "nodeId={} is the coordinator's leader", context.node().id());
                            leader =
                                leaderFactory.apply(
                                    new LeaderTerm(
                                        context.environment(),
                                        getLoop(),
                                        replicatedState.getState(),
                                        this));
                          } else {
                            getLoop()
                                .schedule(BEGIN_TERM_RETRY_DELAY, () -> beginTerm(changeCount));
                          }
                        }));
  }
}
