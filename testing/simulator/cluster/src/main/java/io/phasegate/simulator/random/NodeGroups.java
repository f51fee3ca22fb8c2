package io.phasegate.simulator.random;

import io.phasegate.simulator.cluster.SimulatedCluster;
import io.phasegate.simulator.cluster.SimulatedNode;
import java.util.List;

/** The nodes of the coordinator and of each store, which share the prefix of their host names. */
final class NodeGroups {
  private NodeGroups() {}

  static String getGroupName(String nodeId) {
    return nodeId.substring(0, nodeId.indexOf('-'));
  }

  static boolean isCoordinatorHost(String host) {
    return host.startsWith("coordinator-");
  }

  static boolean isCacheHost(String host) {
    return host.startsWith("cache-");
  }

  static boolean isRelayHost(String host) {
    return host.startsWith("relay-");
  }

  static List<SimulatedNode> listRelays(SimulatedCluster cluster) {
    return cluster.getNodes().stream().filter(node -> isRelayHost(node.getId())).toList();
  }

  static List<SimulatedNode> listGroup(SimulatedCluster cluster, SimulatedNode member) {
    String name = getGroupName(member.getId());
    return cluster.getNodes().stream().filter(node -> node.getId().startsWith(name)).toList();
  }
}
