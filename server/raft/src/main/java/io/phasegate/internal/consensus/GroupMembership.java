package io.phasegate.internal.consensus;

import io.phasegate.core.config.Address;
import io.phasegate.internal.consensus.log.GroupLog;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import java.util.List;

/**
 * The newest placement that a replica has learned, from its host, its log or a peer. It is stored
 * in the log, so it is durable before any later vote or acknowledgement is sent. Changed only on
 * the group's loop.
 */
final class GroupMembership {
  private final HostResources host;
  private final int groupId;
  private final GroupLog log;
  private final long assignmentId;
  private volatile GroupMembers members;

  /** Starts with the newer of {@code placement} and the one in {@code log}. */
  GroupMembership(HostResources host, int groupId, GroupLog log, GroupPlacement placement) {
    this.host = host;
    this.groupId = groupId;
    this.log = log;
    this.assignmentId = log.getState().getAssignmentId();
    GroupPlacement stored = log.getState().getPlacement();
    this.members = createMembers(stored.getVersion() > placement.getVersion() ? stored : placement);
    storePlacement();
    replaceAddresses(placement);
  }

  long getAssignmentId() {
    return assignmentId;
  }

  GroupMembers getMembers() {
    return members;
  }

  /** Returns whether {@code placement} was newer. */
  boolean adoptPlacement(GroupPlacement placement) {
    if (placement.getVersion() <= members.getVersion()) {
      return false;
    }
    members = createMembers(placement);
    storePlacement();
    monitorPeers();
    return true;
  }

  /** Takes the addresses of the host's {@code placement}, which override stored and peers' ones. */
  void replaceAddresses(GroupPlacement placement) {
    for (GroupPlacement.Assignment assignment : GroupPlacements.listAssignments(placement)) {
      host.peerMonitor().setAddress(assignment.getNodeId(), Address.parse(assignment.getAddress()));
    }
    monitorPeers();
  }

  private GroupMembers createMembers(GroupPlacement placement) {
    for (GroupPlacement.Assignment assignment : GroupPlacements.listAssignments(placement)) {
      host.peerMonitor()
          .setAddressIfAbsent(assignment.getNodeId(), Address.parse(assignment.getAddress()));
    }
    return new GroupMembers(placement, host.nodeId(), assignmentId);
  }

  private void storePlacement() {
    if (members.getVersion() > log.getState().getPlacement().getVersion()) {
      log.saveState(log.getState().toBuilder().setPlacement(members.getPlacement()));
    }
  }

  private void monitorPeers() {
    boolean removed = members.getLocalRole() == GroupMembers.Role.REMOVED;
    host.peerMonitor().setPeers(groupId, removed ? List.of() : members.getPeerIds());
  }
}
