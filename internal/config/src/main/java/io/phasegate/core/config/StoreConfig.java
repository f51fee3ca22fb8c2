package io.phasegate.core.config;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One store of a cluster.
 *
 * @param type {@link #BUILT_IN}, or the type of an adapter
 * @param options settings that the implementation defines and validates; an object node
 */
public record StoreConfig(
    String type, int shardCount, int replicaCount, List<NodeConfig> nodes, JsonNode options) {
  public static final String BUILT_IN = "built-in";

  public StoreConfig {
    nodes = List.copyOf(nodes);
  }

  /**
   * Returns the nodes that hold {@code shard}, with its preferred leader first. Replicas are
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

  /** Returns the shards of which {@code node} holds a replica, in ascending order. */
  public List<Integer> listShards(NodeConfig node) {
    return IntStream.range(0, shardCount)
        .filter(shard -> getReplicas(shard).contains(node))
        .boxed()
        .toList();
  }
}
