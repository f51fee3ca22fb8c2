package io.phasegate.internal.consensus;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.protocol.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Creates and reads values of {@link GroupPlacement}. */
public final class GroupPlacements {
  private GroupPlacements() {}

  /** Returns the first placement of a group on {@code nodes}, with the preferred leader first. */
  public static GroupPlacement createInitial(List<NodeConfig> nodes) {
    GroupPlacement.Builder placement = GroupPlacement.newBuilder();
    nodes.forEach(node -> placement.addSlots(createAssignment(node, 0)));
    return checkPlacement(placement.build());
  }

  public static GroupPlacement.Assignment createAssignment(NodeConfig node, long assignmentId) {
    return GroupPlacement.Assignment.newBuilder()
        .setId(assignmentId)
        .setNodeId(node.id())
        .setAddress(node.address().toString())
        .build();
  }

  /** Returns {@code placement}, or throws INVALID_ARGUMENT. */
  public static GroupPlacement checkPlacement(GroupPlacement placement) {
    List<String> nodeIds =
        listAssignments(placement).stream().map(GroupPlacement.Assignment::getNodeId).toList();
    if (Set.copyOf(nodeIds).size() < nodeIds.size()
        || placement.getMovingSlot() >= placement.getSlotsCount()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "nodes=%s must be distinct, and movingSlot=%d below slotCount=%d"
              .formatted(nodeIds, placement.getMovingSlot(), placement.getSlotsCount()));
    }
    return placement;
  }

  /** Returns the assignments of the slots, followed by that of any target. */
  static List<GroupPlacement.Assignment> listAssignments(GroupPlacement placement) {
    return Stream.concat(
            placement.getSlotsList().stream(),
            placement.hasTarget() ? Stream.of(placement.getTarget()) : Stream.empty())
        .toList();
  }

  static Optional<Long> findAssignmentId(GroupPlacement placement, String nodeId) {
    return listAssignments(placement).stream()
        .filter(assignment -> assignment.getNodeId().equals(nodeId))
        .map(GroupPlacement.Assignment::getId)
        .findFirst();
  }
}
