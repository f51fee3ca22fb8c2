package io.phasegate.internal.consensus;

import io.microraft.model.message.RaftMessage;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.log.GroupLog;
import io.phasegate.internal.consensus.protocol.Chunk;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.Entry;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.consensus.protocol.ReplicaReport;
import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import io.phasegate.protocol.ErrorCode;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of one replica. It replays its log, waits for {@link RestartRecovery}, then runs
 * an {@link Engine}, which it stops only to install a snapshot, to change between voter and
 * non-voter, or after a failure. Methods run on the group's loop unless they say otherwise.
 */
final class Replica<R>
    implements Engine.Listener,
        SnapshotInstaller.EngineOwner,
        MessageRouter.Owner,
        FailureHandler.Owner {
  /** A join token that is durable, and the placement for which it holds. */
  private record JoinProof(long placementVersion, long token) {}

  /**
   * Under load, a follower applies this many entries together, which takes less CPU time than
   * applying each on a cold processor cache. A tick applies the rest.
   */
  private static final int FOLLOWER_BATCH_ENTRY_COUNT = 16;

  /** Entries of up to this size take about a millisecond at most to append or to apply. */
  private static final int MAX_SHORT_TASK_BYTES = 32 << 10;

  private final GroupContext group;
  private final GroupLog log;
  private final StateApplier<R> applier;
  private final FailureHandler failures;
  private final SnapshotExporter exporter;
  private final List<BackupExport> backupExports = new ArrayList<>();
  private final SnapshotInstaller installer;
  private final ReplicaRole<R> role;
  private final MessageRouter router;
  private final GroupHandle<R> handle;
  private final @Nullable GroupAttachments attachments;
  private RestartRecovery recovery;
  private int releasedSegment;
  private boolean caughtUp;
  private boolean replayed;
  private boolean removed;
  private volatile boolean hasData;
  private volatile boolean hasLog;
  private volatile boolean hasRecovered;
  private volatile JoinProof joinProof = new JoinProof(0, 0);

  /** Why the state machine was unreadable when this replica was created, as on a full disk. */
  private @Nullable UncheckedIOException loadFailure;

  private volatile @Nullable String unreadyReason = "replaying the log";

  Replica(GroupContext group, StateMachine<R> stateMachine, LeadershipListener listener) {
    this.group = group;
    this.log = group.log();
    this.applier = new StateApplier<>(group, stateMachine);
    this.failures = new FailureHandler(group, applier, this);
    this.exporter = new SnapshotExporter(group, applier);
    this.recovery = createRecovery();
    this.installer = new SnapshotInstaller(group, applier, this);
    RequestQueues<R> requests =
        new RequestQueues<>(group, () -> runOrStop(getRole()::serveRequests));
    this.role =
        new ReplicaRole<>(
            group,
            requests,
            isLeader -> {
              publishReadiness();
              listener.onLeadershipChange(isLeader);
            });
    this.attachments =
        stateMachine
            .findAttachmentOwner()
            .map(
                owner ->
                    GroupAttachments.create(
                        group, owner, applier, message -> runOrStop(() -> handleMessage(message))))
            .orElse(null);
    this.router = new MessageRouter(group, role, installer, attachments, this);
    this.handle = new GroupHandle<>(this, role, requests);
    try {
      applier.loadState();
    } catch (UncheckedIOException e) {
      loadFailure = e;
    }
    hasLog = loadFailure != null || log.getLastIndex() > 0;
    if (log.getState().getTerm() == 0 && !log.getState().getDataLost()) {
      // A founding replica has had no state to lose.
      group.confirmStart();
    }
  }

  /** Thread-safe. */
  Optional<String> findUnreadyReason() {
    return failures
        .findStopReason()
        .or(group.host().sharedLog()::findFailure)
        .or(() -> Optional.ofNullable(unreadyReason))
        .map(reason -> "group=" + group.groupId() + ": " + reason);
  }

  /** Thread-safe. */
  GroupAttachments getAttachments() {
    if (attachments == null) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "group=" + group.groupId() + " stores no attachments");
    }
    return attachments;
  }

  /** Thread-safe. */
  ReplicaProgress getProgress() {
    GroupMembers members = group.getMembers();
    JoinProof proof = joinProof;
    return new ReplicaProgress(
        members.getVersion(),
        group.membership().getAssignmentId(),
        members.getLocalRole() == GroupMembers.Role.VOTER,
        findUnreadyReason().isEmpty(),
        hasData,
        hasLog,
        hasRecovered,
        proof.placementVersion() == members.getVersion() ? proof.token() : 0);
  }

  GroupHandle<R> getHandle() {
    return handle;
  }

  ReplicaRole<R> getRole() {
    return role;
  }

  GroupContext getContext() {
    return group;
  }

  /** Runs {@code task} on the loop, and stops the replica if it throws. Thread-safe. */
  void executeTask(Runnable task) {
    group.loop().execute(() -> runOrStop(task));
  }

  /** Handles a peer's {@code message} on the loop. Thread-safe. */
  void deliverMessage(PeerMessage message) {
    Runnable task =
        () -> {
          // Checked on the loop, so that no message takes effect after a report to the successor.
          if (!group
              .host()
              .incarnations()
              .isSuperseded(message.getSenderId(), message.getIncarnationId())) {
            handleMessage(message);
          }
        };
    if (isHandledQuickly(message)) {
      group.loop().executeShortTask(() -> runOrStop(task));
    } else {
      executeTask(task);
    }
  }

  /** A response is not: it can commit an entry, which the leader then applies. */
  private static boolean isHandledQuickly(PeerMessage message) {
    if (!message.hasAppendRequest() || message.getSerializedSize() > MAX_SHORT_TASK_BYTES) {
      return false;
    }
    for (Entry entry : message.getAppendRequest().getEntriesList()) {
      if (entry.getAttachmentsCount() > 0) {
        return false;
      }
    }
    return true;
  }

  /** A replica without its state still reports its log to the peers, and reopens its storage. */
  void start() {
    if (loadFailure != null) {
      throw loadFailure;
    }
    replayLog();
  }

  /** Applies the committed entries, one per task so that other groups run, then starts recovery. */
  private void replayLog() {
    if (applier.getAppliedIndex() < log.getCommitIndex()) {
      applier.applyEntry(applier.getAppliedIndex() + 1, result -> {});
      executeTask(this::replayLog);
    } else {
      replayed = true;
      assumeRole();
    }
  }

  /** Starts the engine, or the recovery that precedes it. */
  private void assumeRole() {
    if (group.isVoter() && !recovery.hasFloor()) {
      recovery.queryPeers();
    } else {
      restartEngine(/* minimumTerm= */ 0);
    }
  }

  /** Acts on the host's {@code placement}, also while the replica is stopped. */
  void updatePlacement(GroupPlacement placement) {
    if (!removed) {
      group.membership().replaceAddresses(placement);
      adoptPlacement(placement);
    }
  }

  @Override
  public void adoptPlacement(GroupPlacement placement) {
    GroupMembers.Role previousRole = group.getMembers().getLocalRole();
    if (removed || !group.membership().adoptPlacement(placement)) {
      return;
    }
    GroupMembers members = group.getMembers();
    Leader<R> leader = role.findLeader();
    if (members.getLocalRole() != previousRole) {
      stopAndHandOver();
      if (group.isVoter()) {
        recovery.redeemJoinToken(placement.getJoinToken());
      }
      resetUnfinishedRecovery();
      if (replayed) {
        runOrStop(this::assumeRole);
      }
    } else if (leader != null) {
      runOrStop(leader::handlePlacementChange);
    } else if (role.findLeaderId().filter(id -> !members.isVoter(id)).isPresent()) {
      // MicroRaft would wait for that leader's timeout, or take the slot's next holder for it.
      restartEngine(/* minimumTerm= */ 0);
    }
    publishReadiness();
  }

  @Override
  public void recordSourceFenced() {
    JoinProof proof = new JoinProof(group.getMembers().getVersion(), recovery.issueJoinToken());
    log.whenSynced().thenRunAsync(() -> joinProof = proof, group.loop());
  }

  /**
   * Stops for good and discards the log. Completes {@code result} once the state machine is unused.
   */
  void remove(GroupPlacement placement, CompletableFuture<Void> result) {
    adoptPlacement(placement);
    removed = true;
    stop("removed from this node");
    recovery.cancel();
    installer.cancel();
    if (installer.isRunning() || failures.isReopening()) {
      group.loop().schedule(ReplicaHost.TICK_INTERVAL, () -> remove(placement, result));
      return;
    }
    exporter.deleteSnapshots();
    log.resetLog(
        log.getState().toBuilder()
            .clearBaseIndex()
            .clearBaseTerm()
            .clearRequiredAppliedIndex()
            .setDataLost(true));
    applier
        .runInBackground(() -> group.host().restoreMarker().resolveGroup(group.groupId()))
        .whenComplete((unused, error) -> result.complete(null));
  }

  boolean isRemoved() {
    return removed;
  }

  ReplicaReport createReport() {
    return ReplicaReport.newBuilder()
        .setNodeId(group.getNodeId())
        .setTerm(log.getState().getTerm())
        .setPosition(log.getPosition(log.getLastIndex()))
        .setDataLost(log.getState().getDataLost())
        .setLeader(role.isServing())
        .setRestored(recovery.isRestored())
        .setAssignmentId(group.membership().getAssignmentId())
        .setPlacement(group.getMembers().getPlacement())
        .build();
  }

  CompletableFuture<ReplicaReport> commitEmptyEntry() {
    return role.requireLeader().commitEmptyEntry().thenApply(unused -> createReport());
  }

  CompletableFuture<SnapshotManifest> openSnapshot(String peerId) {
    // A new leader may need this peer to commit its first entry, so it need not be serving.
    role.requireLeader();
    return exporter.openSnapshot(peerId);
  }

  CompletableFuture<Chunk> readChunk(ChunkRequest request) {
    return exporter.readChunk(request);
  }

  /** Starts a snapshot, and keeps the later entries until the export has copied them. */
  BackupExport openBackupExport(long exportId) {
    role.requireLeader();
    BackupExport export = new BackupExport(group, applier, exportId);
    backupExports.add(export);
    export.whenEnded().thenRunAsync(() -> backupExports.remove(export), group.loop());
    return export;
  }

  /** Returns whether {@link #trustDisk} would start the group with no data. */
  boolean isWaitingWithoutLog() {
    return group.isVoter() && recovery.isWaitingWithoutLog();
  }

  boolean trustDisk(boolean startsEmpty) {
    return group.isVoter() && recovery.trustDisk(startsEmpty);
  }

  void handleMessage(PeerMessage message) {
    router.handleMessage(message);
  }

  @Override
  public boolean allowsMessage(PeerMessage message) {
    return !group.isVoter() || recovery.allowsMessage(message);
  }

  @Override
  public boolean isReady() {
    return unreadyReason == null;
  }

  @Override
  public void setCaughtUp(boolean caughtUp) {
    this.caughtUp = caughtUp;
  }

  void handleTick() {
    applier.checkHealth();
    router.handleTick();
    role.handleTick();
    recovery.checkCompletion();
    applier.flushIfDue();
    exporter.handleTick();
    applyCommittedEntries();
    publishReadiness();
    if (attachments != null && role.findEngine() != null && unreadyReason == null) {
      attachments.collector().handleTick(findRetainedIndex());
    }
  }

  /** Returns whether this group durably needs nothing in {@code segment}. Thread-safe. */
  CompletableFuture<Boolean> releaseSegment(int segment, boolean retainForFollowers) {
    return CompletableFuture.completedFuture(segment)
        .thenComposeAsync(
            unused -> {
              runOrStop(
                  () -> {
                    long maxIndex = retainForFollowers ? findRetainedIndex() : Long.MAX_VALUE;
                    if (releasedSegment < segment && applier.releaseSegment(segment, maxIndex)) {
                      releasedSegment = segment;
                    }
                  });
              if (failures.findStopReason().isPresent()
                  && !removed
                  && releasedSegment < segment
                  && applier.releaseSegmentAfterFailure(segment)) {
                releasedSegment = segment;
              }
              boolean released = releasedSegment >= segment;
              return log.whenSynced().thenApply(synced -> released);
            },
            group.loop());
  }

  /** Fails all requests for good. Call on the loop, or after it has been closed. */
  void stop(String reason) {
    failures.stopForGood(reason);
    stopEngine();
  }

  /** Stops without notifying the listener. Call after the loop has been closed. */
  void close() {
    role.clearServingTerm();
    stop("closed");
  }

  @Override
  public void sendMessage(String peerId, RaftMessage message) {
    runOrStop(() -> router.sendMessage(peerId, message));
  }

  @Override
  public void onCommit(long index) {
    runOrStop(
        () -> {
          log.setCommitIndex(index);
          Leader<R> leader = role.findLeader();
          if (leader == null || log.getTerm(index) != leader.getTerm()) {
            if (leader != null || isFollowerBatchDue(index)) {
              // The other groups' appends reach the log first, so that one fsync covers them all.
              executeTask(this::applyCommittedEntries);
            }
            return;
          }
          applyEntriesThrough(index - 1);
          applier.applyEntry(index, leader::completeCommand);
          caughtUp = true;
          leader.completeEntry();
          role.setServing(true);
        });
  }

  @Override
  public void onRoleChange() {
    runOrStop(role::updateRole);
  }

  @Override
  public void onFailure(Throwable error) {
    failures.handleFailure(error);
  }

  @Override
  public void stopAndHandOver() {
    Leader<R> failedLeader = role.findLeader();
    stopEngine();
    if (failedLeader != null) {
      failedLeader.requestElection();
    }
  }

  @Override
  public boolean prepareReopen() {
    if (installer.isRunning() || applier.isFlushing()) {
      return false;
    }
    replayed = false;
    resetUnfinishedRecovery();
    return true;
  }

  /** A replica whose log was reset has forgotten acknowledgements, so the restart rule applies. */
  @Override
  public Runnable prepareResumption() {
    if (log.getState().getDataLost()) {
      recovery = createRecovery();
    }
    caughtUp = false;
    publishReadiness();
    return this::replayLog;
  }

  private void resetUnfinishedRecovery() {
    if (recovery.findWaitReason().isPresent()) {
      recovery.cancel();
      recovery = createRecovery();
    }
  }

  private RestartRecovery createRecovery() {
    return new RestartRecovery(
        group, this::createReport, this::restartEngine, this::adoptPlacement);
  }

  /** See {@link FailureHandler#runOrStop}. */
  void runOrStop(Runnable task) {
    failures.runOrStop(task);
  }

  private boolean isFollowerBatchDue(long commitIndex) {
    long appliedIndex = applier.getAppliedIndex();
    return commitIndex == log.getLastIndex()
        || commitIndex - appliedIndex >= FOLLOWER_BATCH_ENTRY_COUNT
        || log.countBytesAfter(appliedIndex) > MAX_SHORT_TASK_BYTES;
  }

  private void applyCommittedEntries() {
    applyEntriesThrough(log.getCommitIndex());
  }

  /** Applies committed entries whose results no caller on this node awaits. */
  private void applyEntriesThrough(long index) {
    // Before the engine starts, replayLog applies them.
    while (role.findEngine() != null && applier.getAppliedIndex() < index) {
      applier.applyEntry(applier.getAppliedIndex() + 1, result -> {});
    }
    Leader<R> leader = role.findLeader();
    log.evictEntries(leader == null ? index : Math.min(index, leader.getReplicatedIndex()));
  }

  /** Starts an engine from the log, in {@code minimumTerm} or the stored term if that is higher. */
  @Override
  public void restartEngine(int minimumTerm) {
    runOrStop(
        () -> {
          stopEngine();
          if (minimumTerm > log.getState().getTerm()) {
            log.saveState(log.getState().toBuilder().setTerm(minimumTerm));
          }
          if (canRunEngine()) {
            Engine engine = new Engine(group, this);
            role.setEngine(engine);
            engine.start();
          }
        });
  }

  private boolean canRunEngine() {
    return !installer.isRestoring()
        && switch (group.getMembers().getLocalRole()) {
          case VOTER -> recovery.hasFloor();
          case NON_VOTER -> true;
          case REMOVED -> false;
        };
  }

  @Override
  public void stopEngine() {
    if (attachments != null) {
      attachments.collector().cancelCollection();
    }
    Engine engine = role.findEngine();
    if (engine != null) {
      engine.stop();
      runOrStop(this::applyCommittedEntries);
      role.setEngine(null);
    }
    role.updateRole();
  }

  /** Returns the lowest index after which a live follower or a backup still needs the log. */
  private long findRetainedIndex() {
    Leader<R> leader = role.findLeader();
    long result = Long.MAX_VALUE;
    for (BackupExport export : backupExports) {
      result = Math.min(result, export.getBaseIndex());
    }
    for (String peerId : group.getMembers().getPeerIds()) {
      if (leader != null && !group.host().peerMonitor().isSuspected(peerId)) {
        long index =
            Math.max(leader.getFeed(peerId).getMatchIndex(), exporter.getExportedIndex(peerId));
        result = index >= log.getBaseIndex() ? Math.min(result, index) : result;
      }
    }
    return result;
  }

  private void publishReadiness() {
    hasData = log.getLastIndex() > 0 && !log.getState().getDataLost();
    hasLog |= log.getLastIndex() > 0;
    hasRecovered = recovery.findWaitReason().isEmpty();
    Optional<String> writeFailure =
        attachments == null ? Optional.empty() : attachments.fetcher().findWriteFailure();
    if (writeFailure.isPresent()) {
      unreadyReason = writeFailure.get();
    } else if (applier.getAppliedIndex() < log.getCommitIndex()) {
      unreadyReason = "replaying the log";
    } else if (installer.isRunning()) {
      unreadyReason = "copying a snapshot from the leader";
    } else if (group.isVoter() && recovery.findWaitReason().isPresent()) {
      unreadyReason = recovery.findWaitReason().get();
    } else if (role.findLeaderId().isEmpty()) {
      unreadyReason = "no leader is known";
    } else {
      unreadyReason = caughtUp ? null : "catching up with leader=" + role.findLeaderId().get();
    }
  }
}
