package io.phasegate.harness.deployment;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.harness.process.PacketFilter;
import io.phasegate.internal.config.Placement;
import io.phasegate.protocol.StoreKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Decides which processes can reach a serving quorum of every shard, and so must see no error.
 *
 * @param downNodes the IDs of the nodes that are killed, paused or still recovering
 */
record Reachability(
    ClusterConfig cluster, Placement placement, Set<String> downNodes, List<PacketFilter> filters) {
  /** For a cluster in which no replica has moved. */
  Reachability(ClusterConfig cluster, Set<String> downNodes, List<PacketFilter> filters) {
    this(cluster, Placement.of(cluster), downNodes, filters);
  }

  boolean hasAllQuorums() {
    return hasAllQuorums(nodeId -> true);
  }

  private boolean hasAllQuorums(Predicate<String> isReachable) {
    return cluster.stores().entrySet().stream()
        .filter(entry -> entry.getValue().type().equals(StoreConfig.BUILT_IN))
        .allMatch(
            entry ->
                IntStream.range(0, entry.getValue().shardCount())
                    .allMatch(
                        shard ->
                            hasQuorum(
                                entry.getKey(),
                                placement.getReplicas(entry.getKey(), shard),
                                isReachable)));
  }

  /** Returns whether most replicas are down in a cache shard that {@code nodeId} replicates. */
  boolean lacksCacheMajority(String nodeId) {
    StoreConfig cache = cluster.stores().get(StoreKind.CACHE);
    return cache != null
        && cache.type().equals(StoreConfig.BUILT_IN)
        && IntStream.range(0, cache.shardCount())
            .mapToObj(cache::getReplicas)
            .filter(replicas -> replicas.stream().anyMatch(node -> node.id().equals(nodeId)))
            .anyMatch(replicas -> !hasQuorum(StoreKind.CACHE, replicas, unused -> true));
  }

  boolean reachesAllQuorums(String instance) {
    return hasAllQuorums(listReachableNodes(instance)::contains);
  }

  private Set<String> listReachableNodes(String instance) {
    RelayConfig relay = cluster.relay();
    Set<String> nodeIds = new HashSet<>();
    for (int group = 0; group < relay.groupCount(); group++) {
      List<String> callers =
          relay.nodes().isEmpty()
              ? List.of(instance)
              : relay.selectGroup(relay.nodes(), group).stream()
                  .map(NodeConfig::id)
                  .filter(
                      relayId -> !downNodes.contains(relayId) && areConnected(instance, relayId))
                  .toList();
      placement.listRelayedNodes(group).stream()
          .map(NodeConfig::id)
          .filter(nodeId -> callers.stream().anyMatch(caller -> areConnected(caller, nodeId)))
          .forEach(nodeIds::add);
    }
    return nodeIds;
  }

  private boolean hasQuorum(
      StoreKind kind, List<NodeConfig> replicas, Predicate<String> isReachable) {
    int majority = replicas.size() / 2 + 1;
    List<String> usable =
        replicas.stream()
            .map(NodeConfig::id)
            .filter(isReachable.and(nodeId -> !downNodes.contains(nodeId)))
            .toList();
    // Cache replicas do not talk to each other; a Raft leader needs links to a majority.
    return kind == StoreKind.CACHE
        ? usable.size() >= majority
        : usable.stream()
            .anyMatch(
                leader ->
                    usable.stream().filter(follower -> areConnected(leader, follower)).count()
                        >= majority);
  }

  private boolean areConnected(String first, String second) {
    return filters.stream().noneMatch(filter -> filter.separates(first, second));
  }
}
