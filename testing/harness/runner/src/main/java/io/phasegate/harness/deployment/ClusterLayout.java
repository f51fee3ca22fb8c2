package io.phasegate.harness.deployment;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.harness.process.Network;
import io.phasegate.harness.setup.NodeGroup;
import io.phasegate.harness.setup.Setup;
import io.phasegate.harness.setup.Topology;
import io.phasegate.internal.node.NodeKind;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Derives the cluster file from a scenario. Every runner of a scenario derives the same nodes. */
final class ClusterLayout {
  /** Below the range from which the kernel assigns the ports of outgoing connections. */
  private static final int FIRST_PORT = 12_000;

  private ClusterLayout() {}

  static ClusterConfig createCluster(
      Setup setup,
      Network network,
      Path dataDirectory,
      Map<StoreKind, StoreConfig> externalStores) {
    Topology topology = setup.topology();
    Map<StoreKind, StoreConfig> stores = new EnumMap<>(StoreKind.class);
    stores.putAll(externalStores);
    List<NodeConfig> coordinators = List.of();
    List<NodeConfig> relays = List.of();
    int port = FIRST_PORT;
    for (NodeKind kind : NodeKind.values()) {
      Optional<NodeGroup> group = topology.findGroup(kind);
      if (group.isEmpty()) {
        continue;
      }
      List<NodeConfig> nodes = new ArrayList<>();
      for (String nodeId : setup.resolveName(kind.getSectionName())) {
        Address address = new Address(network.getHost(nodeId), port++);
        nodes.add(new NodeConfig(nodeId, address, kind == NodeKind.COORDINATOR ? port++ : 0));
      }
      if (kind == NodeKind.COORDINATOR) {
        coordinators = nodes;
      } else if (kind == NodeKind.RELAY) {
        relays = nodes;
      } else {
        stores.put(StoreKind.valueOf(kind.name()), group.get().createStoreConfig(nodes));
      }
    }
    return new ClusterConfig(
        "scenario",
        dataDirectory,
        network.getTlsDirectory().orElse(null),
        new CoordinatorConfig(
                coordinators, topology.sessionTimeout(), topology.minBackfillConcurrency())
            .withRepairDelay(topology.repairDelay()),
        stores,
        new RelayConfig(relays, topology.relayGroups(), topology.batchInterval()));
  }
}
