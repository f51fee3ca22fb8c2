package io.phasegate.internal.consensus;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.consensus.log.GroupLog;
import io.phasegate.internal.consensus.protocol.AppendRequest;
import io.phasegate.internal.consensus.protocol.Chunk;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.consensus.protocol.ReplicaReport;
import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import io.phasegate.internal.protocol.LeaderProbeResponse;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.protocol.ErrorCode;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of one replica. It replays its log, waits for {@link RestartRecovery}, then runs
 * an {@link Engine}, which it stops only to install a snapshot or after a failure. Methods other
 * than those of {@link RaftGroup} run on the group's loop unless they say otherwise.
 */
final class Replica<R> implements RaftGroup<R>, Engine.Listener, SnapshotInstaller.EngineOwner {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  /** After start-up, the preferred leader alone seeks votes for this long. */
  private static final int PREFERRED_ELECTION_TICKS = 4;

  /** How long requests wait for an election before they are refused. */
  private static final int MAX_HOLD_TICKS = 4;

  private static final Duration REOPEN_DELAY = Duration.ofSeconds(3);
  private static final Duration COMMAND_RETRY_DELAY = Duration.ofSeconds(10);

  private final GroupContext group;
  private final GroupLog log;
  private final LeadershipListener listener;
  private final StateApplier<R> applier;
  private final SnapshotExporter exporter;

  private final SnapshotInstaller installer;
  private final RequestQueues<R> requests;
  private final TermVerifier termVerifier;
  private final @Nullable GroupAttachments attachments;
  private RestartRecovery recovery;
  private @Nullable Engine engine;
  private @Nullable Leader<R> leader;
  private long engineTickCount;
  private int releasedSegment;
  private long leaderlessTickCount;
  private boolean caughtUp;

  /** Published before each message is sent, so no peer counts a vote of a later term. */
  private volatile int engineTerm;

  /** The term in which this replica leads and has committed an entry, or 0. */
  private volatile int servingTerm;

  private volatile @Nullable String leaderId;
  private volatile @Nullable String unreadyReason = "replaying the log";
  private volatile @Nullable String stopReason;

  Replica(GroupContext group, StateMachine<R> stateMachine, LeadershipListener listener) {
    this.group = group;
    this.log = group.log();
    this.listener = listener;
    this.applier = new StateApplier<>(group, stateMachine);
    this.exporter = new SnapshotExporter(group, applier);
    this.recovery = createRecovery();
    this.installer = new SnapshotInstaller(group, applier, this);
    this.requests = new RequestQueues<>(group, () -> runOrStop(this::serveRequests));
    this.termVerifier = new TermVerifier(group);
    this.attachments =
        stateMachine
            .findAttachmentOwner()
            .map(
                owner ->
                    GroupAttachments.create(
                        group, owner, applier, message -> runOrStop(() -> handleMessage(message))))
            .orElse(null);
    applier.loadState();
    if (log.getState().getTerm() == 0 && !log.getState().getDataLost()) {
      // A founding replica has had no state to lose.
      group.host().confirmedGroupIds().add(group.groupId());
    }
  }

  @Override
  public boolean isStartConfirmed() {
    return group.host().confirmedGroupIds().contains(group.groupId());
  }

  @Override
  public void confirmStart() {
    group.host().confirmedGroupIds().add(group.groupId());
  }

  @Override
  public CompletableFuture<R> proposeCommand(ByteString command, Priority priority) {
    return requests.addCommand(command, List.of(), priority);
  }

  @Override
  public CompletableFuture<R> proposeWithAttachment(
      ByteString command, long attachmentId, ByteString data) {
    if (!isLeader()) {
      return CompletableFuture.failedFuture(group.createNotLeaderException(findLiveLeaderId()));
    }
    return getAttachments()
        .replicator()
        .replicateAttachment(
            attachmentId,
            data,
            attachment -> requests.addCommand(command, List.of(attachment), Priority.BACKGROUND));
  }

  @Override
  public boolean hasBacklog() {
    return requests.hasBacklog();
  }

  @Override
  public boolean isCongested() {
    return requests.isCongested();
  }

  @Override
  public <T> CompletableFuture<T> readLinearizable(Supplier<T> query) {
    int term = servingTerm;
    if (term == 0) {
      return requests.addRead(query);
    }
    return termVerifier
        .verifyTerm(term)
        .thenCompose(
            confirmed -> confirmed ? requests.addConfirmedRead(query) : requests.addRead(query));
  }

  @Override
  public EventLoop getLoop() {
    return group.loop();
  }

  @Override
  public boolean isLeader() {
    return servingTerm != 0;
  }

  @Override
  public Optional<String> findLeaderNodeId() {
    return Optional.ofNullable(leaderId);
  }

  @Override
  public Optional<String> findUnreadyReason() {
    return Optional.ofNullable(stopReason)
        .or(group.host().sharedLog()::findFailure)
        .or(() -> Optional.ofNullable(unreadyReason))
        .map(reason -> "group=" + group.groupId() + ": " + reason);
  }

  /** Responds after the reads that arrived earlier, and only as the leader. Thread-safe. */
  CompletableFuture<LeaderProbeResponse> answerProbe() {
    return requests.addRead(
        () ->
            LeaderProbeResponse.newBuilder()
                .setHasPendingCommands(requests.hasPendingCommands())
                .build());
  }

  /** Returns the term, or 0 before the restart rule has restored a forgotten one. Thread-safe. */
  int getEngineTerm() {
    return engineTerm;
  }

  /** Thread-safe. */
  GroupAttachments getAttachments() {
    if (attachments == null) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "group=" + group.groupId() + " stores no attachments");
    }
    return attachments;
  }

  GroupContext getContext() {
    return group;
  }

  /** Runs {@code task} on the loop, and stops the replica if it throws. Thread-safe. */
  void executeTask(Runnable task) {
    group.loop().execute(() -> runOrStop(task));
  }

  /** Applies the committed entries, one per task so that other groups run, then starts recovery. */
  void replayLog() {
    if (applier.getAppliedIndex() < log.getCommitIndex()) {
      applier.applyEntry(applier.getAppliedIndex() + 1, result -> {});
      executeTask(this::replayLog);
    } else if (recovery.findWaitReason().isEmpty()) {
      restartEngine(/* minimumTerm= */ 0);
    } else {
      recovery.queryPeers();
    }
  }

  ReplicaReport createReport() {
    return ReplicaReport.newBuilder()
        .setNodeId(group.getNodeId())
        .setTerm(log.getState().getTerm())
        .setPosition(log.getPosition(log.getLastIndex()))
        .setDataLost(log.getState().getDataLost())
        .setLeader(isLeader())
        .setRestored(recovery.isRestored())
        .build();
  }

  CompletableFuture<ReplicaReport> commitEmptyEntry() {
    if (leader == null) {
      throw group.createNotLeaderException(findLiveLeaderId());
    }
    return leader.commitEmptyEntry().thenApply(unused -> createReport());
  }

  CompletableFuture<SnapshotManifest> openSnapshot(String peerId) {
    // A new leader may need this peer to commit its first entry, so it need not be serving.
    if (leader == null) {
      throw group.createNotLeaderException(findLiveLeaderId());
    }
    return exporter.openSnapshot(peerId);
  }

  CompletableFuture<Chunk> readChunk(ChunkRequest request) {
    return exporter.readChunk(request);
  }

  boolean trustDisk() {
    return recovery.trustDisk();
  }

  void handleMessage(PeerMessage message) {
    if (message.getStartConfirmed() && !isStartConfirmed()) {
      confirmStart();
    }
    Engine receiver = engine;
    if (receiver == null || !recovery.allowsMessage(message)) {
      return;
    }
    if (message.hasAppendResponse() && message.getTerm() <= receiver.getTerm()) {
      if (leader != null && message.getTerm() == leader.getTerm()) {
        leader.handleResponse(message);
      }
    } else if (message.hasAppendRequest() && message.getTerm() >= receiver.getTerm()) {
      handleAppendRequest(message);
    } else if (message.hasPreVoteGranted() && message.getTerm() > receiver.getTerm() + 1) {
      // MicroRaft ignores the term of a refused pre-vote. If only this replica's log can win, and
      // its peers are two terms ahead, no election would ever succeed.
      restartEngine(message.getTerm());
    } else {
      if (message.hasElectionRequest()) {
        group.host().balancer().retainGroup(group.groupId());
      }
      receiver.handleMessage(message);
    }
  }

  void handleTick() {
    applier.checkHealth();
    if (engine != null) {
      engineTickCount++;
      leaderlessTickCount = findLiveLeaderId() == null ? leaderlessTickCount + 1 : 0;
      engine.advanceClock(ReplicaHost.TICK_INTERVAL);
      checkLeader();
    }
    if (leader != null) {
      leader.handleTick();
    }
    recovery.checkCompletion();
    applier.flushIfDue();
    exporter.handleTick();
    applyCommittedEntries();
    publishReadiness();
    if (attachments != null && engine != null && unreadyReason == null) {
      attachments.collector().handleTick(findFollowerIndex());
    }
  }

  /**
   * Expires the leader's timeout if it is unknown or suspected, so that this replica seeks and
   * grants votes. A leader whose log cannot be written expires its quorum's timeout, and so steps
   * down.
   */
  void checkLeader() {
    if (engine != null
        && (findLiveLeaderId() == null || group.host().sharedLog().findFailure().isPresent())) {
      engine.advanceClock(Engine.LEADER_TIMEOUT);
    }
    updateAdmission();
  }

  /** Returns whether this group durably needs nothing in {@code segment}. Thread-safe. */
  CompletableFuture<Boolean> releaseSegment(int segment, boolean retainForFollowers) {
    return CompletableFuture.completedFuture(segment)
        .thenComposeAsync(
            unused -> {
              runOrStop(
                  () -> {
                    long maxIndex = retainForFollowers ? findFollowerIndex() : Long.MAX_VALUE;
                    if (releasedSegment < segment && applier.releaseSegment(segment, maxIndex)) {
                      releasedSegment = segment;
                    }
                  });
              if (stopReason != null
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
    stopReason = reason;
    stopEngine();
  }

  /** Stops without notifying the listener. Call after the loop has been closed. */
  void close() {
    servingTerm = 0;
    stop("closed");
  }

  @Override
  public void sendMessage(String peerId, RaftMessage message) {
    runOrStop(
        () -> {
          updateRole();
          if (message instanceof AppendEntriesRequest request) {
            requireNonNull(leader).getFeed(peerId).forwardRequest(request);
          } else if (message instanceof InstallSnapshotRequest request) {
            requireNonNull(leader).getFeed(peerId).forwardRequest(request);
          } else {
            sendWhenSynced(peerId, EngineModel.encodeMessage(group, message));
          }
        });
  }

  @Override
  public void onCommit(long index) {
    runOrStop(
        () -> {
          log.setCommitIndex(index);
          if (leader == null || log.getTerm(index) != leader.getTerm()) {
            // The other groups' appends reach the log first, so that one fsync covers them all.
            executeTask(this::applyCommittedEntries);
            return;
          }
          applyEntriesThrough(index - 1);
          applier.applyEntry(index, leader::completeCommand);
          caughtUp = true;
          leader.completeEntry();
          setServing(true);
        });
  }

  @Override
  public void onRoleChange() {
    runOrStop(this::updateRole);
  }

  @Override
  public void onFailure(Throwable error) {
    LOGGER.error(
        "Replica of group={} on node={} has stopped", group.groupId(), group.getNodeId(), error);
    if (stopReason != null) {
      return;
    }
    Leader<R> failedLeader = leader;
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause instanceof UncheckedIOException && applier.canReopenState()) {
      stop("storage failed and is being reopened: " + cause.getMessage());
      group.loop().schedule(REOPEN_DELAY, this::reopenStorage);
    } else if (applier.canRetryFailedCommand()) {
      stop("stopped until its failed command is retried: " + error);
      group.loop().schedule(COMMAND_RETRY_DELAY, this::reopenStorage);
    } else {
      stop("stopped until the node restarts: " + error);
    }
    if (failedLeader != null) {
      failedLeader.requestElection();
    }
  }

  private void reopenStorage() {
    if (installer.isRunning() || applier.isFlushing()) {
      group.loop().schedule(REOPEN_DELAY, this::reopenStorage);
      return;
    }
    if (recovery.findWaitReason().isPresent()) {
      recovery.cancel();
      recovery = createRecovery();
    }
    applier
        .reopenState()
        .whenCompleteAsync(
            (unused, error) -> {
              if (error == null) {
                resumeAfterReopen();
              } else {
                LOGGER.warn(
                    "Reopening group={} failed and is retried: {}",
                    group.groupId(),
                    error.toString());
                group.loop().schedule(REOPEN_DELAY, this::reopenStorage);
              }
            },
            group.loop());
  }

  /** A replica whose log was reset has forgotten acknowledgements, so the restart rule applies. */
  private void resumeAfterReopen() {
    if (log.getState().getDataLost()) {
      recovery = createRecovery();
    }
    caughtUp = false;
    publishReadiness();
    stopReason = null;
    runOrStop(this::replayLog);
  }

  private RestartRecovery createRecovery() {
    return new RestartRecovery(group, this::createReport, this::restartEngine);
  }

  /** Runs {@code task} unless the replica has stopped, and stops the replica if it throws. */
  void runOrStop(Runnable task) {
    try {
      if (stopReason == null) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      // MicroRaft would log the error and continue with the next entry.
      onFailure(e);
    }
  }

  private void applyCommittedEntries() {
    applyEntriesThrough(log.getCommitIndex());
  }

  /** Applies committed entries whose results no caller on this node awaits. */
  private void applyEntriesThrough(long index) {
    // Before the engine starts, replayLog applies them.
    while (engine != null && applier.getAppliedIndex() < index) {
      applier.applyEntry(applier.getAppliedIndex() + 1, result -> {});
    }
    log.evictEntries(leader == null ? index : Math.min(index, leader.getReplicatedIndex()));
  }

  private void serveRequests() {
    if (leader != null) {
      leader.serveRequests();
    }
  }

  /**
   * Accepts requests as the leader, and also early in an election. A refusal without a hint could
   * send the client back to a paused leader, to wait for another timeout.
   */
  private void updateAdmission() {
    String id = findLiveLeaderId();
    if (leader != null || (engine != null && id == null && leaderlessTickCount < MAX_HOLD_TICKS)) {
      requests.acceptRequests();
    } else {
      requests.refuseRequests(group.createNotLeaderException(id));
    }
  }

  private @Nullable String findLiveLeaderId() {
    String id = leaderId;
    return id == null || group.host().peerMonitor().isSuspected(id) ? null : id;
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
          engine = new Engine(group, this);
          engine.start();
        });
  }

  @Override
  public void stopEngine() {
    if (attachments != null) {
      attachments.collector().cancelCollection();
    }
    if (engine != null) {
      engine.stop();
      runOrStop(this::applyCommittedEntries);
      engine = null;
    }
    updateRole();
  }

  private void updateRole() {
    engineTerm = engine == null ? 0 : engine.getTerm();
    leaderId = engine == null ? null : engine.getLeaderId();
    Leader<R> previousLeader = leader;
    if (engine != null && engine.isLeader()) {
      if (previousLeader == null) {
        leader = new Leader<>(group, engine, requests);
      }
    } else if (previousLeader != null) {
      leader = null;
      PhasegateException refusal = group.createNotLeaderException(findLiveLeaderId());
      requests.refuseRequests(refusal);
      previousLeader.stop(refusal);
      setServing(false);
    }
    updateAdmission();
  }

  private void setServing(boolean value) {
    if (isLeader() != value) {
      LOGGER.info(
          "Replica of group={} on node={} has isLeader={} in term={}",
          group.groupId(),
          group.getNodeId(),
          value,
          log.getState().getTerm());
      servingTerm = value ? engineTerm : 0;
      publishReadiness();
      listener.onLeadershipChange(value);
    }
  }

  /** A vote or an acknowledgement promises that the term and the entries before it are durable. */
  private void sendWhenSynced(String peerId, PeerMessage.Builder builder) {
    if (builder.hasAppendResponse()) {
      builder.setAppendResponse(
          builder.getAppendResponse().toBuilder().setReady(unreadyReason == null));
    }
    PeerMessage message = builder.build();
    boolean yieldsElection =
        message.hasPreVoteRequest()
            && engineTickCount < PREFERRED_ELECTION_TICKS
            && group.isPeer(group.getPreferredLeaderId());
    if (!yieldsElection && recovery.allowsMessage(message)) {
      RpcChannel channel = group.getChannel(peerId);
      log.whenSynced().thenRun(() -> channel.send(RaftMethods.DELIVER_MESSAGE, message));
    }
  }

  private void handleAppendRequest(PeerMessage message) {
    AppendRequest request = message.getAppendRequest();
    if (AppendValidator.lowerBaseTerm(log, request)) {
      restartEngine(message.getTerm());
    }
    PeerMessage localized =
        attachments == null ? message : attachments.fetcher().localizeAttachments(message);
    if (localized == null) {
      return;
    }
    requireNonNull(engine).handleMessage(AppendValidator.validateRequest(log, localized));
    if (log.getCommitIndex() >= request.getCommitIndex()) {
      caughtUp = true;
    } else if (request.getSnapshotRequired() && log.getCommitIndex() < request.getBaseIndex()) {
      caughtUp = false;
      installer.installSnapshot(message.getSenderId());
    }
  }

  /** Returns the lowest index from which a live follower can still catch up from the log. */
  private long findFollowerIndex() {
    long result = Long.MAX_VALUE;
    for (String peerId : group.getPeerIds()) {
      if (leader != null && !group.host().peerMonitor().isSuspected(peerId)) {
        long index =
            Math.max(leader.getFeed(peerId).getMatchIndex(), exporter.getExportedIndex(peerId));
        result = index >= log.getBaseIndex() ? Math.min(result, index) : result;
      }
    }
    return result;
  }

  private void publishReadiness() {
    Optional<String> writeFailure =
        attachments == null ? Optional.empty() : attachments.fetcher().findWriteFailure();
    if (writeFailure.isPresent()) {
      unreadyReason = writeFailure.get();
    } else if (applier.getAppliedIndex() < log.getCommitIndex()) {
      unreadyReason = "replaying the log";
    } else if (installer.isRunning()) {
      unreadyReason = "copying a snapshot from the leader";
    } else if (recovery.findWaitReason().isPresent()) {
      unreadyReason = recovery.findWaitReason().get();
    } else if (leaderId == null) {
      unreadyReason = "no leader is known";
    } else {
      unreadyReason = caughtUp ? null : "catching up with leader=" + leaderId;
    }
  }
}
