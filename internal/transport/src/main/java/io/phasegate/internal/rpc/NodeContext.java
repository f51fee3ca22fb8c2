package io.phasegate.internal.rpc;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.rpc.Transport;
import java.nio.file.Path;

/**
 * What the service of a node receives at start-up. The service registers its methods in {@code
 * handlers}; the caller then listens on the node's address.
 */
public record NodeContext(
    ClusterConfig cluster,
    NodeConfig node,
    Environment environment,
    Transport transport,
    RpcHandlers handlers,
    MeterRegistry meterRegistry) {

  /** Creates a context with no handlers yet, whose meters are not exported. */
  public NodeContext(
      ClusterConfig cluster, NodeConfig node, Environment environment, Transport transport) {
    this(cluster, node, environment, transport, new RpcHandlers(), new CompositeMeterRegistry());
  }

  public Path getDataDirectory() {
    return cluster.dataDirectory().resolve(node.id());
  }
}
