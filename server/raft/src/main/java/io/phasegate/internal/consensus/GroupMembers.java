package io.phasegate.internal.consensus;

import static java.util.Objects.requireNonNull;

import io.phasegate.internal.consensus.protocol.GroupPlacement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One {@link GroupPlacement}, as one replica sees it. Thread-safe unless a method says otherwise.
 */
final class GroupMembers {
  /** What a placement allows a replica to do. */
  enum Role {
    /** Holds a slot, and counts toward quorums. */
    VOTER,
    /** A move's target, or its fenced source. It only follows the log. */
    NON_VOTER,
    /** The placement does not name the replica. */
    REMOVED
  }

  private static final class Member {
    final long assignmentId;
    final int slot;
    final Role role;

    /** The placement version of the member's latest message. Confined to the group's loop. */
    long placementVersion;

    Member(long assignmentId, int slot, Role role) {
      this.assignmentId = assignmentId;
      this.slot = slot;
      this.role = role;
    }
  }

  private final GroupPlacement placement;
  private final Map<String, Member> members = new LinkedHashMap<>();
  private final Role localRole;
  private final List<String> peerIds;
  private final List<String> voterPeerIds;

  GroupMembers(GroupPlacement placement, String localNodeId, long localAssignmentId) {
    this.placement = placement;
    for (GroupPlacement.Assignment assignment : GroupPlacements.listAssignments(placement)) {
      int slot = members.size();
      boolean votes =
          slot < placement.getSlotsCount()
              && !(placement.getSourceFenced() && slot == placement.getMovingSlot());
      members.put(
          assignment.getNodeId(),
          new Member(assignment.getId(), slot, votes ? Role.VOTER : Role.NON_VOTER));
    }
    localRole = getRole(localNodeId, localAssignmentId);
    peerIds = members.keySet().stream().filter(id -> !id.equals(localNodeId)).toList();
    voterPeerIds = peerIds.stream().filter(this::isVoter).toList();
  }

  GroupPlacement getPlacement() {
    return placement;
  }

  long getVersion() {
    return placement.getVersion();
  }

  int getSlotCount() {
    return placement.getSlotsCount();
  }

  String getHolderId(int slot) {
    return placement.getSlots(slot).getNodeId();
  }

  /** Returns the slot of a member. A move's target has the index after the last slot. */
  int getSlot(String nodeId) {
    return requireNonNull(members.get(nodeId)).slot;
  }

  long getAssignmentId(String nodeId) {
    return requireNonNull(members.get(nodeId)).assignmentId;
  }

  Role getLocalRole() {
    return localRole;
  }

  /** A node's former replica has another {@code assignmentId} than its current one. */
  Role getRole(String nodeId, long assignmentId) {
    Member member = members.get(nodeId);
    return member == null || member.assignmentId != assignmentId ? Role.REMOVED : member.role;
  }

  boolean isVoter(String nodeId) {
    Member member = members.get(nodeId);
    return member != null && member.role == Role.VOTER;
  }

  boolean isMoveSource(String nodeId) {
    return placement.hasTarget() && getHolderId(placement.getMovingSlot()).equals(nodeId);
  }

  /** Returns the other members, with the non-voters. */
  List<String> getPeerIds() {
    return peerIds;
  }

  List<String> getVoterPeerIds() {
    return voterPeerIds;
  }

  /** Returns the holders of the other slots, with a fenced source. */
  List<String> listHolderPeerIds() {
    return peerIds.stream().filter(id -> getSlot(id) < getSlotCount()).toList();
  }

  /** Call on the group's loop. */
  void recordPeerVersion(String peerId, long placementVersion) {
    requireNonNull(members.get(peerId)).placementVersion = placementVersion;
  }

  /** Returns whether {@code peerId} may have an older placement. Call on the group's loop. */
  boolean isPeerOutdated(String peerId) {
    Member member = members.get(peerId);
    return member == null || member.placementVersion < getVersion();
  }
}
