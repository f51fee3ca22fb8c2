package io.phasegate.client;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.client.operation.BlockingCalls;
import io.phasegate.internal.config.ClusterDescriptions;
import io.phasegate.internal.membership.ClusterDiscovery;
import io.phasegate.internal.rpc.LocalIdentity;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The builder's settings from which a session gets its {@link ClusterConfig}. Not thread-safe. */
final class ClusterSource {
  final Map<StoreKind, StoreConfig> externalStores = new EnumMap<>(StoreKind.class);
  @Nullable ClusterConfig cluster;
  @Nullable Path tlsDirectory;

  void setCoordinators(List<String> addresses) {
    List<NodeConfig> nodes;
    try {
      nodes =
          addresses.stream()
              .map(address -> new NodeConfig(address, Address.parse(address), 0))
              .toList();
    } catch (IllegalArgumentException e) {
      throw new PhasegateException(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
    cluster =
        new ClusterConfig(
            "phasegate",
            Path.of(""),
            null,
            new CoordinatorConfig(nodes, CoordinatorConfig.DEFAULT_SESSION_TIMEOUT),
            Map.of());
  }

  /** Returns whether the settings name only the coordinators, which then supply the stores. */
  boolean needsDiscovery() {
    return requireNonNull(cluster).stores().isEmpty();
  }

  ClusterConfig getLocalConfig() {
    ClusterConfig base = requireNonNull(cluster);
    Map<StoreKind, StoreConfig> stores = new TreeMap<>(base.stores());
    stores.putAll(externalStores);
    return new ClusterConfig(
        base.name(),
        base.dataDirectory(),
        tlsDirectory == null ? base.tlsDirectory() : tlsDirectory,
        base.coordinator(),
        stores,
        base.relay());
  }

  /**
   * Blocks until the coordinator's leader has described the cluster, or {@code timeout} has passed.
   */
  ClusterConfig discoverConfig(Duration timeout) {
    ClusterConfig local = getLocalConfig();
    try (SystemEnvironment environment = new SystemEnvironment();
        Transport transport = NettyTransport.create(local, Role.APPLICATION, 1)) {
      transport.setIdentity(LocalIdentity.UNKNOWN);
      return ClusterDescriptions.completeConfig(
          local,
          BlockingCalls.awaitResult(
              () ->
                  ClusterDiscovery.start(environment, transport, local.coordinator().nodes())
                      .getResult(timeout)));
    }
  }
}
