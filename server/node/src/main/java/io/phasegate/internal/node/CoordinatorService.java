package io.phasegate.internal.node;

import io.phasegate.core.store.Stores;
import io.phasegate.internal.client.maintenance.StoreMaintenance;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.coordinator.CoordinatorNode;
import io.phasegate.internal.coordinator.recovery.OutboxRetention;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.NodeService;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.replicated.StoredPlacement;
import io.phasegate.protocol.FleetState;
import io.phasegate.store.driver.StoreConnector;
import java.util.function.Consumer;

/**
 * Assembles a coordinator replica with its stores and the store maintenance that its leader runs.
 */
public final class CoordinatorService {
  private CoordinatorService() {}

  public static NodeService start(NodeContext context, Disk disk) {
    return start(context, disk, RaftOptions.DEFAULT, term -> {});
  }

  /** Starts a replica that calls {@code termListener} each time it becomes the leader. */
  public static NodeService start(
      NodeContext context, Disk disk, RaftOptions raftOptions, Consumer<LeaderTerm> termListener) {
    // The addresses that a restore has changed. The leader logs them like those of a node's map.
    context
        .transport()
        .getPlacement()
        .merge(StoredPlacement.readMap(disk, context.getDataDirectory()));
    Stores stores =
        StoreConnector.openStores(context.cluster(), context.environment(), context.transport());
    stores.getAll().values().forEach(store -> store.adoptState(FleetState.getDefaultInstance()));
    return CoordinatorNode.start(
        context,
        stores,
        disk,
        raftOptions,
        termListener.andThen(
            term -> {
              StoreMaintenance maintenance =
                  StoreMaintenance.start(
                      context.environment(), stores, new OutboxRetention(term)::getSequenceEnd);
              term.setMaintenanceErrors(maintenance::listErrors);
              term.addEndListener(maintenance::close);
            }));
  }
}
