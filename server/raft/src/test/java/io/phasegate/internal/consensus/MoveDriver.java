package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.consensus.protocol.GroupPlacement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The author of the placements of a {@link SimulatedCluster}. It obeys only the rule that safety
 * needs: a target gets its slot directly after the placement for which it has reported a token.
 */
final class MoveDriver {
  /** The nodes that get no placement from this driver, and send it no report. */
  final Set<Integer> unreachableNodes = new TreeSet<>();

  private final SimulatedCluster cluster;
  private final Map<Integer, ReplicaProgress> targetReports = new TreeMap<>();

  MoveDriver(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  GroupPlacement getPlacement(int groupId) {
    return cluster.placements.get(groupId);
  }

  /** Returns the nodes that the group's placement does not name. */
  List<Integer> listSpareNodes(int groupId) {
    return IntStream.range(0, cluster.configs.size())
        .filter(node -> findAssignmentId(groupId, node).isEmpty())
        .boxed()
        .toList();
  }

  Optional<Long> findAssignmentId(int groupId, int node) {
    return GroupPlacements.findAssignmentId(getPlacement(groupId), cluster.configs.get(node).id());
  }

  void startMove(int groupId, int slot, int targetNode) {
    long version = getPlacement(groupId).getVersion() + 1;
    changePlacement(
        groupId,
        placement ->
            placement
                .setTarget(
                    GroupPlacements.createAssignment(cluster.configs.get(targetNode), version))
                .setMovingSlot(slot)
                .setSourceFenced(false));
  }

  void setSourceFenced(int groupId, boolean fenced) {
    changePlacement(groupId, placement -> placement.setSourceFenced(fenced));
  }

  void cancelMove(int groupId) {
    changePlacement(groupId, MoveDriver::clearMove);
  }

  /** Returns whether the target's latest report, which may be outdated, permits the assignment. */
  boolean hasJoinToken(int groupId) {
    ReplicaProgress report = targetReports.get(groupId);
    return report != null && report.joinToken() != 0;
  }

  boolean isTargetReady(int groupId) {
    return targetReports.containsKey(groupId) && targetReports.get(groupId).isReady();
  }

  void assignSlot(int groupId) {
    assertThat(hasJoinToken(groupId)).isTrue();
    long token = targetReports.get(groupId).joinToken();

    changePlacement(
        groupId,
        placement ->
            clearMove(placement.setSlots(placement.getMovingSlot(), placement.getTarget()))
                .setJoinToken(token));
  }

  /** Takes the next step of the group's move, if it has one and the target's report permits it. */
  void advanceMove(int groupId) {
    if (hasJoinToken(groupId)) {
      assignSlot(groupId);
    } else if (isTargetReady(groupId) && !getPlacement(groupId).getSourceFenced()) {
      setSourceFenced(groupId, true);
    }
  }

  /**
   * Advances the group's move until its target has the slot. A fence waits for a quorum that is
   * ready without the source, which may otherwise be the only holder of an entry.
   */
  void finishMove(int groupId) {
    pollUntil(
        () -> {
          if (hasJoinToken(groupId)
              || countReadyHolders(groupId) > getPlacement(groupId).getSlotsCount() / 2) {
            advanceMove(groupId);
          }
          return !getPlacement(groupId).hasTarget();
        });
  }

  private long countReadyHolders(int groupId) {
    GroupPlacement placement = getPlacement(groupId);
    return IntStream.range(0, placement.getSlotsCount())
        .filter(slot -> slot != placement.getMovingSlot())
        .map(slot -> cluster.getNodeIndex(placement.getSlots(slot)))
        .filter(
            node ->
                cluster.nodes.containsKey(node)
                    && cluster.nodes.get(node).groups.containsKey(groupId))
        .filter(node -> cluster.nodes.get(node).groups.get(groupId).getProgress().isReady())
        .count();
  }

  /** Synchronizes all nodes every 50 ms until {@code condition} holds. */
  void pollUntil(BooleanSupplier condition) {
    long deadlineNanos = cluster.simulation.getNowNanos() + SimulatedCluster.TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(cluster.simulation.getNowNanos())
          .as(
              () ->
                  "timeout with placements=" + cluster.placements + ", " + cluster.describeNodes())
          .isLessThan(deadlineNanos);
      synchronizeNodes();
      cluster.simulation.runFor(Duration.ofMillis(50));
    }
  }

  void synchronizeNodes() {
    cluster.nodes.keySet().forEach(this::synchronizeNode);
  }

  /** Sends the placements to a running node, and takes the reports of its targets. */
  void synchronizeNode(int index) {
    TestNode<ValueList> node = cluster.nodes.get(index);
    if (unreachableNodes.contains(index) || cluster.processes.get(index).isPaused()) {
      return;
    }
    node.sendPlacements(List.copyOf(cluster.placements));
    node.groups.forEach(
        (groupId, group) -> {
          GroupPlacement placement = getPlacement(groupId);
          ReplicaProgress report = group.getProgress();
          if (placement.hasTarget()
              && report.assignmentId() == placement.getTarget().getId()
              && report.placementVersion() == placement.getVersion()) {
            targetReports.put(groupId, report);
          }
        });
  }

  /** Returns whether a running node has exactly its replicas, and each has caught up. */
  boolean isNodeCurrent(int index) {
    return IntStream.range(0, cluster.placements.size())
        .allMatch(
            groupId -> {
              RaftGroup<Integer> group = cluster.nodes.get(index).groups.get(groupId);
              return group == null
                  ? findAssignmentId(groupId, index).isEmpty()
                  : isReplicaCurrent(groupId, index, group.getProgress());
            });
  }

  private boolean isReplicaCurrent(int groupId, int index, ReplicaProgress progress) {
    GroupPlacement placement = getPlacement(groupId);
    return progress.isReady()
        && progress.placementVersion() == placement.getVersion()
        && findAssignmentId(groupId, index).equals(Optional.of(progress.assignmentId()))
        && (progress.isVoter() || !placement.getSourceFenced() || progress.joinToken() != 0);
  }

  private void changePlacement(int groupId, UnaryOperator<GroupPlacement.Builder> change) {
    GroupPlacement placement = getPlacement(groupId);
    cluster.placements.set(
        groupId,
        change.apply(placement.toBuilder()).setVersion(placement.getVersion() + 1).build());
    targetReports.remove(groupId);
  }

  private static GroupPlacement.Builder clearMove(GroupPlacement.Builder placement) {
    return placement.clearTarget().clearMovingSlot().clearSourceFenced();
  }
}
