package io.phasegate.rpc.config;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.KubernetesConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.rpc.Loopback;
import io.phasegate.protocol.StoreKind;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;

/** Checks the values of a cluster file. Store options are checked by the store's implementation. */
final class ClusterValidator {
  private static final int MAX_SHARD_COUNT = 16_384;
  private static final Duration MAX_BATCH_INTERVAL = Duration.ofMillis(50);
  private static final Duration MIN_SESSION_TIMEOUT = Duration.ofMillis(500);

  private static final Duration MIN_REPAIR_DELAY = Duration.ofSeconds(5);

  private ClusterValidator() {}

  static void validateCluster(ClusterConfig cluster) {
    CoordinatorConfig coordinator = cluster.coordinator();
    List<NodeConfig> nodes = new ArrayList<>(coordinator.nodes());
    checkReplicaCount("the number of coordinator.nodes", nodes.size());
    checkSetting(
        coordinator.sessionTimeout().compareTo(MIN_SESSION_TIMEOUT) >= 0,
        "coordinator.sessionTimeout="
            + coordinator.sessionTimeout().toMillis()
            + "ms is below "
            + MIN_SESSION_TIMEOUT.toMillis()
            + "ms");
    checkSetting(
        coordinator.minBackfillConcurrency() > 0
            && coordinator.minBackfillConcurrency() <= CoordinatorConfig.MAX_BACKFILL_CONCURRENCY,
        "coordinator.minBackfillConcurrency="
            + coordinator.minBackfillConcurrency()
            + " must be above 0 and at most "
            + CoordinatorConfig.MAX_BACKFILL_CONCURRENCY);
    checkSetting(
        coordinator.hookCommand().isEmpty() || coordinator.hookUrl() == null,
        "coordinator.hookCommand and coordinator.hookUrl exclude each other");
    checkSetting(
        coordinator.repairDelay().compareTo(MIN_REPAIR_DELAY) >= 0,
        "coordinator.repairDelay=%dms is below %dms"
            .formatted(coordinator.repairDelay().toMillis(), MIN_REPAIR_DELAY.toMillis()));
    validateKubernetesHook(coordinator);
    cluster.stores().values().forEach(store -> nodes.addAll(store.listAllNodes()));
    nodes.addAll(cluster.relay().nodes());
    validateNodes(nodes, cluster.tlsDirectory() != null);
    cluster.stores().forEach(ClusterValidator::validateStore);
    validateRelay(cluster.relay());
  }

  /** The first error omits {@code url}, which may hold a password. */
  private static void validateApiServer(String url) {
    checkSetting(
        url.matches("https://[\\w.:\\[\\]-]+/?"),
        "hookKubernetes.apiServer must be https://HOST or https://HOST:PORT");
    URI uri = URI.create(url);
    checkSetting(
        uri.getHost() != null && uri.getPort() <= 65535,
        "hookKubernetes.apiServer=" + url + " has an invalid host or port");
  }

  private static void validateKubernetesHook(CoordinatorConfig coordinator) {
    KubernetesConfig hook = coordinator.hookKubernetes();
    if (hook == null) {
      return;
    }
    validateApiServer(hook.apiServer());
    checkSetting(
        coordinator.hookCommand().isEmpty() && coordinator.hookUrl() == null,
        "coordinator.hookKubernetes excludes hookCommand and hookUrl");
    checkSetting(
        !hook.namespaces().isEmpty()
            && hook.namespaces().stream().allMatch(name -> name.matches("[a-z0-9][a-z0-9-]*")),
        "hookKubernetes.namespaces=" + hook.namespaces() + " must be one or more namespace names");
  }

  private static void validateRelay(RelayConfig relay) {
    checkSetting(
        relay.groupCount() >= 1, "relay.groups=" + relay.groupCount() + " must be at least 1");
    checkSetting(
        relay.nodes().isEmpty() || relay.nodes().size() / 2 >= relay.groupCount(),
        "relay.nodes has %d items, but must have at least 2 for each of groups=%d"
            .formatted(relay.nodes().size(), relay.groupCount()));
    checkSetting(
        relay.batchInterval().compareTo(MAX_BATCH_INTERVAL) <= 0,
        "relay.batchInterval=%dms is above %dms"
            .formatted(relay.batchInterval().toMillis(), MAX_BATCH_INTERVAL.toMillis()));
  }

  private static void validateNodes(List<NodeConfig> nodes, boolean usesTls) {
    Set<String> nodeIds = new HashSet<>();
    Set<Address> addresses = new HashSet<>();
    for (NodeConfig node : nodes) {
      String id = requireSetting("id of the node with address=" + node.address(), node.id());
      Address address = requireSetting("address of node=" + id, node.address());
      checkSetting(
          id.matches("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}"),
          "node id=\""
              + id
              + "\" must be 1 to 64 letters, digits, '_', '.' or '-', starting with a letter or digit");
      checkSetting(nodeIds.add(id), "node id=" + id + " is used twice");
      checkSetting(
          address.port() > 0, "address=" + address + " of node=" + id + " needs a port above 0");
      checkSetting(
          addresses.add(address), "address=" + address + " of node=" + id + " is used twice");
      checkSetting(
          node.httpPort() >= 0 && node.httpPort() <= 65535,
          "httpPort=" + node.httpPort() + " of node=" + id + " must be from 0 to 65535");
      checkSetting(
          node.httpPort() == 0 || addresses.add(new Address(address.host(), node.httpPort())),
          "httpPort=" + node.httpPort() + " of node=" + id + " is used twice");
      checkSetting(
          usesTls || Loopback.isLoopback(address),
          "address="
              + address
              + " of node="
              + id
              + " is not a loopback address, so tlsDirectory is required");
    }
  }

  private static void validateStore(StoreKind kind, StoreConfig store) {
    String section = kind.name().toLowerCase(Locale.ROOT);
    int nodeCount = store.nodes().size();
    checkSetting(
        store.addedNodes().isEmpty()
            || (store.type().equals(StoreConfig.BUILT_IN) && store.replicaCount() >= 3),
        section + ".addedNodes needs a built-in store with replicas of 3 or 5");
    if (!store.type().equals(StoreConfig.BUILT_IN)) {
      checkSetting(
          nodeCount == 0,
          section
              + ".nodes is not valid for type="
              + store.type()
              + "; its servers belong in "
              + section
              + ".options");
      return;
    }
    checkReplicaCount(section + ".replicas", store.replicaCount());
    checkSetting(
        nodeCount >= store.replicaCount(),
        section
            + ".nodes has "
            + nodeCount
            + " items, fewer than replicas="
            + store.replicaCount());
    checkSetting(
        store.shardCount() >= 1 && store.shardCount() <= MAX_SHARD_COUNT,
        section + ".shards=" + store.shardCount() + " must be from 1 to " + MAX_SHARD_COUNT);
    checkSetting(
        kind != StoreKind.CACHE || nodeCount == store.shardCount() * store.replicaCount(),
        "cache.nodes has "
            + nodeCount
            + " items, but must have replicas="
            + store.replicaCount()
            + " for each of shards="
            + store.shardCount());
    checkSpread(section, store, "host", node -> node.address().host());
    checkSpread(section, store, "zone", NodeConfig::resolveZone);
  }

  private static void checkSpread(
      String section,
      StoreConfig store,
      String domainName,
      Function<NodeConfig, String> domainGetter) {
    if (store.nodes().stream().map(domainGetter).distinct().count() >= store.replicaCount()) {
      for (int shard = 0; shard < store.shardCount(); shard++) {
        List<NodeConfig> replicas = store.getReplicas(shard);
        checkSetting(
            replicas.stream().map(domainGetter).distinct().count() == store.replicaCount(),
            section
                + " nodes "
                + replicas.stream().map(NodeConfig::id).toList()
                + " hold replicas of one shard and share a %1$s; list the nodes so that neighbours have different %1$ss"
                    .formatted(domainName));
      }
    }
  }

  private static void checkReplicaCount(String name, int count) {
    checkSetting(
        count == 1 || count == 3 || count == 5, name + " is " + count + ", but must be 1, 3 or 5");
  }

  private static void checkSetting(boolean valid, String problem) {
    if (!valid) {
      throw new IllegalArgumentException(problem);
    }
  }
}
