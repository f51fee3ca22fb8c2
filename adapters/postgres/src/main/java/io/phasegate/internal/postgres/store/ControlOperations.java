package io.phasegate.internal.postgres.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.schema.Schema;
import io.phasegate.internal.postgres.table.TableStamps;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ConfirmProposalResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.ShardControlState;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.UnregisteredProcess;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Applies the transitions of {@link FenceRules} to a store's control row, by compare-and-set.
 *
 * @param enforcedEpoch the highest requested fence below which the server durably refuses epochs
 */
record ControlOperations(StoreKind kind, SchemaChanges schemaChanges, AtomicLong enforcedEpoch) {
  ControlOperations(StoreKind kind, SchemaChanges schemaChanges) {
    this(kind, schemaChanges, new AtomicLong());
  }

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
      enforceAndDrain(pipeline, catalog.getFence().getEpoch(), state.getEpoch());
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

  private void enforceAndDrain(Pipeline pipeline, long storedEpoch, long requestedEpoch)
      throws SQLException {
    EpochFence fence = new EpochFence(kind);
    fence.raiseMinimumEpoch(pipeline, storedEpoch);
    enforcedEpoch.accumulateAndGet(requestedEpoch, Math::max);
    try {
      fence.drainEarlierEpochs(pipeline, storedEpoch);
    } catch (SQLException e) {
      if (SqlErrors.isLockTimeout(e) && enforcedEpoch.get() > requestedEpoch) {
        // The repetitions of several fences would occupy all threads of the control calls.
        throw new PhasegateException(
            ErrorCode.CONFLICT,
            "the fence of epoch=%d waits for a transaction, and is superseded by epoch=%d"
                .formatted(requestedEpoch, enforcedEpoch.get()));
      }
      throw e;
    }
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
