package io.phasegate.node;

import io.phasegate.client.maintenance.StoreMaintenance;
import io.phasegate.coordinator.CoordinatorNode;
import io.phasegate.core.runtime.Disk;
import io.phasegate.core.store.Stores;
import io.phasegate.rpc.NodeContext;
import io.phasegate.rpc.NodeService;
import io.phasegate.store.driver.StoreConnector;

/**
 * Assembles a coordinator replica with its stores and the store maintenance that its leader runs.
 */
public final class CoordinatorService {
  private CoordinatorService() {}

  public static NodeService start(NodeContext context, Disk disk) {
    Stores stores =
        StoreConnector.openStores(context.cluster(), context.environment(), context.transport());
    return CoordinatorNode.startWithLeaderTask(
        context, stores, disk, () -> StoreMaintenance.start(context.environment(), stores)::close);
  }
}
