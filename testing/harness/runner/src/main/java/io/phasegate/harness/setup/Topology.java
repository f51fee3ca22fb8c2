package io.phasegate.harness.setup;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;
import static java.util.Objects.requireNonNullElse;

import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.internal.node.NodeKind;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The cluster of a scenario. An omitted store does not exist. */
public record Topology(
    NetworkMode network,
    Duration sessionTimeout,
    Double minBackfillConcurrency,
    Duration repairDelay,
    NodeGroup coordinator,
    @Nullable NodeGroup table,
    @Nullable NodeGroup queue,
    @Nullable NodeGroup cache,
    @Nullable NodeGroup relay,
    Integer relayGroups,
    Duration batchInterval,
    ExternalServers servers) {
  /** How the processes are connected. */
  public enum NetworkMode {
    LOOPBACK,
    NAMESPACES,
    /** The network of several machines. */
    HOSTS
  }

  public Topology {
    network = requireNonNullElse(network, NetworkMode.LOOPBACK);
    sessionTimeout = requireNonNullElse(sessionTimeout, CoordinatorConfig.DEFAULT_SESSION_TIMEOUT);
    minBackfillConcurrency =
        requireNonNullElse(
            minBackfillConcurrency, CoordinatorConfig.DEFAULT_MIN_BACKFILL_CONCURRENCY);
    repairDelay = requireNonNullElse(repairDelay, CoordinatorConfig.DEFAULT_REPAIR_DELAY);
    requireSetting("coordinator", coordinator);
    relayGroups = requireNonNullElse(relayGroups, RelayConfig.DEFAULT_GROUP_COUNT);
    batchInterval = requireNonNullElse(batchInterval, Duration.ZERO);
    servers = requireNonNullElse(servers, ExternalServers.NONE);
    if (network != NetworkMode.LOOPBACK && !servers.isEmpty()) {
      throw new IllegalArgumentException("servers requires network=loopback");
    }
  }

  public Optional<NodeGroup> findGroup(NodeKind kind) {
    return Optional.ofNullable(
        switch (kind) {
          case COORDINATOR -> coordinator;
          case TABLE -> servers.postgres() == null ? table : null;
          case QUEUE -> servers.postgres() == null ? queue : null;
          case CACHE -> servers.hasRedis() ? null : cache;
          case RELAY -> relay;
        });
  }

  public boolean isMultiHost() {
    return network == NetworkMode.HOSTS;
  }
}
