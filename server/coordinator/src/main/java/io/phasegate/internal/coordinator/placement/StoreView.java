package io.phasegate.internal.coordinator.placement;

import io.phasegate.internal.config.Placement;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.internal.protocol.ReplicaStatus;
import io.phasegate.internal.protocol.ShardPlacement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The placement of one store and the state of its members, from which all decisions are made.
 *
 * @param nodes the members by ID; a slot can name another node only after a recovery
 * @param recoveryVersion entries below it precede the coordinator's latest recovery
 */
record StoreView(
    List<ShardPlacement> shards, Map<String, ObservedNode> nodes, long recoveryVersion) {
  Optional<ObservedNode> findNode(String nodeId) {
    return Optional.ofNullable(nodes.get(nodeId));
  }

  boolean isLost(String nodeId) {
    return findNode(nodeId).map(ObservedNode::isLost).orElse(true);
  }

  /** Returns the replica of {@code shard} that a responsive node has reported. */
  Optional<ReplicaStatus> findReplica(String nodeId, int shard) {
    return findNode(nodeId)
        .filter(ObservedNode::isResponsive)
        .flatMap(node -> node.findReplica(shard));
  }

  /** Returns the ready replicas that act on {@code shard}'s entry, except that of {@code slot}. */
  List<ReplicaStatus> listOtherReadyReplicas(ShardPlacement shard, int slot) {
    return IntStream.range(0, shard.getSlotsCount())
        .filter(index -> index != slot)
        .mapToObj(index -> findReplica(shard.getSlots(index).getNodeId(), shard.getShard()))
        .flatMap(Optional::stream)
        .filter(
            replica ->
                replica.getState() == ReplicaStatus.State.READY
                    && replica.getPlacementVersion() == shard.getVersion())
        .toList();
  }

  /**
   * Returns whether a majority of the holders has reported in this term. Until then the entry may
   * precede one that a recovery has lost, which a new version would undo.
   */
  boolean isEntryConfirmed(ShardPlacement shard) {
    return listAwaitedNodeIds(shard).isEmpty()
        && isMajority(
            shard,
            shard.getSlotsList().stream()
                .filter(
                    slot ->
                        findNode(slot.getNodeId()).filter(ObservedNode::hasReported).isPresent())
                .count());
  }

  /**
   * Returns the nodes that may know a lost reassignment of {@code shard}. One is enough to spread
   * it, and its quorums need not intersect those of an entry that undoes the move. A node may have
   * passed it on just before it was evicted or emptied, so earlier reports of the others do not
   * count.
   */
  List<String> listAwaitedNodeIds(ShardPlacement shard) {
    if (!shard.hasMove()
        || shard.getMove().getStage() == ReplicaMove.Stage.JOINING
        || shard.getVersion() >= recoveryVersion) {
      return List.of();
    }
    List<ObservedNode> involvedNodes =
        Placement.listNodeIds(shard).stream().flatMap(id -> findNode(id).stream()).toList();
    return involvedNodes.stream()
        .filter(node -> !node.isTerminated())
        .filter(node -> !involvedNodes.stream().allMatch(node::hasReportedAfterTransitionOf))
        .map(ObservedNode::getId)
        .toList();
  }

  /** Returns whether the replicas of {@code shard}'s former assignments are no longer needed. */
  boolean hasMajorityWithData(ShardPlacement shard) {
    return isMajority(shard, countHoldersWithData(shard));
  }

  long countHoldersWithData(ShardPlacement shard) {
    return shard.getSlotsList().stream()
        .filter(
            slot ->
                findReplica(slot.getNodeId(), shard.getShard())
                    .filter(replica -> replica.getAssignmentId() == slot.getAssignmentId())
                    .filter(ReplicaStatus::getHasData)
                    .isPresent())
        .count();
  }

  long getSizeBytes(ShardPlacement shard) {
    return shard.getSlotsList().stream()
        .flatMap(slot -> findReplica(slot.getNodeId(), shard.getShard()).stream())
        .mapToLong(ReplicaStatus::getSizeBytes)
        .max()
        .orElse(0);
  }

  static boolean isMajority(ShardPlacement shard, long slotCount) {
    return slotCount > shard.getSlotsCount() / 2;
  }
}
