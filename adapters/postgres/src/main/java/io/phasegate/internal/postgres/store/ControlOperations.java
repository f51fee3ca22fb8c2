package io.phasegate.internal.postgres.store;

import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.schema.Schema;
import io.phasegate.internal.postgres.table.TableStamps;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ConfirmProposalResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.ShardControlState;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.UnregisteredProcess;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Applies the transitions of {@link FenceRules} to a store's control row, by compare-and-set. */
record ControlOperations(StoreKind kind, SchemaChanges schemaChanges) {
  /**
   * Stores the state before the server refuses any epoch, so that each refusal can carry it. A
   * repeated call completes an interrupted one.
   */
  Empty raiseFence(Pipeline pipeline, FleetState state) throws SQLException {
    schemaChanges.prepareFence(pipeline, state);
    Catalog catalog = Catalog.load(pipeline, kind);
    ShardControlState raised = FenceRules.raiseFence(catalog.control(), state);
    if (raised.getFence().getClusterVersion() > catalog.getFence().getClusterVersion()) {
      Schema.prepareClusterVersion(pipeline, state.getClusterVersion());
    }
    if (!raised.equals(catalog.control())) {
      addStateUpdate(pipeline, catalog, raised);
      pipeline.addStatement(
          Sql.of(
              "UPDATE phasegate.heartbeats SET cluster_id = $1 WHERE store = $2 AND cluster_id = 0",
              state.getCluster().getId(),
              kind.name()));
      schemaChanges.addFenceUpdate(pipeline, catalog, state);
      if (kind == StoreKind.TABLE) {
        TableStamps.addInitialStamps(pipeline, catalog.getFence(), state);
      }
      pipeline.commit();
      catalog = Catalog.load(pipeline, kind);
    }
    if (catalog.drainedFence().getEpoch() < state.getEpoch()) {
      new EpochFence(kind).raiseMinimumEpoch(pipeline, catalog.getFence().getEpoch());
      catalog.addRevisionIncrement(pipeline);
      pipeline.addStatement(
          Sql.of(
              "UPDATE phasegate.control SET drained_fence = $1 WHERE store = $2",
              catalog.getFence().toByteArray(),
              kind.name()));
      pipeline.commit();
      schemaChanges.completeFence(pipeline, catalog);
    } else {
      pipeline.awaitReplication();
    }
    return Empty.getDefaultInstance();
  }

  ConfirmProposalResponse confirmProposal(Pipeline pipeline, ConfirmProposalRequest request)
      throws SQLException {
    ClusterIdentities.checkStore(
        Catalog.load(pipeline, kind).getFence(), request.getProposedState().getCluster().getId());
    schemaChanges.prepareProposal(pipeline, request.getProposedState());
    Catalog catalog = Catalog.load(pipeline, kind);
    ShardControlState confirmed = FenceRules.confirmProposal(catalog.control(), request);
    addStateUpdate(pipeline, catalog, confirmed);
    pipeline.commit();
    return ConfirmProposalResponse.newBuilder()
        .addAllUnregisteredProcesses(confirmed.getUnregisteredProcessesList())
        .build();
  }

  FleetState admitProcess(Pipeline pipeline, UnregisteredProcess process) throws SQLException {
    Catalog catalog = Catalog.load(pipeline, kind);
    addStateUpdate(pipeline, catalog, FenceRules.admitProcess(catalog.control(), process));
    pipeline.commit();
    return catalog.getFence();
  }

  private void addStateUpdate(Pipeline pipeline, Catalog catalog, ShardControlState state) {
    catalog.addRevisionIncrement(pipeline);
    pipeline.addStatement(
        Sql.of(
            "UPDATE phasegate.control SET state = $1, admitted_versions = $2 WHERE store = $3",
            state.toByteArray(),
            Sql.bindTexts(listAdmittedVersions(state.getFence())),
            kind.name()));
  }

  private static List<String> listAdmittedVersions(FleetState fence) {
    List<String> entries = new ArrayList<>();
    fence
        .getFormatsMap()
        .forEach(
            (table, state) ->
                state.getLiveVersionsList().stream()
                    .filter(version -> version <= state.getWriteVersion())
                    .forEach(version -> entries.add(table + "=" + version)));
    return entries;
  }
}
