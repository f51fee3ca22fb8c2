package io.phasegate.internal.coordinator.placement;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.coordinator.log.PlacementChange;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.GetPlacementRequest;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.NodeReport;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.PlacementStatus;
import io.phasegate.internal.protocol.ReplicaStatus;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.internal.protocol.SyncPlacementRequest;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Observes the nodes of one store, and proposes its next entries. Confined to the coordinator's
 * loop.
 */
final class StoreMover {
  /** A change of free space causes no new plan by itself. */
  private static final Duration MAX_PLAN_AGE = Duration.ofSeconds(5);

  private static final Duration MAX_EMPTY_PLAN_AGE = Duration.ofMinutes(1);

  private record MoveId(int shard, long assignmentId) {}

  private final LeaderTerm term;
  private final ChannelPool channels;
  private final StoreKind kind;
  private final ClusterConfig cluster;
  private final StoreConfig config;
  private final Duration repairDelay;
  private final Runnable changeListener;
  private final Map<String, NodePoller> pollers = new LinkedHashMap<>();
  private final Map<MoveId, StageTimer> stageTimers = new HashMap<>();
  private final Set<String> repairedNodeIds = new HashSet<>();
  private @Nullable PlacementEntries entries;
  private PlacementEntries storeEntries = PlacementEntries.EMPTY;
  private long pausedNanos;
  private List<ShardPlacement> shards = List.of();
  private List<ShardPlacement> movingShards = List.of();
  private PlacementPlanner.Plan plan = PlacementPlanner.Plan.EMPTY;
  private List<String> lostNodeIds = List.of();
  private boolean isPlanCurrent;
  private long planNanos;

  StoreMover(
      LeaderTerm term,
      ChannelPool channels,
      StoreKind kind,
      ClusterConfig cluster,
      Runnable changeListener) {
    this.term = term;
    this.channels = channels;
    this.kind = kind;
    this.cluster = cluster;
    this.config = cluster.getStore(kind);
    this.repairDelay = cluster.coordinator().repairDelay();
    this.changeListener = changeListener;
    pausedNanos = term.getNowNanos();
  }

  boolean hasMoves() {
    return !movingShards.isEmpty();
  }

  /**
   * Asks the added nodes of the cluster file that the log does not know. After a recovery they may
   * hold the shards, while the initial nodes answer from empty or old disks.
   */
  void queryAddedNodesRepeatedly() {
    term.schedule(NodePoller.INTERVAL, this::queryAddedNodesRepeatedly);
    GetPlacementRequest request = GetPlacementRequest.newBuilder().setStore(kind).build();
    for (NodeConfig node : config.addedNodes()) {
      if (getEntries().findNode(node.id()).isEmpty()) {
        channels
            .getChannel(node.address())
            .call(PlacementMethods.GET, request, NodePoller.CALL_TIMEOUT)
            .thenAccept(this::learnEntries);
      }
    }
  }

  private void learnEntries(PlacementMap map) {
    KnownPlacement known = channels.getPlacement();
    known.merge(known.getPlacement(cluster).selectPermittedEntries(kind, map));
  }

  void pollMovingNodes() {
    followEntries();
    movingShards.stream()
        .flatMap(shard -> Placement.listNodeIds(shard).stream())
        .map(pollers::get)
        .filter(Objects::nonNull)
        .forEach(NodePoller::pollNode);
  }

  /** Adds the next stages of the moves, new moves and finished drains to {@code change}. */
  void proposeEntries(PlacementChange.Builder change) {
    StoreView view = observeStore();
    for (ShardPlacement shard : movingShards) {
      boolean hasTimedOut =
          stageTimers
              .computeIfAbsent(getMoveId(shard), unused -> new StageTimer())
              .hasTimedOut(shard.getMove().getStage(), term.getNowNanos());
      MoveRules.advanceMove(view, shard, hasTimedOut)
          .ifPresent(next -> change.getReplacementsBuilder().addShards(next));
    }
    if (updatePlan(view)) {
      for (ShardPlacement shard : plan.startedMoves()) {
        change.getReplacementsBuilder().addShards(shard);
        String sourceId = shard.getMove().getSourceNodeId();
        if (view.isLost(sourceId) && repairedNodeIds.add(sourceId)) {
          change.addAuditDescriptions("began to rebuild the replicas of silent nodeId=" + sourceId);
        }
      }
    }
    for (NodePlacement entry : storeEntries.getNodes()) {
      NodePlacement current = Placement.of(cluster, storeEntries).applyFileAddress(entry);
      if (!current.equals(entry)
          && view.findNode(entry.getId()).filter(ObservedNode::isResponsive).isPresent()) {
        change.getReplacementsBuilder().addNodes(current);
      }
    }
    for (ObservedNode node : listVacatedNodes(view)) {
      if (canRemove(node)) {
        change
            .getReplacementsBuilder()
            .addNodes(
                getEntries().findNode(node.getId()).orElseThrow().toBuilder()
                    .setState(NodePlacement.State.REMOVED));
      }
    }
  }

  /** Returns whether the plan is new. */
  private boolean updatePlan(StoreView view) {
    List<String> nowLostIds =
        view.nodes().values().stream()
            .filter(ObservedNode::isLost)
            .map(ObservedNode::getId)
            .toList();
    Duration maxAge = plan.equals(PlacementPlanner.Plan.EMPTY) ? MAX_EMPTY_PLAN_AGE : MAX_PLAN_AGE;
    if (isPlanCurrent
        && nowLostIds.equals(lostNodeIds)
        && term.getNowNanos() - planNanos < maxAge.toNanos()) {
      return false;
    }
    lostNodeIds = nowLostIds;
    repairedNodeIds.retainAll(lostNodeIds);
    isPlanCurrent = true;
    planNanos = term.getNowNanos();
    // The first placement is balanced, and a store of one replica cannot move it.
    plan =
        (storeEntries.getRevision() == 0 && lostNodeIds.isEmpty()) || config.replicaCount() == 1
            ? PlacementPlanner.Plan.EMPTY
            : PlacementPlanner.planMoves(view);
    return true;
  }

  private List<ObservedNode> listVacatedNodes(StoreView view) {
    return view.nodes().values().stream()
        .filter(node -> node.state() == NodePlacement.State.DRAINING)
        .filter(
            node ->
                shards.stream()
                    .noneMatch(shard -> Placement.listNodeIds(shard).contains(node.getId())))
        .toList();
  }

  /** A silent node may be partitioned, so it stays a member until it answers or is evicted. */
  private boolean canRemove(ObservedNode node) {
    return node.isResponsive()
        ? node.report().getReplicasCount() == 0
        : term.getState().getMembers().findExcludedNodeIds().contains(node.getId());
  }

  PlacementStatus getStatus(boolean includesNodes) {
    StoreView view = observeStore();
    boolean isPlanned = updatePlan(view);
    // Only proposeEntries starts the moves of a plan.
    isPlanCurrent &= !isPlanned || plan.startedMoves().isEmpty();
    PlacementStatus.Builder status =
        PlacementReports.describeStore(view, includesNodes)
            .setStore(kind)
            .setRemainingMoveCount(
                movingShards.size() + plan.startedMoves().size() + plan.deferredMoveCount())
            .addAllWaitReasons(plan.waitReasons());
    view.nodes().values().stream()
        .filter(
            node -> !node.hasReported() && node.silence().compareTo(NodePoller.CALL_TIMEOUT) < 0)
        .filter(node -> storeEntries.getRevision() > 0)
        .findFirst()
        .ifPresent(
            node -> status.addWaitReasons("nodeId=" + node.getId() + " has not yet reported"));
    movingShards.stream()
        .flatMap(shard -> view.listAwaitedNodeIds(shard).stream())
        .distinct()
        .forEach(
            nodeId ->
                status.addWaitReasons(
                    "nodeId=%1$s may know a stage of a move that the coordinator's recovery has lost; restore it, or stop it and run `phasegate evict --instance %1$s`"
                        .formatted(nodeId)));
    listVacatedNodes(view).stream()
        .filter(node -> !canRemove(node))
        .forEach(
            node ->
                status.addWaitReasons(
                    "nodeId=%1$s holds no slot, but has not confirmed that its files are deleted; restore it, or stop it and run `phasegate evict --instance %1$s`"
                        .formatted(node.getId())));
    return status.build();
  }

  private StoreView observeStore() {
    followEntries();
    Map<String, ObservedNode> nodes = observeNodes(repairDelay);
    long nowNanos = term.getNowNanos();
    if (PlacementRules.findPauseReason(nodes.values(), /* spareCount= */ 0).isPresent()) {
      pausedNanos = nowNanos;
    } else if (nowNanos - pausedNanos
        < Math.min(repairDelay.toNanos(), MoveRules.MAX_SILENCE.toNanos())) {
      // After a long outage of many nodes, the last ones to return are not lost.
      nodes = observeNodes(Duration.ofSeconds(Long.MAX_VALUE));
    }
    return createView(nodes);
  }

  private StoreView createView(Map<String, ObservedNode> nodes) {
    return new StoreView(shards, nodes, term.getState().getPlacement().getRecoveryVersion());
  }

  private Map<String, ObservedNode> observeNodes(Duration maxSilence) {
    Map<String, ObservedNode> nodes = new LinkedHashMap<>();
    pollers.forEach((nodeId, poller) -> nodes.put(nodeId, poller.observeNode(maxSilence)));
    return nodes;
  }

  private void followEntries() {
    PlacementEntries current = getEntries();
    if (current.equals(entries)) {
      return;
    }
    entries = current;
    storeEntries = current.selectStore(kind);
    isPlanCurrent = false;
    shards =
        IntStream.range(0, config.shardCount())
            .mapToObj(shard -> current.getShard(kind, config, shard))
            .toList();
    movingShards = shards.stream().filter(ShardPlacement::hasMove).toList();
    stageTimers.keySet().retainAll(movingShards.stream().map(StoreMover::getMoveId).toList());
    Set<String> formerIds = new HashSet<>(pollers.keySet());
    for (NodeConfig node : current.listNodes(kind, config)) {
      formerIds.remove(node.id());
      pollers.computeIfAbsent(node.id(), unused -> startPoller(node)).setNode(node);
    }
    formerIds.forEach(nodeId -> Objects.requireNonNull(pollers.remove(nodeId)).stop());
  }

  private NodePoller startPoller(NodeConfig node) {
    NodePoller poller =
        new NodePoller(
            term,
            this::syncNode,
            node,
            () -> {
              isPlanCurrent = false;
              changeListener.run();
            });
    poller.pollRepeatedly();
    return poller;
  }

  private CompletableFuture<NodeReport> syncNode(NodeConfig node, NodeReport previous) {
    SyncPlacementRequest.Builder request =
        SyncPlacementRequest.newBuilder().setRevision(storeEntries.getRevision());
    if (previous.getRevision() != request.getRevision()) {
      request.setMap(storeEntries.toMap());
      addReleases(request, node.id(), previous);
    }
    return channels
        .getChannel(node.address())
        .call(PlacementMethods.SYNC, request.build(), NodePoller.CALL_TIMEOUT)
        .thenApply(
            report -> {
              learnEntries(report.getMap());
              return report.toBuilder().clearMap().build();
            });
  }

  /** Ignores reports from before the node's return: the others may have been restored with it. */
  private void addReleases(SyncPlacementRequest.Builder request, String nodeId, NodeReport report) {
    NodePoller own = pollers.get(nodeId);
    if (own == null) {
      return;
    }
    Map<String, ObservedNode> nodes = observeNodes(repairDelay);
    pollers.forEach(
        (id, poller) -> {
          if (!poller.hasReportedSinceReturnOf(own)) {
            nodes.remove(id);
          }
        });
    StoreView view = createView(nodes);
    for (ReplicaStatus replica : report.getReplicasList()) {
      if (holdsSlot(nodeId, replica)) {
        continue;
      }
      ShardPlacement shard = shards.get(replica.getShard());
      if (view.hasMajorityWithData(shard)) {
        request.addReleasedShards(replica.getShard());
      } else if (view.countHoldersWithData(shard) > 0) {
        request.addCopiedShards(replica.getShard());
      }
    }
  }

  private boolean holdsSlot(String nodeId, ReplicaStatus replica) {
    return shards.get(replica.getShard()).getSlotsList().stream()
        .anyMatch(
            slot ->
                slot.getNodeId().equals(nodeId)
                    && slot.getAssignmentId() == replica.getAssignmentId());
  }

  private PlacementEntries getEntries() {
    return term.getState().getPlacement().getEntries();
  }

  private static MoveId getMoveId(ShardPlacement shard) {
    return new MoveId(shard.getShard(), shard.getMove().getAssignmentId());
  }
}
