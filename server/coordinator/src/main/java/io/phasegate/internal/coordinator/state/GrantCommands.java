package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.GrantChange;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.membership.ExternalServer;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.PrimaryGrant;
import io.phasegate.protocol.StoreKind;
import java.util.List;

/** Commits the steps that decide which primary of a cache group may answer. */
record GrantCommands(FleetStepProgress steps, AuditLog auditLog) {
  void changeGrant(GrantChange change, long timeMillis) {
    FleetState.Builder state = steps.getCommittedState().toBuilder();
    CacheReplicaMap.Builder replicaMap = state.getCacheReplicaMapBuilder();
    PrimaryGrant.Builder grant = change.getGrant().toBuilder();
    PrimaryGrant current =
        replicaMap.getPrimaryGrantsOrDefault(change.getGroup(), PrimaryGrant.getDefaultInstance());
    if (grant.getChangeEpoch() != current.getChangeEpoch()) {
      return;
    }
    long epoch = state.getEpoch() + 1;
    grant.setChangeEpoch(epoch);
    if (grant.getGrantEpoch() == 0) {
      grant.setGrantEpoch(epoch);
    }
    replicaMap.putPrimaryGrants(change.getGroup(), grant.build());
    steps.commitState(
        state, List.of(Operation.newBuilder().setKind(Operation.Kind.CHANGE_GRANT).build()));
    auditLog.appendEntry(
        timeMillis,
        "",
        "%s has mode=%s with address=%s: %s"
            .formatted(
                ExternalServer.createId(StoreKind.CACHE, change.getGroup()),
                grant.getMode(),
                grant.getAddress(),
                change.getReason()));
  }

  /** Seals each grant in {@code state}, which gets {@code epoch}, and drops its entries. */
  static void revokeGrants(FleetState.Builder state, long epoch) {
    state
        .getCacheReplicaMap()
        .getPrimaryGrantsMap()
        .forEach(
            (group, grant) -> {
              if (grant.getMode() != PrimaryGrant.Mode.VACANT) {
                state
                    .getCacheReplicaMapBuilder()
                    .putPrimaryGrants(
                        group,
                        grant.toBuilder()
                            .setMode(PrimaryGrant.Mode.SEALED)
                            .setChangeEpoch(epoch)
                            .setDiscardsEntries(true)
                            .build());
              }
            });
  }
}
