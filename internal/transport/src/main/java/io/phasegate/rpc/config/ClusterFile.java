package io.phasegate.rpc.config;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.KubernetesConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.SecretSyntax;
import io.phasegate.internal.rpc.config.YamlFiles;
import io.phasegate.protocol.StoreKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The YAML form of a {@link ClusterConfig}. See docs/reference/configuration.md. */
public final class ClusterFile {
  private static final int DEFAULT_SHARDS_PER_NODE = 4;
  private static final int DEFAULT_REPLICA_COUNT = 3;

  private ClusterFile() {}

  /** Reads and validates {@code file}. Relative paths are resolved against the file's directory. */
  public static ClusterConfig load(Path file) {
    Document document = YamlFiles.readFile(file, Document.class);
    try {
      ClusterConfig cluster = document.toConfig(file.toAbsolutePath());
      ClusterValidator.validateCluster(cluster);
      return cluster;
    } catch (IllegalArgumentException e) {
      throw YamlFiles.createError(file, e.getMessage());
    }
  }

  /** Writes a file from which {@link #load} returns {@code cluster}, with absolute paths. */
  public static void save(Path file, ClusterConfig cluster) throws IOException {
    CoordinatorConfig coordinator = cluster.coordinator();
    RelayConfig relay = cluster.relay();
    Path tlsDirectory = cluster.tlsDirectory();
    YamlFiles.writeFile(
        file,
        new Document(
            cluster.name(),
            cluster.dataDirectory().toAbsolutePath().toString(),
            tlsDirectory == null ? null : tlsDirectory.toAbsolutePath().toString(),
            new CoordinatorSection(
                coordinator.sessionTimeout(),
                coordinator.probeEviction(),
                coordinator.hookCommand(),
                coordinator.hookUrl(),
                toSection(coordinator.hookKubernetes()),
                coordinator.minBackfillConcurrency(),
                coordinator.repairDelay(),
                coordinator.nodes()),
            toSection(cluster.stores().get(StoreKind.TABLE)),
            toSection(cluster.stores().get(StoreKind.QUEUE)),
            toSection(cluster.stores().get(StoreKind.CACHE)),
            relay.nodes().isEmpty()
                ? null
                : new RelaySection(relay.groupCount(), relay.batchInterval(), relay.nodes())));
  }

  private static @Nullable StoreSection toSection(@Nullable StoreConfig store) {
    return store == null
        ? null
        : new StoreSection(
            store.type(),
            store.shardCount(),
            store.replicaCount(),
            (ObjectNode) store.options(),
            store.nodes(),
            store.addedNodes().isEmpty() ? null : store.addedNodes());
  }

  private static @Nullable KubernetesSection toSection(@Nullable KubernetesConfig hook) {
    return hook == null
        ? null
        : new KubernetesSection(
            hook.apiServer(),
            hook.credentialsDirectory().toAbsolutePath().toString(),
            hook.namespaces());
  }

  private record Document(
      @Nullable String name,
      @Nullable String dataDirectory,
      @Nullable String tlsDirectory,
      @Nullable CoordinatorSection coordinator,
      @Nullable StoreSection table,
      @Nullable StoreSection queue,
      @Nullable StoreSection cache,
      @Nullable RelaySection relay) {
    ClusterConfig toConfig(Path file) {
      Map<StoreKind, StoreConfig> stores = new EnumMap<>(StoreKind.class);
      if (table != null) {
        stores.put(StoreKind.TABLE, table.toConfig(StoreKind.TABLE));
      }
      if (queue != null) {
        stores.put(StoreKind.QUEUE, queue.toConfig(StoreKind.QUEUE));
      }
      if (cache != null) {
        stores.put(StoreKind.CACHE, cache.toConfig(StoreKind.CACHE));
      }
      stores.replaceAll(
          (kind, store) -> SecretSyntax.resolvePaths(store, file.resolveSibling(".").normalize()));
      return new ClusterConfig(
          requireNonNullElse(name, "phasegate"),
          resolvePath(file, "dataDirectory", requireNonNullElse(dataDirectory, "data")),
          tlsDirectory == null ? null : resolvePath(file, "tlsDirectory", tlsDirectory),
          requireSetting("coordinator", coordinator).toConfig(file),
          stores,
          relay == null ? RelayConfig.NONE : relay.toConfig());
    }
  }

  private record CoordinatorSection(
      @Nullable Duration sessionTimeout,
      @Nullable Boolean probeEviction,
      @Nullable List<String> hookCommand,
      @Nullable String hookUrl,
      @Nullable KubernetesSection hookKubernetes,
      @Nullable Double minBackfillConcurrency,
      @Nullable Duration repairDelay,
      @Nullable List<NodeConfig> nodes) {
    CoordinatorConfig toConfig(Path file) {
      return new CoordinatorConfig(
          getItems("nodes", nodes),
          requireNonNullElse(sessionTimeout, CoordinatorConfig.DEFAULT_SESSION_TIMEOUT),
          requireNonNullElse(probeEviction, true),
          getItems("hookCommand", hookCommand),
          hookUrl,
          requireNonNullElse(
              minBackfillConcurrency, CoordinatorConfig.DEFAULT_MIN_BACKFILL_CONCURRENCY),
          hookKubernetes == null ? null : hookKubernetes.toConfig(file),
          requireNonNullElse(repairDelay, CoordinatorConfig.DEFAULT_REPAIR_DELAY));
    }
  }

  private record KubernetesSection(
      @Nullable String apiServer,
      @Nullable String credentialsDirectory,
      @Nullable List<String> namespaces) {
    KubernetesConfig toConfig(Path file) {
      String directorySetting = "hookKubernetes.credentialsDirectory";
      return new KubernetesConfig(
          requireSetting("hookKubernetes.apiServer", apiServer),
          resolvePath(
              file, directorySetting, requireSetting(directorySetting, credentialsDirectory)),
          getItems("hookKubernetes.namespaces", namespaces));
    }
  }

  private record StoreSection(
      @Nullable String type,
      @Nullable Integer shards,
      @Nullable Integer replicas,
      @Nullable ObjectNode options,
      @Nullable List<NodeConfig> nodes,
      @Nullable List<NodeConfig> addedNodes) {
    StoreConfig toConfig(StoreKind kind) {
      List<NodeConfig> storeNodes = getItems("nodes", nodes);
      int nodeCount = Math.max(1, storeNodes.size());
      int replicaCount = requireNonNullElse(replicas, nodeCount == 1 ? 1 : DEFAULT_REPLICA_COUNT);
      // A cache shard is one replica group; it has no log that a finer division would parallelize.
      int defaultShardCount =
          kind == StoreKind.CACHE
              ? nodeCount / Math.max(1, replicaCount)
              : storeNodes.size() * DEFAULT_SHARDS_PER_NODE;
      return new StoreConfig(
          requireNonNullElse(type, StoreConfig.BUILT_IN),
          requireNonNullElse(shards, Math.max(1, defaultShardCount)),
          replicaCount,
          storeNodes,
          requireNonNullElse(options, JsonNodeFactory.instance.objectNode()),
          getItems("addedNodes", addedNodes));
    }
  }

  private record RelaySection(
      @Nullable Integer groups,
      @Nullable Duration batchInterval,
      @Nullable List<NodeConfig> nodes) {
    RelayConfig toConfig() {
      return new RelayConfig(
          getItems("nodes", requireSetting("relay.nodes", nodes)),
          requireNonNullElse(groups, RelayConfig.DEFAULT_GROUP_COUNT),
          requireNonNullElse(batchInterval, Duration.ZERO));
    }
  }

  private static Path resolvePath(Path file, String name, String path) {
    if (path.startsWith("~")) {
      throw new IllegalArgumentException(
          name + "=" + path + " starts with ~, which is not expanded; write the absolute path");
    }
    return file.resolveSibling(path).normalize();
  }

  private static <T> List<T> getItems(String name, @Nullable List<T> items) {
    return items == null
        ? List.of()
        : items.stream()
            .map(item -> requireSetting("a value for each item of " + name, item))
            .toList();
  }
}
