package io.phasegate.core.config;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One store of a cluster.
 *
 * @param type {@link #BUILT_IN}, or the type of an adapter
 * @param nodes the initial nodes, which decide the first placement and never change
 * @param options settings that the implementation defines and validates; an object node
 * @param addedNodes further nodes, which hold nothing until the coordinator moves replicas to them
 */
public record StoreConfig(
    String type,
    int shardCount,
    int replicaCount,
    List<NodeConfig> nodes,
    JsonNode options,
    List<NodeConfig> addedNodes) {
  public static final String BUILT_IN = "built-in";

  public StoreConfig {
    nodes = List.copyOf(nodes);
    addedNodes = List.copyOf(addedNodes);
  }

  public StoreConfig(
      String type, int shardCount, int replicaCount, List<NodeConfig> nodes, JsonNode options) {
    this(type, shardCount, replicaCount, nodes, options, List.of());
  }

  /** Returns the initial nodes, and then the added ones. */
  public List<NodeConfig> listAllNodes() {
    return Stream.concat(nodes.stream(), addedNodes.stream()).toList();
  }

  public Optional<NodeConfig> findNode(String nodeId) {
    return Stream.concat(nodes.stream(), addedNodes.stream())
        .filter(node -> node.id().equals(nodeId))
        .findFirst();
  }

  /**
   * Returns the nodes that first hold {@code shard}, with its preferred leader first. Replicas are
   * consecutive entries of {@code nodes}, so a node has few peers however large the store is.
   */
  public List<NodeConfig> getReplicas(int shard) {
    int leaderOffset = nodes.size() % replicaCount == 0 ? shard * replicaCount / nodes.size() : 0;
    return IntStream.range(0, replicaCount)
        .mapToObj(
            index ->
                nodes.get(
                    (shard * replicaCount + (index + leaderOffset) % replicaCount) % nodes.size()))
        .toList();
  }

  /** Returns the shards of which {@code node} first holds a replica, in ascending order. */
  public List<Integer> listShards(NodeConfig node) {
    return IntStream.range(0, shardCount)
        .filter(shard -> getReplicas(shard).contains(node))
        .boxed()
        .toList();
  }
}
