package io.phasegate.client;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.SqlStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.client.operation.ClientMetrics;
import io.phasegate.internal.client.operation.EpochTracker;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.internal.membership.MemberListener;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies what the coordinator tells a session to that session's operations.
 *
 * @param admission completed by the first response or refusal
 */
record ApplicationMember(
    SessionIdentity identity,
    EpochTracker epochs,
    Stores stores,
    KnownPlacement placement,
    ClientMetrics metrics,
    Consumer<FleetState> stateListener,
    CompletableFuture<Void> admission)
    implements MemberListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationMember.class);

  @Override
  public CompletableFuture<Void> adoptState(FleetState state) {
    Optional<Failure> mismatch = identity.bindCluster(state);
    if (mismatch.isPresent()) {
      epochs.refuseOperationsPermanently(mismatch.get());
      admission.completeExceptionally(new PhasegateException(mismatch.get()));
      return epochs.adoptState(state);
    }
    if (stores.getAll().containsKey(StoreKind.CACHE)) {
      stores.getCache().adoptReplicaMap(state.getCacheReplicaMap());
    }
    stores.getAll().values().forEach(store -> store.adoptState(state));
    CompletableFuture<Void> drained = epochs.adoptState(state);
    try {
      stateListener.accept(state);
    } catch (RuntimeException e) {
      LOGGER.error("stateListener failed for epoch={}", state.getEpoch(), e);
    }
    return drained;
  }

  @Override
  public void handleDirective(Directive directive) {
    epochs.raiseCompletedEpoch(directive.getCompletedEpoch());
  }

  @Override
  public void handleResponse(Directive response) {
    if (response.getPlacedNodesCount() > 0) {
      placement.merge(PlacementMap.newBuilder().addAllNodes(response.getPlacedNodesList()).build());
    }
    epochs.clearRefusal();
    metrics.updateSchedule(response);
    admission.complete(null);
  }

  @Override
  public void handleRefusal(Failure refusal) {
    epochs.refuseOperations(refusal);
    admission.completeExceptionally(new PhasegateException(refusal));
  }

  @Override
  public void addTableUses(Heartbeat.Builder heartbeat) {
    if (stores.getAll().get(StoreKind.TABLE) instanceof SqlStore table) {
      heartbeat.addAllUndeclaredTables(table.listUndeclaredTables());
    }
  }

  @Override
  public void addStatistics(Heartbeat.Builder heartbeat) {
    metrics.drainTo(heartbeat);
    heartbeat.setNodeRevision(placement.getEntries().getNodeRevision());
  }
}
