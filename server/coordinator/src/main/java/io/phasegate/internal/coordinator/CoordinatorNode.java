package io.phasegate.internal.coordinator;

import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.config.ClusterDescriptions;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.coordinator.hook.OrchestratorHook;
import io.phasegate.internal.coordinator.liveness.ConfiguredNodes;
import io.phasegate.internal.coordinator.log.CoordinatorSnapshot;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.coordinator.state.FleetStepProgress;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.membership.ClusterDiscovery;
import io.phasegate.internal.membership.ExternalServer;
import io.phasegate.internal.membership.NodeMember;
import io.phasegate.internal.protocol.ClusterDescription;
import io.phasegate.internal.protocol.GetPlacementRequest;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.spi.CachePrimaries;
import io.phasegate.protocol.PrimaryGrant;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** A running coordinator replica. */
public final class CoordinatorNode implements NodeService {
  private final Stores stores;
  private final WorkerPool hookPool;
  private final OrchestratorHook hook;
  private final RaftHost host;
  private final Replica replica;
  private final NodeMember member;
  private final boolean hasCachePrimaries;

  private CoordinatorNode(
      NodeContext context,
      Stores stores,
      Disk disk,
      RaftOptions raftOptions,
      Function<Executor, OrchestratorHook> hookFactory,
      Consumer<LeaderTerm> termListener) {
    this.stores = stores;
    Optional<CachePrimaries> primaries =
        stores.getAll().get(StoreKind.CACHE) instanceof CacheStore cache
            ? cache.findPrimaries()
            : Optional.empty();
    hasCachePrimaries = primaries.isPresent();
    // A process's first connection loads the adapter's classes, which would delay a leader's loop
    // and its first check of a primary.
    primaries.ifPresent(groups -> groups.discoverTopology(0, PrimaryGrant.getDefaultInstance()));
    hookPool =
        context
            .environment()
            .createWorkerPool("orchestrator-hook", OrchestratorHook.MAX_CONCURRENT_CALLS);
    hook = hookFactory.apply(hookPool);
    host = RaftHost.open(context, disk, raftOptions);
    replica =
        new Replica(
            context,
            host,
            disk,
            stores,
            term -> {
              termListener.accept(term);
              return new Leader(context, term, stores, hook);
            });
    new CoordinatorEndpoint(
            replica,
            new ConfiguredNodes(context.cluster(), context.transport().getPlacement()),
            ExternalServer.listServers(context.cluster(), stores),
            stores)
        .registerMethods(context.handlers());
    context
        .handlers()
        .register(
            ClusterDiscovery.DESCRIBE_CLUSTER,
            (peer, request) ->
                replica.queryLeader(
                    leader -> describeCluster(context, leader.getTerm().getState().getSteps())));
    Function<GetPlacementRequest, PlacementMap> responder =
        PlacementMethods.createResponder(context);
    context
        .handlers()
        .register(
            PlacementMethods.GET,
            (peer, request) ->
                request.getNeedsLeader()
                    ? replica.queryLeader(leader -> responder.apply(request))
                    : CompletableFuture.completedFuture(responder.apply(request)));
    member = NodeMember.start(context);
    host.start();
    member.setReadiness(this::findUnreadyReason);
  }

  private static ClusterDescription describeCluster(NodeContext context, FleetStepProgress steps) {
    return ClusterDescriptions.describeCluster(
            context.cluster(), steps.getCommittedState().getCluster())
        .toBuilder()
        .setLayoutProvisional(steps.isLayoutProvisional())
        .build();
  }

  /** Returns the directory of the replica's state machine. */
  public static Path getStateDirectory(Path dataDirectory) {
    return dataDirectory.resolve("coordinator");
  }

  /** Starts a replica on the system's disk. Closing it closes {@code stores}. */
  public static NodeService start(NodeContext context, Stores stores) {
    return start(context, stores, new SystemDisk(), RaftOptions.DEFAULT, term -> {});
  }

  /** Starts a replica that calls {@code termListener} each time it becomes the leader. */
  public static NodeService start(
      NodeContext context,
      Stores stores,
      Disk disk,
      RaftOptions raftOptions,
      Consumer<LeaderTerm> termListener) {
    return new CoordinatorNode(
        context,
        stores,
        disk,
        raftOptions,
        executor ->
            OrchestratorHook.create(
                context.cluster().coordinator(), context.environment(), executor),
        termListener);
  }

  /** Starts a replica with its own implementation of the orchestrator hook. */
  public static NodeService start(
      NodeContext context, Stores stores, Disk disk, OrchestratorHook hook) {
    return new CoordinatorNode(
        context, stores, disk, RaftOptions.DEFAULT, executor -> hook, term -> {});
  }

  /** Returns the applied state of this replica, also of a follower. */
  public CompletableFuture<CoordinatorSnapshot> getAppliedState() {
    return replica.queryAppliedState(CoordinatorState::toSnapshot);
  }

  @Override
  public Optional<String> findUnreadyReason() {
    return host.findUnreadyReason()
        .or(replica::findRecoveryWaitReason)
        .or(this::findUnmonitoredPrimaries);
  }

  /**
   * Row writes survive the crash of a cache group's primary only once a leader's term has begun.
   */
  private Optional<String> findUnmonitoredPrimaries() {
    return hasCachePrimaries && replica.isTermPending()
        ? Optional.of("the leader does not yet monitor the primaries of the cache")
        : Optional.empty();
  }

  @Override
  public void close() {
    member.close();
    host.close();
    hook.close();
    hookPool.close();
    stores.close();
  }
}
