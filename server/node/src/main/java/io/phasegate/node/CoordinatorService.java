package io.phasegate.node;

import io.phasegate.client.maintenance.StoreMaintenance;
import io.phasegate.consensus.RaftOptions;
import io.phasegate.coordinator.CoordinatorNode;
import io.phasegate.coordinator.term.LeaderTerm;
import io.phasegate.core.runtime.Disk;
import io.phasegate.core.store.Stores;
import io.phasegate.rpc.NodeContext;
import io.phasegate.rpc.NodeService;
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
    Stores stores =
        StoreConnector.openStores(context.cluster(), context.environment(), context.transport());
    return CoordinatorNode.start(
        context,
        stores,
        disk,
        raftOptions,
        termListener.andThen(
            term -> {
              StoreMaintenance maintenance = StoreMaintenance.start(context.environment(), stores);
              term.setMaintenanceErrors(maintenance::listErrors);
              term.addEndListener(maintenance::close);
            }));
  }
}
