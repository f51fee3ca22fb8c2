package io.phasegate.simulator.random;

import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.membership.PlacementStatuses;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.cluster.SimulatedCluster;
import java.util.List;

/**
 * Adds, drains and evicts table and queue nodes at random. The coordinator refuses some of that.
 */
record NodeOperator(RunContext run, SimulatedCluster cluster) {
  void issueCommand() {
    StoreConfig store =
        cluster.getConfig().getStore(run.drawBoolean(0.6) ? StoreKind.TABLE : StoreKind.QUEUE);
    String nodeId = run.drawElement(store.listAllNodes()).id();
    AdminCommand.Builder command;
    if (cluster.getNode(nodeId).getProcess().isKilled() && run.drawBoolean(0.5)) {
      command = AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setInstance(nodeId));
    } else if (run.drawBoolean(0.6)) {
      command = SimulatedCluster.createDrainCommand(List.of(nodeId));
    } else {
      command = cluster.createAddCommand(List.of(nodeId, run.drawElement(store.addedNodes()).id()));
    }
    cluster.getAdmin().executeCommand(command);
  }

  /** Returns each store that has a remaining move or an unfinished drain. */
  List<String> listUnsettledStores() {
    return cluster.getStatus().getPlacementsList().stream()
        .filter(store -> !PlacementStatuses.isSettled(store))
        .map(store -> store.toString().replaceAll("\\s+", " "))
        .toList();
  }
}
