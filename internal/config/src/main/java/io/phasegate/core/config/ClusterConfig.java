package io.phasegate.core.config;

import io.phasegate.core.Internal;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The topology that nodes, applications and operators share.
 *
 * @param dataDirectory the parent of each node's directory, which is named after the node ID
 * @param tlsDirectory the directory of the certificates; null only if every address is loopback
 * @param stores the stores that exist; a cluster need not have every kind
 */
public record ClusterConfig(
    String name,
    Path dataDirectory,
    @Nullable Path tlsDirectory,
    CoordinatorConfig coordinator,
    Map<StoreKind, StoreConfig> stores,
    RelayConfig relay) {
  public ClusterConfig {
    stores = Collections.unmodifiableMap(new TreeMap<>(stores));
  }

  /** Creates a cluster without relays. */
  public ClusterConfig(
      String name,
      Path dataDirectory,
      @Nullable Path tlsDirectory,
      CoordinatorConfig coordinator,
      Map<StoreKind, StoreConfig> stores) {
    this(name, dataDirectory, tlsDirectory, coordinator, stores, RelayConfig.NONE);
  }

  /** Returns the store of {@code kind}, or throws FAILED_PRECONDITION if the cluster has none. */
  public StoreConfig getStore(StoreKind kind) {
    StoreConfig store = stores.get(kind);
    if (store == null) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION, "cluster=" + name + " has no store of kind=" + kind);
    }
    return store;
  }

  /** Returns this cluster with {@code node} in place of the store node that has its ID. */
  @Internal
  public ClusterConfig replaceNode(NodeConfig node) {
    UnaryOperator<List<NodeConfig>> replacer =
        nodes -> nodes.stream().map(other -> other.id().equals(node.id()) ? node : other).toList();
    Map<StoreKind, StoreConfig> newStores = new TreeMap<>(stores);
    newStores.replaceAll(
        (kind, store) ->
            new StoreConfig(
                store.type(),
                store.shardCount(),
                store.replicaCount(),
                replacer.apply(store.nodes()),
                store.options(),
                replacer.apply(store.addedNodes())));
    return new ClusterConfig(name, dataDirectory, tlsDirectory, coordinator, newStores, relay);
  }

  /** Returns the sets of addresses to which an application sends each request together. */
  public List<List<Address>> listQuorumGroups() {
    StoreConfig cache = stores.get(StoreKind.CACHE);
    if (cache == null) {
      return List.of();
    }
    return IntStream.range(0, cache.nodes().size() / cache.replicaCount())
        .mapToObj(group -> cache.getReplicas(group).stream().map(NodeConfig::address).toList())
        .toList();
  }
}
