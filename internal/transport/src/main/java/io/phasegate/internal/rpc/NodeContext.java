package io.phasegate.internal.rpc;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * What the service of a node receives at start-up. The service registers its methods in {@code
 * handlers}; the caller then listens on the node's address.
 *
 * @param termination completes with the reason why the caller must end the node's process
 */
public record NodeContext(
    ClusterConfig cluster,
    NodeConfig node,
    Environment environment,
    Transport transport,
    RpcHandlers handlers,
    MeterRegistry meterRegistry,
    CompletableFuture<PhasegateException> termination) {
  /** Creates a context with no handlers yet, whose meters are not exported. */
  public NodeContext(
      ClusterConfig cluster, NodeConfig node, Environment environment, Transport transport) {
    this(
        cluster,
        node,
        environment,
        transport,
        new RpcHandlers(),
        new CompositeMeterRegistry(),
        new CompletableFuture<>());
  }

  /** Returns the role of this node's certificate, which it shares with its replicas. */
  public Role getRole() {
    return getRole(cluster, node);
  }

  public static Role getRole(ClusterConfig cluster, NodeConfig node) {
    return cluster.coordinator().nodes().contains(node)
        ? Role.COORDINATOR
        : cluster.stores().entrySet().stream()
            .filter(store -> store.getValue().listAllNodes().contains(node))
            .map(store -> Role.forStore(store.getKey()))
            .findFirst()
            .orElse(Role.RELAY);
  }

  /**
   * Requests the node's termination and throws NOT_ADMITTED, unless its build supports the cluster
   * version of {@code state}. Call it before the node stores or uses a state.
   */
  public void checkClusterVersion(FleetState state) {
    try {
      ClusterVersions.checkSupported(state, environment.getClusterVersions());
    } catch (PhasegateException refusal) {
      termination.complete(refusal);
      throw refusal;
    }
  }

  /** Requests the node's termination if the coordinator has refused it for its cluster versions. */
  public void terminateIfOutdated(Failure refusal) {
    if (refusal.getClusterVersion() != 0) {
      termination.complete(new PhasegateException(refusal));
    }
  }

  public Path getDataDirectory() {
    return cluster.dataDirectory().resolve(node.id());
  }
}
