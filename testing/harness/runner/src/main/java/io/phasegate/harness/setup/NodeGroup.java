package io.phasegate.harness.setup;

import static io.phasegate.harness.spec.Ranges.checkRange;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import java.util.List;

/**
 * The nodes of one kind. {@code shards}, {@code options} and {@code addedNodes}, which run but hold
 * nothing at first, apply only to stores.
 */
public record NodeGroup(
    Integer nodes,
    int addedNodes,
    Integer shards,
    ObjectNode options,
    List<String> jvmOptions,
    int memoryLimitMiB)
    implements ProcessGroup {
  private static final int REPLICA_COUNT = 3;

  public NodeGroup {
    nodes = requireNonNullElse(nodes, REPLICA_COUNT);
    checkRange("nodes", nodes, 1, MAX_INSTANCE_COUNT);
    checkRange("addedNodes", addedNodes, 0, MAX_INSTANCE_COUNT);
    shards = requireNonNullElse(shards, Math.max(1, nodes / REPLICA_COUNT));
    options = requireNonNullElse(options, JsonNodeFactory.instance.objectNode());
    jvmOptions = requireNonNullElse(jvmOptions, List.of());
    checkRange("memoryLimitMiB", memoryLimitMiB, 0, Integer.MAX_VALUE);
  }

  @Override
  public int getInstanceCount() {
    return nodes + addedNodes;
  }

  /** Returns the configuration of a store with these settings on {@code storeNodes}. */
  public StoreConfig createStoreConfig(List<NodeConfig> storeNodes) {
    return new StoreConfig(
        StoreConfig.BUILT_IN,
        shards,
        nodes == 1 ? 1 : REPLICA_COUNT,
        storeNodes.subList(0, nodes),
        options,
        storeNodes.subList(nodes, storeNodes.size()));
  }
}
