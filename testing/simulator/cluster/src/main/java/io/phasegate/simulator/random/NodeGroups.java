package io.phasegate.simulator.random;

import io.phasegate.internal.config.ClusterLayouts;
import io.phasegate.internal.config.Placement;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.cluster.SimulatedCluster;
import io.phasegate.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

  /** Returns the store of a table or queue host. */
  static Optional<StoreKind> findDurableStore(String host) {
    return Stream.of(StoreKind.TABLE, StoreKind.QUEUE)
        .filter(kind -> host.startsWith(ClusterLayouts.getSectionName(kind) + "-"))
        .findFirst();
  }

  /** Returns the number of replicas of each Raft or cache group of {@code node}. */
  static int getReplicaCount(SimulatedCluster cluster, SimulatedNode node) {
    return findDurableStore(node.getId())
        .map(kind -> cluster.getConfig().getStore(kind).replicaCount())
        .orElse(listGroup(cluster, node).size());
  }

  /** Returns whether {@code node} knows of a shard in which it and {@code peerId} take part. */
  static boolean sharesShard(SimulatedCluster cluster, SimulatedNode node, String peerId) {
    return findDurableStore(node.getId())
        .map(
            kind ->
                IntStream.range(0, cluster.getConfig().getStore(kind).shardCount())
                    .mapToObj(
                        shard -> Placement.listNodeIds(node.getPlacement().getShard(kind, shard)))
                    .anyMatch(nodeIds -> nodeIds.containsAll(List.of(node.getId(), peerId))))
        .orElse(true);
  }

  static List<SimulatedNode> listRelays(SimulatedCluster cluster) {
    return cluster.getNodes().stream().filter(node -> isRelayHost(node.getId())).toList();
  }

  static List<SimulatedNode> listGroup(SimulatedCluster cluster, SimulatedNode member) {
    String name = getGroupName(member.getId());
    return cluster.getNodes().stream().filter(node -> node.getId().startsWith(name)).toList();
  }
}
