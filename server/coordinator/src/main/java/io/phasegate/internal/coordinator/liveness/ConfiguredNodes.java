package io.phasegate.internal.coordinator.liveness;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.coordinator.state.MemberRegistry;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.stream.Stream;

/** The nodes of the cluster file. One that has never registered may be partitioned. */
public final class ConfiguredNodes {
  private final List<NodeConfig> nodes;
  private final List<NodeConfig> cacheNodes;

  public ConfiguredNodes(ClusterConfig cluster) {
    nodes =
        Stream.concat(
                cluster.coordinator().nodes().stream(),
                cluster.stores().keySet().stream()
                    .flatMap(kind -> listBuiltInNodes(cluster, kind).stream()))
            .toList();
    cacheNodes = listBuiltInNodes(cluster, StoreKind.CACHE);
  }

  public List<NodeConfig> getNodes() {
    return nodes;
  }

  /** Returns the nodes that have neither registered nor been evicted. */
  public List<NodeConfig> listUnknownNodes(MemberRegistry members) {
    return nodes.stream().filter(node -> !members.isNodeKnown(node.id())).toList();
  }

  public List<String> selectNodeIds(EvictMembers command) {
    return nodes.stream()
        .filter(
            node ->
                node.id().equals(command.getInstance())
                    || node.address().host().equals(command.getHost()))
        .map(NodeConfig::id)
        .toList();
  }

  /**
   * Throws INVALID_ARGUMENT if another node has the address: it would form a majority by itself.
   */
  public void checkAddressUnused(ReplaceCacheReplica replacement, CacheReplicaMap replicaMap) {
    for (NodeConfig node : nodes) {
      if (!node.id().equals(replacement.getNodeId())
          && replicaMap
              .getReplacedAddressesOrDefault(node.id(), node.address().toString())
              .equalsIgnoreCase(Address.parse(replacement.getAddress()).toString())) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "address=" + replacement.getAddress() + " belongs to nodeId=" + node.id());
      }
    }
  }

  /** Throws NOT_FOUND unless {@code nodeId} is a built-in cache node. */
  public void checkCacheNode(String nodeId) {
    if (cacheNodes.stream().noneMatch(node -> node.id().equals(nodeId))) {
      throw new PhasegateException(
          ErrorCode.NOT_FOUND,
          "nodeId=" + nodeId + " is not a built-in cache node of the cluster file");
    }
  }

  private static List<NodeConfig> listBuiltInNodes(ClusterConfig cluster, StoreKind kind) {
    StoreConfig store = cluster.stores().get(kind);
    return store != null && store.type().equals(StoreConfig.BUILT_IN) ? store.nodes() : List.of();
  }
}
