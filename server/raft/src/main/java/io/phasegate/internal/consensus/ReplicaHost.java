package io.phasegate.internal.consensus;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.consensus.log.SharedLog;
import io.phasegate.internal.consensus.protocol.NodePing;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;

/** Owns the threads, connections and log of a node's replicas, and drives their timers. */
final class ReplicaHost implements RaftHost {
  static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final int MIN_THREAD_COUNT = 2;

  /** The groups that this node leads also serve reads, so they get more than one loop. */
  private static final int LOCAL_LEADER_LOOP_COUNT = 2;

  private static final int MAX_BACKGROUND_THREAD_COUNT = 4;

  private static final int MAX_CONCURRENT_DOWNLOADS = 2;
  private static final long MAX_PENDING_BYTES = 96 << 20;

  /** Groups that have the same preferred leader and share a loop. */
  private record Lane(String leaderId, long index) {}

  private final ChannelPool channels;
  private final HostResources host;
  private final int loopCount;
  private final List<EventLoop> loops = new ArrayList<>();
  private final Map<Integer, Replica<?>> replicas = new ConcurrentSkipListMap<>();
  private final Map<Lane, EventLoop> loopsByLane = new HashMap<>();
  private final LogCompactor compactor;
  private volatile boolean closed;

  ReplicaHost(NodeContext context, Disk disk, RaftOptions options) {
    Environment environment = context.environment();
    String nodeId = context.node().id();
    Path logDirectory = HostResources.getLogDirectory(context.getDataDirectory());
    Transport transport = context.transport();
    channels = new ChannelPool(transport);
    loopCount = Math.max(MIN_THREAD_COUNT, environment.getProcessorCount());
    LeadershipBalancer balancer = new LeadershipBalancer();
    SharedLog sharedLog = new SharedLog(environment, disk, logDirectory, options.segmentBytes());
    PeerMonitor peerMonitor =
        new PeerMonitor(transport, environment, balancer, this::checkLeaders, this::stopReplicas);
    host =
        new HostResources(
            environment,
            nodeId,
            disk,
            context.getDataDirectory(),
            options,
            sharedLog,
            new Incarnations(
                context.node().address(),
                environment.getWallClockMillis(),
                environment.getMonotonicNanos()),
            peerMonitor,
            new DelayMonitor(environment, sharedLog, peerMonitor, createDetector(context)),
            balancer,
            environment.createWorkerPool(
                "raft-background", Math.min(loopCount, MAX_BACKGROUND_THREAD_COUNT)),
            environment.createWorkerPool(
                "raft-attachment", Math.min(loopCount, MAX_BACKGROUND_THREAD_COUNT)),
            new ChannelPool(transport),
            new Semaphore(MAX_CONCURRENT_DOWNLOADS),
            new PendingBytes("node=" + nodeId, MAX_PENDING_BYTES, null),
            new CommandOverlap(),
            new RestoreMarker(disk, context.getDataDirectory()),
            ConcurrentHashMap.newKeySet(),
            EntryPacer.computeOffsetNanos(context.cluster(), context.node()));
    compactor = new LogCompactor(host, replicas.values());
    disk.deleteRecursively(host.getTransferDirectory());
    disk.createDirectories(host.getTransferDirectory());
    new RaftService(host, replicas).registerHandlers(context);
  }

  @Override
  public <R> RaftGroup<R> addGroup(
      int groupId,
      List<NodeConfig> nodes,
      StateMachine<R> stateMachine,
      LeadershipListener listener) {
    Map<String, Address> addresses = new LinkedHashMap<>();
    nodes.forEach(node -> addresses.put(node.id(), node.address()));
    if (addresses.size() != nodes.size()
        || !addresses.containsKey(host.nodeId())
        || replicas.containsKey(groupId)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "groupId=%d must be new, and replicas=%s must be distinct and include node=%s"
              .formatted(groupId, nodes, host.nodeId()));
    }
    EventLoop loop = assignLoop(nodes.get(0).id());
    GroupContext group =
        new GroupContext(
            host, groupId, addresses, loop, channels, host.sharedLog().openGroup(groupId, loop));
    group.getPeerIds().forEach(id -> host.peerMonitor().addPeer(id, group.getAddress(id)));
    host.restoreMarker().addGroup(groupId);
    Replica<R> replica = new Replica<>(group, stateMachine, listener);
    replicas.put(groupId, replica);
    return replica;
  }

  @Override
  public void start() {
    for (Replica<?> replica : replicas.values()) {
      replica.executeTask(replica::replayLog);
      scheduleReplicaTick(replica);
    }
    runHostTick();
    sampleLoad();
    host.delayMonitor().scheduleSample();
  }

  @Override
  public Optional<String> findUnreadyReason() {
    return replicas.values().stream()
        .flatMap(replica -> replica.findUnreadyReason().stream())
        .findFirst()
        .or(host.delayMonitor()::findUnreadyReason);
  }

  @Override
  public boolean isRestoredWithoutTrust() {
    return host.restoreMarker().isRestoredWithoutTrust();
  }

  @Override
  public void close() {
    closed = true;
    host.delayMonitor().close();
    host.peerMonitor().close();
    loops.forEach(EventLoop::close);
    host.backgroundPool().close();
    host.attachmentPool().close();
    compactor.close();
    host.sharedLog().close();
    channels.close();
    host.snapshotChannels().close();
    replicas.values().forEach(Replica::close);
  }

  private static SlownessDetector createDetector(NodeContext context) {
    return new SlownessDetector(
        context.cluster().coordinator().nodes().contains(context.node())
            ? SlownessDetector.COORDINATOR_WINDOW_COUNT
            : SlownessDetector.STORE_WINDOW_COUNT);
  }

  /** One leader's groups append together, so on one loop their messages share a wakeup. */
  private EventLoop assignLoop(String leaderId) {
    long groupCount =
        replicas.values().stream()
            .filter(replica -> replica.getContext().getPreferredLeaderId().equals(leaderId))
            .count();
    Lane lane =
        new Lane(
            leaderId, leaderId.equals(host.nodeId()) ? groupCount % LOCAL_LEADER_LOOP_COUNT : 0);
    if (loops.size() < loopCount && !loopsByLane.containsKey(lane)) {
      loops.add(host.environment().createEventLoop("raft-" + loops.size()));
    }
    return loopsByLane.computeIfAbsent(lane, unused -> loops.get(loopsByLane.size() % loopCount));
  }

  /** Each tick schedules the next one, so ticks do not accumulate while a loop is stalled. */
  private static void scheduleReplicaTick(Replica<?> replica) {
    replica
        .getLoop()
        .schedule(
            TICK_INTERVAL,
            () -> {
              replica.runOrStop(replica::handleTick);
              scheduleReplicaTick(replica);
            });
  }

  private void runHostTick() {
    if (closed) {
      return;
    }
    host.environment().schedule(TICK_INTERVAL, this::runHostTick);
    // A node that cannot write its log stays silent, so that its peers elect other leaders.
    if (host.sharedLog().findFailure().isEmpty()) {
      host.peerMonitor()
          .sendPings(
              NodePing.newBuilder()
                  .setSenderId(host.nodeId())
                  .setIncarnation(host.incarnations().getLocal())
                  .setLoad(host.balancer().getLoad())
                  .setDelays(host.delayMonitor().getDelays())
                  .setSlow(host.delayMonitor().isSlow())
                  .build());
    }
    compactor.compactLog();
  }

  private void sampleLoad() {
    if (!closed) {
      host.environment().schedule(LeadershipBalancer.SAMPLING_INTERVAL, this::sampleLoad);
      host.balancer().recordSample(host.environment().sampleCpuUtilization());
    }
  }

  private void stopReplicas(String cause) {
    host.incarnations().markLocalSuperseded();
    String reason = "stopped until the node restarts: " + cause;
    replicas.values().forEach(replica -> replica.executeTask(() -> replica.stop(reason)));
  }

  private void checkLeaders() {
    replicas.values().forEach(replica -> replica.executeTask(replica::checkLeader));
  }
}
