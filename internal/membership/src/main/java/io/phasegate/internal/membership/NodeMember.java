package io.phasegate.internal.membership;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.membership.backfill.LatencyRecorder;
import io.phasegate.internal.membership.backfill.RunQueueRecorder;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Transport;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The membership of a coordinator, table, queue or cache node. Thread-safe. */
public final class NodeMember implements AutoCloseable {
  private static final String BUILD =
      Objects.requireNonNullElse(
          NodeMember.class.getPackage().getImplementationVersion(), "development");

  private final SessionActivity activity = new SessionActivity();
  private final LatencyRecorder latencies = new LatencyRecorder();
  private final RunQueueRecorder runQueue;
  private final NodeContext context;
  private final ChannelPool peerChannels;
  private final LinkKeepalive keepalive;
  private final MemberSession session;
  private volatile Supplier<Optional<String>> unreadyReason = () -> Optional.of("starting");

  private volatile LongSupplier replacedGeneration = () -> 0;

  private NodeMember(
      NodeContext context,
      String kindName,
      Function<PlacementEntries, List<NodeConfig>> replicaLister,
      Consumer<ReplicaStart> fenceListener) {
    this.context = context;
    runQueue = new RunQueueRecorder(context.environment());
    NodeConfig node = context.node();
    Transport transport = context.transport().getControlTransport();
    ChannelPool channels = new ChannelPool(transport);
    peerChannels = channels;
    Supplier<List<NodeConfig>> peers =
        context
            .transport()
            .getPlacement()
            .deriveValue(
                entries ->
                    replicaLister.apply(entries).stream()
                        .filter(peer -> !peer.id().equals(node.id()))
                        .toList());
    keepalive =
        LinkKeepalive.start(
            context.environment(),
            () -> peers.get().stream().map(peer -> channels.getChannel(peer.address())).toList());
    session =
        new MemberSession(
            context.environment(),
            transport,
            context.cluster().coordinator(),
            SessionSecrets.createRegistration(
                    context.environment(),
                    MemberIdentity.newBuilder()
                        .setService("phasegate-" + kindName)
                        .setBuild(BUILD)
                        .setHost(node.address().host())
                        .setInstance(node.id()))
                .setKind(MemberKind.NODE)
                .build(),
            new PeerChecker(
                new DirectLinks(
                    transport, peers, address -> Optional.of(channels.getChannel(address)))),
            new NodeListener(fenceListener));
    context.handlers().registerOneWay(SessionMethods.CHECK_PEER, (peer, request) -> {});
    context
        .handlers()
        .registerOneWay(
            SessionMethods.ANNOUNCE, (peer, identity) -> activity.recordAnnouncement(identity));
    session.start();
  }

  /**
   * Serves peer checks and keeps the node registered. Returns at once, also while the coordinator
   * is down. An I/O thread must not call it.
   */
  public static NodeMember start(NodeContext context) {
    return start(context, fence -> {});
  }

  /**
   * Like {@link #start(NodeContext)}, and passes the coordinator's fences to {@code fenceListener}
   * in ascending order. The first is at least as high as every fence raised before this call.
   */
  public static NodeMember start(NodeContext context, Consumer<ReplicaStart> fenceListener) {
    String nodeId = context.node().id();
    for (Map.Entry<StoreKind, StoreConfig> store : context.cluster().stores().entrySet()) {
      if (store.getValue().findNode(nodeId).isPresent()) {
        return new NodeMember(
            context,
            store.getKey().name().toLowerCase(Locale.ROOT),
            entries -> listReplicasSharingShard(entries, store.getKey(), store.getValue(), nodeId),
            fenceListener);
      }
    }
    return new NodeMember(
        context, "coordinator", entries -> context.cluster().coordinator().nodes(), fenceListener);
  }

  private static List<NodeConfig> listReplicasSharingShard(
      PlacementEntries entries, StoreKind kind, StoreConfig store, String nodeId) {
    return IntStream.range(0, store.shardCount())
        .mapToObj(shard -> Placement.listNodeIds(entries.getShard(kind, store, shard)))
        .filter(nodeIds -> nodeIds.contains(nodeId))
        .flatMap(List::stream)
        .distinct()
        .map(peerId -> entries.getNode(store, peerId))
        .toList();
  }

  /** Reports the result of {@code unreadyReason} in every later heartbeat. */
  public void setReadiness(Supplier<Optional<String>> unreadyReason) {
    this.unreadyReason = unreadyReason;
  }

  /** Reports the result of {@code replacedGeneration} in every later heartbeat. */
  public void setReplacedGeneration(LongSupplier replacedGeneration) {
    this.replacedGeneration = replacedGeneration;
  }

  /**
   * Reports the latency of those {@code methods} that are registered, for the backfill's budget.
   */
  public void reportLatency(RpcMethod<?, ?>... methods) {
    for (RpcMethod<?, ?> method : methods) {
      context.handlers().observeRequests(method, () -> startMeasurement(method.name()));
    }
  }

  private Runnable startMeasurement(String methodName) {
    long startNanos = context.environment().getMonotonicNanos();
    return () ->
        latencies.recordLatency(methodName, startNanos, context.environment().getMonotonicNanos());
  }

  /** Returns where the node records the requests of application sessions. */
  public SessionActivity getSessionActivity() {
    return activity;
  }

  /** Deregisters the node. The future completes within a few seconds and never fails. */
  public CompletableFuture<Void> closeAsync() {
    keepalive.close();
    return session.closeAsync().thenRun(peerChannels::close);
  }

  /** Starts {@link #closeAsync} and returns at once. */
  @Override
  public void close() {
    closeAsync();
  }

  private final class NodeListener implements MemberListener {
    private final Consumer<ReplicaStart> fenceListener;
    private FleetState highestFence = FleetState.getDefaultInstance();
    private boolean registrationAnswered;
    private long startNumber;

    NodeListener(Consumer<ReplicaStart> fenceListener) {
      this.fenceListener = fenceListener;
    }

    @Override
    public void handleDirective(Directive directive) {
      if (directive.getFence().getEpoch() > highestFence.getEpoch()) {
        highestFence = directive.getFence();
        // A push that precedes the registration's response can come from a deposed leader.
        if (registrationAnswered) {
          fenceListener.accept(new ReplicaStart(highestFence, startNumber));
        }
      }
    }

    @Override
    public void handleResponse(Directive response) {
      latencies.updateSchedule(response, context.environment().getMonotonicNanos());
      runQueue.updateSchedule(response);
      if (response.hasWatchList()) {
        activity.watchSessions(response.getWatchList());
      }
      if (!registrationAnswered) {
        registrationAnswered = true;
        startNumber = response.getStartNumber();
        fenceListener.accept(new ReplicaStart(highestFence, startNumber));
      }
    }

    @Override
    public void handleRefusal(Failure refusal) {
      context.terminateIfOutdated(refusal);
    }

    @Override
    public void addHeardProcesses(Heartbeat.Builder heartbeat) {
      activity.drainHeardProcesses(heartbeat);
    }

    @Override
    public void addStatistics(Heartbeat.Builder heartbeat) {
      activity.drainTo(heartbeat);
      latencies.drainTo(heartbeat);
      runQueue.drainTo(heartbeat);
      heartbeat.setUnreadyReason(unreadyReason.get().orElse(""));
      heartbeat.setReplacedGeneration(replacedGeneration.getAsLong());
    }
  }
}
