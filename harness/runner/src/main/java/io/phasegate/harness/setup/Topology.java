package io.phasegate.harness.setup;

import static io.phasegate.rpc.config.YamlFiles.requireSetting;
import static java.util.Objects.requireNonNullElse;

import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.node.NodeKind;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The cluster of a scenario. An omitted store does not exist. */
public record Topology(
    NetworkMode network,
    Duration sessionTimeout,
    NodeGroup coordinator,
    @Nullable NodeGroup table,
    @Nullable NodeGroup queue,
    @Nullable NodeGroup cache) {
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
    requireSetting("coordinator", coordinator);
  }

  public Optional<NodeGroup> findGroup(NodeKind kind) {
    return Optional.ofNullable(
        switch (kind) {
          case COORDINATOR -> coordinator;
          case TABLE -> table;
          case QUEUE -> queue;
          case CACHE -> cache;
        });
  }

  public boolean isMultiHost() {
    return network == NetworkMode.HOSTS;
  }
}
