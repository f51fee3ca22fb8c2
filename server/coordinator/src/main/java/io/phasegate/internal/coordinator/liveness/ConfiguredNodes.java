package io.phasegate.internal.coordinator.liveness;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.coordinator.state.MemberRegistry;
import io.phasegate.internal.membership.DirectLinks;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The nodes of the cluster file and of the placement. One that has never registered may be
 * partitioned.
 */
public final class ConfiguredNodes {
  private final Supplier<List<NodeConfig>> nodes;
  private final List<String> coordinatorIds;
  private final List<NodeConfig> cacheNodes;
  private final List<StoreKind> builtInStores;
  private final ClusterConfig cluster;
  private final KnownPlacement placement;

  public ConfiguredNodes(ClusterConfig cluster, KnownPlacement placement) {
    this.cluster = cluster;
    this.placement = placement;
    nodes =
        placement.deriveFromNodes(
            entries ->
                Stream.concat(
                        cluster.coordinator().nodes().stream(),
                        Placement.of(cluster, entries).listNodes().stream())
                    .toList());
    coordinatorIds = cluster.coordinator().nodes().stream().map(NodeConfig::id).toList();
    cacheNodes = listBuiltInNodes(cluster, StoreKind.CACHE);
    builtInStores =
        cluster.stores().keySet().stream()
            .filter(kind -> !listBuiltInNodes(cluster, kind).isEmpty())
            .toList();
  }

  public List<StoreKind> listBuiltInStores() {
    return builtInStores;
  }

  public List<NodeConfig> getNodes() {
    return nodes.get();
  }

  /** Returns the nodes that have neither registered nor been evicted. */
  public List<NodeConfig> listUnknownNodes(MemberRegistry members) {
    return getNodes().stream().filter(node -> !members.isNodeKnown(node.id())).toList();
  }

  /** A replaced cache node has the host of its replacement in {@code replicaMap}. */
  public List<String> selectNodeIds(EvictMembers command, CacheReplicaMap replicaMap) {
    return getNodes().stream()
        .filter(
            node ->
                node.id().equals(command.getInstance())
                    || DirectLinks.resolveAddress(node, replicaMap)
                        .host()
                        .equals(command.getHost()))
        .map(NodeConfig::id)
        .toList();
  }

  /** Returns the selected nodes whose replicas a repair can rebuild on others. */
  public List<String> selectStoreNodeIds(EvictMembers command, CacheReplicaMap replicaMap) {
    return selectNodeIds(command, replicaMap).stream()
        .filter(nodeId -> !coordinatorIds.contains(nodeId))
        .toList();
  }

  /**
   * Throws INVALID_ARGUMENT if another node has the address: it would form a majority by itself.
   */
  public void checkAddressUnused(ReplaceCacheReplica replacement, CacheReplicaMap replicaMap) {
    for (NodeConfig node : getNodes()) {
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

  /**
   * Throws PERMISSION_DENIED unless the caller has the role of the node that it claims to be. A
   * node that the cluster does not know yet needs the role that its service names.
   */
  public void checkRole(Predicate<Role> hasRole, MemberIdentity identity) {
    Optional<Role> role = findRole(identity.getInstance());
    if (Stream.of(Role.COORDINATOR, Role.TABLE, Role.QUEUE, Role.CACHE)
        .filter(candidate -> identity.getService().equalsIgnoreCase("phasegate-" + candidate))
        .filter(candidate -> role.orElse(candidate) == candidate)
        .noneMatch(hasRole)) {
      throw new PhasegateException(
          ErrorCode.PERMISSION_DENIED,
          "kind=NODE requires the certificate of a node with the role of nodeId=%s and service=%s"
              .formatted(identity.getInstance(), identity.getService()));
    }
  }

  private Optional<Role> findRole(String nodeId) {
    if (coordinatorIds.contains(nodeId)) {
      return Optional.of(Role.COORDINATOR);
    }
    return cluster.stores().keySet().stream()
        .filter(kind -> cluster.getStore(kind).findNode(nodeId).isPresent())
        .findFirst()
        .or(() -> placement.getEntries().findNode(nodeId).map(NodePlacement::getStore))
        .map(Role::forStore);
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
