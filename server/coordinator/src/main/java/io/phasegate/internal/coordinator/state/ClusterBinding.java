package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.config.ClusterLayouts;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ClusterIdentity;
import io.phasegate.protocol.FleetState;
import java.util.List;

/**
 * Keeps the cluster's ID, layout and first version in the fleet state, which carries them to every
 * store.
 */
record ClusterBinding(LogEncoding encoding, FleetStepProgress steps, AuditLog auditLog) {
  /**
   * Commits the ID of {@code proposed} if the cluster has none, and its layout if that hides no
   * durable data. A node starts with another layout only after {@code cluster reconfigure}.
   *
   * @param initialVersion the leader's highest cluster version. A cluster without one is new, or
   *     was stopped for its upgrade from a release that cannot return, so it needs no finalization.
   */
  void bindCluster(ClusterIdentity proposed, int initialVersion, long timeMillis) {
    FleetState.Builder state = steps.getCommittedState().toBuilder();
    if (state.getClusterVersion() == 0) {
      state.setClusterVersion(initialVersion);
    }
    ClusterIdentity current = steps.getCommittedState().getCluster();
    ClusterIdentity next =
        current.getId() == 0 ? proposed : proposed.toBuilder().setId(current.getId()).build();
    boolean isCorrectable = !encoding.isLegacy() && steps.isLayoutProvisional();
    if (!isCorrectable
        && ClusterLayouts.findForbiddenChange(current.getLayoutMap(), next.getLayoutMap())
            .isPresent()) {
      next = current;
    }
    if (next.equals(current)
        && state.getClusterVersion() == steps.getCommittedState().getClusterVersion()) {
      return;
    }
    state.setCluster(next);
    if (ClusterLayouts.isCacheChanged(current.getLayoutMap(), next.getLayoutMap())
        || (!current.getCacheServersDigest().isEmpty()
            && !current.getCacheServersDigest().equals(next.getCacheServersDigest()))) {
      // An external server outlives the change, and drops its entries when the generation rises.
      state
          .getCacheReplicaMapBuilder()
          .setGeneration(state.getCacheReplicaMap().getGeneration() + 1);
      state.getCacheReplicaMapBuilder().clearPrimaryGrants();
      if (!encoding.isLegacy()) {
        CacheReplicaMap.Builder replicaMap = state.getCacheReplicaMapBuilder();
        for (String nodeId : replicaMap.getReplacedAddressesMap().keySet()) {
          replicaMap.putAddressGenerations(nodeId, replicaMap.getGeneration());
        }
        replicaMap.clearReplacedAddresses().clearSealed().clearReplacedNodeId();
        steps.abandonReplacement();
      }
    }
    steps.commitState(
        state, List.of(Operation.newBuilder().setKind(Operation.Kind.REGISTER).build()));
    ClusterIdentities.findMismatch(current, next)
        .ifPresent(change -> auditLog.appendEntry(timeMillis, "", "the layout now has " + change));
  }
}
