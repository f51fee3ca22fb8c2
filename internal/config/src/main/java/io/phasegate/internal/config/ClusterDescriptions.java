package io.phasegate.internal.config;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.protocol.ClusterDescription;
import io.phasegate.protocol.ClusterIdentity;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Converts between a {@link ClusterConfig} and the part of it that the coordinator publishes. */
public final class ClusterDescriptions {
  private ClusterDescriptions() {}

  public static ClusterDescription describeCluster(
      ClusterConfig cluster, ClusterIdentity identity) {
    ClusterDescription.Builder description =
        ClusterDescription.newBuilder()
            .setIdentity(identity)
            .setName(cluster.name())
            .addAllCoordinators(describeNodes(cluster.coordinator().nodes()))
            .setSessionTimeoutMillis(cluster.coordinator().sessionTimeout().toMillis())
            .addAllRelays(describeNodes(cluster.relay().nodes()))
            .setRelayGroupCount(cluster.relay().groupCount())
            .setRelayBatchIntervalMillis(cluster.relay().batchInterval().toMillis());
    cluster
        .stores()
        .forEach(
            (kind, store) ->
                description
                    .addStoresBuilder()
                    .setKind(kind)
                    .setType(store.type())
                    .setShardCount(store.shardCount())
                    .setReplicaCount(store.replicaCount())
                    .addAllNodes(describeNodes(store.nodes())));
    return description.build();
  }

  /**
   * Returns {@code local} with the nodes of {@code description}, and with each store that it lacks.
   *
   * @throws PhasegateException CLUSTER_MISMATCH if it lacks an external store
   */
  public static ClusterConfig completeConfig(ClusterConfig local, ClusterDescription description) {
    Map<StoreKind, StoreConfig> stores = new TreeMap<>(local.stores());
    for (ClusterDescription.Store store : description.getStoresList()) {
      stores.computeIfAbsent(store.getKind(), kind -> parseStore(store));
    }
    return new ClusterConfig(
        description.getName(),
        local.dataDirectory(),
        local.tlsDirectory(),
        new CoordinatorConfig(
            parseNodes(description.getCoordinatorsList()),
            Duration.ofMillis(description.getSessionTimeoutMillis())),
        stores,
        new RelayConfig(
            parseNodes(description.getRelaysList()),
            description.getRelayGroupCount(),
            Duration.ofMillis(description.getRelayBatchIntervalMillis())));
  }

  private static StoreConfig parseStore(ClusterDescription.Store store) {
    if (!store.getType().equals(StoreConfig.BUILT_IN)) {
      throw new PhasegateException(
          ErrorCode.CLUSTER_MISMATCH,
          "the cluster has %s.type=%s, whose credentials the coordinator does not publish; add that section to the cluster file, or call Builder.externalStore"
              .formatted(ClusterLayouts.getSectionName(store.getKind()), store.getType()));
    }
    return new StoreConfig(
        store.getType(),
        store.getShardCount(),
        store.getReplicaCount(),
        parseNodes(store.getNodesList()),
        JsonNodeFactory.instance.objectNode());
  }

  private static List<ClusterDescription.Node> describeNodes(List<NodeConfig> nodes) {
    return nodes.stream()
        .map(
            node ->
                ClusterDescription.Node.newBuilder()
                    .setId(node.id())
                    .setAddress(node.address().toString())
                    .build())
        .toList();
  }

  private static List<NodeConfig> parseNodes(List<ClusterDescription.Node> nodes) {
    return nodes.stream()
        .map(node -> new NodeConfig(node.getId(), Address.parse(node.getAddress()), 0))
        .toList();
  }
}
