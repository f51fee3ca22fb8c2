package io.phasegate.internal.consensus;

import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.model.message.RaftMessage;
import io.phasegate.internal.consensus.protocol.Entry;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a MicroRaft node, which decides elections, commits and read rounds. Confined to the
 * group's loop.
 *
 * <p>MicroRaft's periods are whole seconds, so its timers run faster than real time. Its clock
 * advances only with {@link #advanceClock}, so a local stall does not count as a peer's silence.
 */
final class Engine {
  /** Detects a stalled group on a live node. {@link PeerMonitor} detects a failed node sooner. */
  static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);

  private static final int TIMER_SPEEDUP = 10;
  private static final int LEADER_TIMER_SLOWDOWN = 3;
  private static final int MAX_ELECTION_SLOWDOWN = 8;
  private static final int ELECTION_TIMEOUT_MILLIS = 200;
  private static final int MIN_SNAPSHOT_INTERVAL = 1024;
  private static final int MAX_UNCOMMITTED_ENTRIES = 4 * FollowerReplicator.MAX_REQUEST_ENTRIES;

  /** Receives the engine's decisions. No method may throw. */
  interface Listener {
    void sendMessage(String peerId, RaftMessage message);

    void onCommit(long index);

    void onRoleChange();

    void onFailure(Throwable error);
  }

  private final GroupContext group;
  private final Listener listener;
  private final EngineExecutor executor;
  private final Random random;
  private final RaftNode node;
  private Instant clockTime = Instant.EPOCH.plus(LEADER_TIMEOUT);
  private int lastTermWithLeader;

  Engine(GroupContext group, Listener listener) {
    this.group = group;
    this.listener = listener;
    this.random = new Random(group.host().environment().nextRandomLong());
    this.executor = new EngineExecutor(group, this::scaleDelay);
    this.lastTermWithLeader = group.log().getState().getTerm();
    Callbacks callbacks = new Callbacks();
    InstantSource clock = () -> clockTime;
    this.node =
        RaftNode.newBuilder()
            .setGroupId(group.groupId())
            .setRestoredState(EngineModel.createRestoredState(group))
            .setConfig(createConfig(group.log().getCommitIndex()))
            .setExecutor(executor)
            .setStore(new EngineStore(group.log()))
            .setTransport(callbacks)
            .setStateMachine(callbacks)
            .setRaftNodeReportListener(report -> listener.onRoleChange())
            .setRandom(random)
            .setClock(clock.withZone(ZoneOffset.UTC))
            .build();
  }

  void start() {
    node.start()
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                listener.onFailure(error);
              }
            });
  }

  /** Stops all activity. Unfinished futures of this engine never complete. */
  void stop() {
    executor.stop();
  }

  int getTerm() {
    return node.getTerm().getTerm();
  }

  @Nullable String getLeaderId() {
    RaftEndpoint leader = node.getTerm().getLeaderEndpoint();
    return leader == null ? null : getHolderId(leader);
  }

  boolean isLeader() {
    return group.getNodeId().equals(getLeaderId());
  }

  void advanceClock(Duration elapsed) {
    clockTime = clockTime.plus(elapsed);
  }

  void handleMessage(PeerMessage message) {
    node.handle(
        EngineModel.decodeMessage(
            message, group.getMembers().getSlot(message.getSenderId()), getTerm()));
  }

  /** Appends an entry, which is committed unless this leader's term ends. */
  void appendEntry(Entry contents) {
    reportRefusal(node.replicate(new EngineModel.Operation(contents)));
  }

  /** Runs {@code task} if a quorum confirms, after this call, that this replica is the leader. */
  void confirmLeadership(Runnable task) {
    reportRefusal(node.query(task, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()));
  }

  CompletableFuture<?> transferLeadership(String peerId) {
    return node.transferLeadership(new EngineModel.Endpoint(group.getMembers().getSlot(peerId)));
  }

  /** Runs {@code task} once the log is durable and MicroRaft has taken note of that. */
  void runWhenSynced(Runnable task) {
    executor.submit(task);
  }

  private String getHolderId(RaftEndpoint endpoint) {
    return group.getMembers().getHolderId((Integer) endpoint.getId());
  }

  /** A leader has one entry and one read in flight, so MicroRaft has no reason to refuse either. */
  private void reportRefusal(CompletableFuture<?> request) {
    request.whenComplete(
        (unused, error) -> {
          if (error != null && isLeader()) {
            listener.onFailure(error);
          }
        });
  }

  /** Slows the timers after each failed election, so that a slow disk or network can finish one. */
  private Duration scaleDelay(Duration delay) {
    if (getLeaderId() != null) {
      lastTermWithLeader = getTerm();
    }
    int slowdown =
        isLeader()
            ? LEADER_TIMER_SLOWDOWN
            : Math.max(1, Math.min(getTerm() - lastTermWithLeader, MAX_ELECTION_SLOWDOWN));
    double factor = random.nextDouble(0.7, 1.3) * slowdown / TIMER_SPEEDUP;
    return Duration.ofNanos((long) (factor * (double) delay.toNanos()));
  }

  private static RaftConfig createConfig(long restoredIndex) {
    // At each multiple of the interval, MicroRaft keeps a tenth of an interval of older entries,
    // even those that it was not restored with. Choose an interval for which they all exist.
    int snapshotInterval = MIN_SNAPSHOT_INTERVAL;
    while (restoredIndex % snapshotInterval > snapshotInterval * 4L / 5) {
      snapshotInterval++;
    }
    return RaftConfig.newBuilder()
        .setLeaderElectionTimeoutMillis((long) ELECTION_TIMEOUT_MILLIS * TIMER_SPEEDUP)
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(LEADER_TIMEOUT.toSeconds())
        .setAppendEntriesRequestBatchSize(FollowerReplicator.MAX_REQUEST_ENTRIES)
        .setMaxPendingLogEntryCount(MAX_UNCOMMITTED_ENTRIES)
        .setCommitCountToTakeSnapshot(snapshotInterval)
        .setTransferSnapshotsFromFollowersEnabled(false)
        .setRaftNodeReportPublishPeriodSecs(3600)
        .build();
  }

  private final class Callbacks
      implements io.microraft.transport.Transport, io.microraft.statemachine.StateMachine {
    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      listener.sendMessage(getHolderId(target), message);
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return !group.host().peerMonitor().isSuspected(getHolderId(endpoint));
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
      if (operation instanceof Runnable readTask) {
        readTask.run();
      } else {
        listener.onCommit(commitIndex);
      }
      return operation;
    }

    /** MicroRaft's snapshots only shorten its on-heap log; {@link StateApplier} saves the state. */
    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {}

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {}

    @Override
    public Object getNewTermOperation() {
      return new EngineModel.Operation(Entry.getDefaultInstance());
    }
  }
}
