package io.phasegate.internal.coordinator.placement;

import io.phasegate.internal.config.Placement;
import io.phasegate.internal.coordinator.placement.ProjectedLayout.Slot;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.internal.protocol.ShardPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the moves of one store: first off lost nodes, then off draining ones, then across zones,
 * and then for balance. It projects them beyond the limits on concurrent moves, because a limit
 * must delay a move, and not divert it to a worse target.
 */
final class PlacementPlanner {
  static final int MAX_MOVE_COUNT = 16;

  /** A node downloads two snapshots at a time. */
  static final int MAX_MOVES_PER_TARGET = 2;

  static final int MAX_MOVES_PER_SOURCE = 4;

  /** Bounds the time of a plan on the coordinator's loop. */
  private static final int MAX_PROJECTED_MOVE_COUNT = 256;

  /** A download needs space for the snapshot and for the database that it becomes. */
  private static final int SPACE_FACTOR = 2;

  /**
   * The result of planning.
   *
   * @param startedMoves the entries with a new move, each with the version that it replaces
   * @param deferredMoveCount the moves that must wait for a limit or for the end of another
   */
  record Plan(List<ShardPlacement> startedMoves, int deferredMoveCount, List<String> waitReasons) {
    static final Plan EMPTY = new Plan(List.of(), 0, List.of());
  }

  private final StoreView view;
  private final ProjectedLayout layout;
  private final List<ObservedNode> targets;
  private final List<ReplicaMove> activeMoves = new ArrayList<>();
  private final Set<Integer> busyShards = new HashSet<>();
  private final Map<String, Long> incomingBytes = new HashMap<>();
  private final Map<Integer, Long> shardBytes = new HashMap<>();
  private final List<ShardPlacement> startedMoves = new ArrayList<>();
  private final Map<String, String> waitReasonsBySubject = new LinkedHashMap<>();
  private int deferredMoveCount;

  private PlacementPlanner(StoreView view) {
    this.view = view;
    layout = new ProjectedLayout(view);
    targets = view.nodes().values().stream().filter(ObservedNode::acceptsReplicas).toList();
    for (ShardPlacement shard : view.shards()) {
      if (shard.hasMove()) {
        activeMoves.add(shard.getMove());
        busyShards.add(shard.getShard());
        incomingBytes.merge(
            shard.getMove().getTargetNodeId(), getShardBytes(shard.getShard()), Long::sum);
      }
    }
  }

  static Plan planMoves(StoreView view) {
    PlacementPlanner planner = new PlacementPlanner(view);
    planner.planRepairs();
    planner.vacateNodes(
        nodeId ->
            view.findNode(nodeId)
                .filter(node -> node.state() == NodePlacement.State.DRAINING)
                .isPresent());
    planner.planRebalancing();
    return new Plan(
        planner.startedMoves,
        planner.deferredMoveCount,
        List.copyOf(planner.waitReasonsBySubject.values()));
  }

  private void planRepairs() {
    Optional<String> pauseReason =
        PlacementRules.findPauseReason(view.nodes().values(), /* spareCount= */ 0);
    if (pauseReason.isEmpty()) {
      vacateNodes(view::isLost);
    } else if (layout.listSlots().stream().map(layout::getHolder).anyMatch(view::isLost)) {
      waitReasonsBySubject.put("repair", pauseReason.get());
    }
  }

  private void vacateNodes(Predicate<String> nodeFilter) {
    for (Slot slot : layout.listSlots()) {
      String nodeId = layout.getHolder(slot);
      if (!nodeFilter.test(nodeId)) {
        continue;
      }
      if (isProjectionFull()) {
        deferredMoveCount++;
        continue;
      }
      findTarget(slot)
          .ifPresentOrElse(
              target -> addMove(slot, target),
              () -> {
                deferredMoveCount++;
                waitReasonsBySubject.putIfAbsent(
                    nodeId,
                    "no running node with enough disk space can take shard=%d from nodeId=%s; run `phasegate node add`"
                        .formatted(slot.shard(), nodeId));
              });
    }
  }

  /** A silent holder may return with its replicas, so the balance is unknown. */
  private void planRebalancing() {
    Optional<String> unavailableHolder =
        layout.listSlots().stream()
            .map(layout::getHolder)
            .filter(nodeId -> view.findNode(nodeId).filter(ObservedNode::acceptsReplicas).isEmpty())
            .findFirst();
    if (unavailableHolder.isEmpty()) {
      spreadShards();
      balanceNodes();
    } else if (waitReasonsBySubject.isEmpty()
        && targets.stream().anyMatch(node -> layout.countSlots(node) == 0)) {
      waitReasonsBySubject.put(
          unavailableHolder.get(),
          "nodes stay empty until silent nodeId=%s returns, or is repaired or drained"
              .formatted(unavailableHolder.get()));
    }
  }

  /** Undoes the sharing that a repair or a drain had to accept. */
  private void spreadShards() {
    long zoneCount = countZones(targets.stream());
    long hostCount = countHosts(targets.stream());
    for (Slot slot : layout.listSlots()) {
      List<ObservedNode> holders =
          layout.getHolders(slot.shard()).stream()
              .flatMap(id -> view.findNode(id).stream())
              .toList();
      if (!isProjectionFull()
          && (countZones(holders.stream()) < Math.min(holders.size(), zoneCount)
              || countHosts(holders.stream()) < Math.min(holders.size(), hostCount))) {
        int currentCost = layout.getSharingCost(slot, holders.get(slot.index()));
        findTarget(slot)
            .filter(target -> layout.getSharingCost(slot, target) < currentCost)
            .ifPresent(target -> addMove(slot, target));
      }
    }
  }

  private static long countZones(Stream<ObservedNode> nodes) {
    return nodes.map(node -> node.config().resolveZone()).distinct().count();
  }

  private static long countHosts(Stream<ObservedNode> nodes) {
    return nodes.map(node -> node.config().address().host()).distinct().count();
  }

  private void balanceNodes() {
    long maxShardBytes =
        view.shards().stream().mapToLong(shard -> getShardBytes(shard.getShard())).max().orElse(0);
    boolean hasMoved = true;
    while (hasMoved && !isProjectionFull()) {
      hasMoved = addBalancingMove(maxShardBytes);
    }
    if (hasMoved) {
      int meanCount = (layout.listSlots().size() + targets.size() - 1) / targets.size();
      deferredMoveCount +=
          targets.stream().mapToInt(node -> Math.max(0, layout.countSlots(node) - meanCount)).sum();
    }
  }

  /** Returns false if no node has two slots more than one that could take one of them. */
  private boolean addBalancingMove(long maxShardBytes) {
    List<ObservedNode> nodes =
        targets.stream().sorted(Comparator.comparingInt(layout::countSlots)).toList();
    Map<String, ObservedNode> emptiestByZone = new LinkedHashMap<>();
    nodes.stream()
        .filter(node -> hasSpace(node, maxShardBytes))
        .forEach(node -> emptiestByZone.putIfAbsent(node.config().resolveZone(), node));
    for (int index = nodes.size() - 1; index > 0; index--) {
      ObservedNode source = nodes.get(index);
      for (ObservedNode target : emptiestByZone.values()) {
        if (layout.countSlots(source) - layout.countSlots(target) < 2) {
          break;
        }
        Optional<Slot> slot = findBalancingSlot(source, target);
        if (slot.isPresent()) {
          addMove(slot.get(), target);
          return true;
        }
      }
    }
    return false;
  }

  private Optional<Slot> findBalancingSlot(ObservedNode source, ObservedNode target) {
    boolean needsLeader =
        layout.countPreferredLeaders(source) - layout.countPreferredLeaders(target) >= 2;
    return layout.getSlots(source.getId()).stream()
        .filter(slot -> canHold(target, slot))
        .filter(slot -> layout.getSharingCost(slot, target) <= layout.getSharingCost(slot, source))
        .min(
            Comparator.comparing((Slot slot) -> (slot.index() == 0) != needsLeader)
                .thenComparing(slot -> busyShards.contains(slot.shard()))
                .thenComparingLong(slot -> layout.countNewPeers(slot, target)));
  }

  private Optional<ObservedNode> findTarget(Slot slot) {
    return targets.stream()
        .filter(node -> canHold(node, slot))
        .min(
            Comparator.comparingInt((ObservedNode node) -> layout.getSharingCost(slot, node))
                .thenComparingInt(layout::countSlots)
                .thenComparingLong(
                    node -> slot.index() == 0 ? layout.countPreferredLeaders(node) : 0)
                .thenComparingLong(node -> layout.countNewPeers(slot, node)));
  }

  private boolean canHold(ObservedNode node, Slot slot) {
    return !layout.getHolders(slot.shard()).contains(node.getId())
        && hasSpace(node, getShardBytes(slot.shard()));
  }

  private boolean hasSpace(ObservedNode node, long sizeBytes) {
    return node.getSpareBytes() - incomingBytes.getOrDefault(node.getId(), 0L)
        >= SPACE_FACTOR * sizeBytes;
  }

  private long getShardBytes(int shard) {
    return shardBytes.computeIfAbsent(shard, index -> view.getSizeBytes(view.shards().get(index)));
  }

  private boolean isProjectionFull() {
    return startedMoves.size() + deferredMoveCount >= MAX_PROJECTED_MOVE_COUNT;
  }

  private void addMove(Slot slot, ObservedNode target) {
    ReplicaMove move =
        ReplicaMove.newBuilder()
            .setSlot(slot.index())
            .setSourceNodeId(layout.getHolder(slot))
            .setTargetNodeId(target.getId())
            .build();
    ShardPlacement shard = view.shards().get(slot.shard());
    if (busyShards.add(slot.shard()) && isWithinLimits(move) && canBegin(shard, move)) {
      activeMoves.add(move);
      startedMoves.add(shard.toBuilder().setMove(move).build());
    } else {
      deferredMoveCount++;
    }
    layout.assignSlot(slot, target.getId());
    incomingBytes.merge(target.getId(), getShardBytes(slot.shard()), Long::sum);
  }

  private boolean isWithinLimits(ReplicaMove move) {
    // A lost source sends nothing.
    return activeMoves.size() < MAX_MOVE_COUNT
        && countMoves(ReplicaMove::getTargetNodeId, move) < MAX_MOVES_PER_TARGET
        && (countMoves(ReplicaMove::getSourceNodeId, move) < MAX_MOVES_PER_SOURCE
            || view.isLost(move.getSourceNodeId()));
  }

  private long countMoves(Function<ReplicaMove, String> nodeGetter, ReplicaMove move) {
    return activeMoves.stream().map(nodeGetter).filter(nodeGetter.apply(move)::equals).count();
  }

  private boolean canBegin(ShardPlacement shard, ReplicaMove move) {
    if (StoreView.isMajority(shard, view.listOtherReadyReplicas(shard, move.getSlot()).size())) {
      return true;
    }
    waitReasonsBySubject.putIfAbsent(
        move.getSourceNodeId(),
        "shard=%d cannot leave nodeId=%s until a majority of nodeIds=%s is ready without it"
            .formatted(shard.getShard(), move.getSourceNodeId(), Placement.listNodeIds(shard)));
    return false;
  }
}
