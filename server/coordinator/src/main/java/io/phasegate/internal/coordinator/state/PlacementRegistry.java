package io.phasegate.internal.coordinator.state;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.coordinator.log.CoordinatorSnapshot;
import io.phasegate.internal.coordinator.log.PlacedNodes;
import io.phasegate.internal.coordinator.log.PlacementChange;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.protocol.ErrorCode;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The placement of the built-in stores' replicas. It is outside the fleet state, so a blocked step
 * never delays a move.
 */
public final class PlacementRegistry {
  private final MemberRegistry members;
  private final AuditLog auditLog;
  private final Set<String> terminatedNodeIds;
  private PlacementEntries entries;
  private long recoveryVersion;

  PlacementRegistry(CoordinatorSnapshot snapshot, MemberRegistry members, AuditLog auditLog) {
    this.members = members;
    this.auditLog = auditLog;
    entries = PlacementEntries.EMPTY.merge(snapshot.getPlacement());
    recoveryVersion = snapshot.getPlacementRecoveryVersion();
    terminatedNodeIds = new TreeSet<>(snapshot.getTerminatedNodeIdsList());
  }

  public PlacementEntries getEntries() {
    return entries;
  }

  /** Returns the lowest version that an entry after the coordinator's latest recovery can have. */
  public long getRecoveryVersion() {
    return recoveryVersion;
  }

  void recordRecovery(long timeMillis) {
    recoveryVersion = getNextVersion(timeMillis);
  }

  /** Returns whether an operator has evicted the node, and it has not registered since. */
  public boolean isTerminated(String nodeId) {
    return terminatedNodeIds.contains(nodeId);
  }

  /** Returns {@code result}, amended if only this part of the eviction is a change. */
  AdminResult.Builder recordEvictions(List<String> nodeIds, AdminResult.Builder result) {
    return terminatedNodeIds.addAll(nodeIds) && !result.getChanged()
        ? AdminResults.createChanged("nodeIds=" + nodeIds + " are terminated, and can be repaired")
        : result;
  }

  /** Throws NOT_ADMITTED for a drained node, which would block every step once it is turned off. */
  void admitNode(String nodeId) {
    if (entries.getNodeState(nodeId) == NodePlacement.State.REMOVED) {
      throw new PhasegateException(
          ErrorCode.NOT_ADMITTED,
          "nodeId=%1$s was drained; stop it, or run `phasegate node add %1$s`".formatted(nodeId));
    }
    terminatedNodeIds.remove(nodeId);
  }

  /** Applies an operator's entries. */
  AdminResult.Builder placeNodes(PlacedNodes command, long timeMillis) {
    if (command.getNodeRevision() != entries.getNodeRevision()) {
      // Two drains that each leave enough nodes may together leave too few.
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "the nodes have changed since the command was checked");
    }
    List<NodePlacement> nodes = command.getNodesList();
    long version = getNextVersion(timeMillis);
    PlacementMap.Builder changed = PlacementMap.newBuilder();
    nodes.forEach(node -> changed.addNodes(node.toBuilder().setVersion(version)));
    mergeEntries(changed.build());
    String description =
        nodes.stream()
            .map(
                node ->
                    "nodeId=%s is %s%s"
                        .formatted(
                            node.getId(),
                            node.getState(),
                            node.getAddress().isEmpty() ? "" : " at address=" + node.getAddress()))
            .collect(Collectors.joining("; "));
    return AdminResults.createChanged(description);
  }

  void applyChange(PlacementChange change, long timeMillis) {
    mergeEntries(change.getAdopted());
    long version = getNextVersion(timeMillis);
    PlacementMap.Builder changed = PlacementMap.newBuilder();
    for (ShardPlacement shard : change.getReplacements().getShardsList()) {
      if (shard.getVersion() == entries.getShardVersion(shard.getStore(), shard.getShard())) {
        ShardPlacement.Builder next = shard.toBuilder().setVersion(version);
        if (next.hasMove() && next.getMove().getAssignmentId() == 0) {
          next.getMoveBuilder().setAssignmentId(version);
        }
        changed.addShards(next);
      }
    }
    for (NodePlacement node : change.getReplacements().getNodesList()) {
      if (node.getVersion()
          == entries.findNode(node.getId()).map(NodePlacement::getVersion).orElse(0L)) {
        changed.addNodes(node.toBuilder().setVersion(version));
        if (node.getState() == NodePlacement.State.REMOVED) {
          auditLog.appendEntry(
              timeMillis, "", "nodeId=" + node.getId() + " is drained and removed");
        }
      }
    }
    mergeEntries(changed.build());
    change.getAuditDescriptionsList().forEach(text -> auditLog.appendEntry(timeMillis, "", text));
  }

  /** The time keeps the versions of a recovered coordinator above those that it has lost. */
  private long getNextVersion(long timeMillis) {
    return Math.max(entries.getHighestVersion() + 1, Math.max(recoveryVersion, timeMillis));
  }

  private void mergeEntries(PlacementMap map) {
    for (NodePlacement node : entries.selectNewer(map).getNodesList()) {
      if (node.getState() == NodePlacement.State.REMOVED) {
        endMembership(node.getId());
      } else if (entries.getNodeState(node.getId()) == NodePlacement.State.REMOVED) {
        // Like a new node, it blocks every advance until it has registered.
        members.markNodeUnknown(node.getId());
      }
    }
    entries = entries.merge(map);
  }

  private void endMembership(String nodeId) {
    members.getMembers().stream()
        .filter(member -> member.isNode() && member.identity().getInstance().equals(nodeId))
        .toList()
        .forEach(members::removeMember);
    // A known node with no session is excluded from every link check.
    members.markNodeKnown(nodeId);
    terminatedNodeIds.remove(nodeId);
  }

  CoordinatorSnapshot.Builder addTo(CoordinatorSnapshot.Builder snapshot) {
    return snapshot
        .setPlacement(entries.toMap())
        .setPlacementRecoveryVersion(recoveryVersion)
        .addAllTerminatedNodeIds(terminatedNodeIds);
  }
}
