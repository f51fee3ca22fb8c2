package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.postgres.PostgresProvider;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.store.driver.SecretReferences;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.netty.NettyTransport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Keeps a command off a former primary, an empty database and another cluster's. */
final class ExpectedDatabase {
  /** Some commands must also work without the coordinator. */
  private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(3);

  private ExpectedDatabase() {}

  /**
   * Gives each PostgreSQL store the coordinator's state, or else the generation of the newest
   * server in its URL.
   *
   * @return the coordinator's state, if it answers and the cluster has a database or a cache
   */
  static Optional<FleetState> adoptState(
      Environment environment,
      NettyTransport transport,
      ClusterConfig cluster,
      Stores stores,
      boolean mayCreateSchema) {
    List<StoreKind> kinds =
        cluster.stores().keySet().stream()
            .filter(kind -> cluster.getStore(kind).type().equals(new PostgresProvider().getType()))
            .toList();
    if (kinds.isEmpty() && !cluster.stores().containsKey(StoreKind.CACHE)) {
      return Optional.empty();
    }
    Optional<FleetState> committed = findCommittedState(environment, transport, cluster);
    for (StoreKind kind : kinds) {
      FleetState state = committed.orElseGet(() -> surveyServers(cluster.getStore(kind)));
      if (state.getEpoch() > 0 || !mayCreateSchema) {
        stores.getStore(kind).adoptState(state);
      }
    }
    return committed;
  }

  private static Optional<FleetState> findCommittedState(
      Environment environment, NettyTransport transport, ClusterConfig cluster) {
    try (ChannelPool channels = new ChannelPool(transport)) {
      return new AdminClient(
              environment, channels, cluster, /* operator= */ "", COORDINATOR_TIMEOUT)
          .getStatus(/* format= */ "")
          .thenApply(status -> Optional.of(status.getCommittedState()))
          .exceptionally(
              error -> {
                PhasegateException failure = PhasegateException.from(error);
                if (failure.getCode() == ErrorCode.NOT_ADMITTED) {
                  throw failure;
                }
                return Optional.empty();
              })
          .join();
    }
  }

  private static FleetState surveyServers(StoreConfig config) {
    return FleetState.newBuilder()
        .setEpoch(PostgresProvider.readHighestEpoch(SecretReferences.resolveOptions(config)))
        .build();
  }
}
