package io.phasegate.internal.redis;

import io.lettuce.core.RedisClient;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.spi.CachePrimaries.Topology;
import io.phasegate.internal.spi.GrantedBatches;
import io.phasegate.internal.spi.PrimaryLease;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.PrimaryGrant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The connection to the server of one group's newest grant. Thread-safe. */
final class PrimaryGroup {
  private record GrantedServer(ServerConnection connection, CacheServer server) {}

  private final RedisClient client;
  private final Environment environment;
  private final PrimaryConfig config;
  private final PrimaryLease lease;
  private final int group;
  private final PrimaryDiscovery discovery;
  final GrantedBatches batches;
  private long grantEpoch;
  private @Nullable GrantedServer granted;

  /** Why the latest discovery has failed, or null. Only the coordinator discovers. */
  private volatile @Nullable PhasegateException discoveryFailure;

  PrimaryGroup(
      RedisClient client,
      Environment environment,
      PrimaryConfig config,
      PrimaryLease lease,
      int group) {
    this.client = client;
    this.environment = environment;
    this.config = config;
    this.lease = lease;
    this.group = group;
    this.discovery = new PrimaryDiscovery(client, environment, config);
    this.batches =
        new GrantedBatches(
            environment,
            lease,
            group,
            (grant, batch) -> callServer(grant, server -> server.runBatch(batch)));
  }

  PrimaryGrant getGrant() {
    return PrimaryLease.getGrant(lease.getState(), group);
  }

  /** Connects to the server of the lease's grant, and abandons the calls of an earlier grant. */
  void adoptGrant() {
    batches.failOutdatedBatches();
    findServer(getGrant());
  }

  /** Fails unless {@code grant} is the newest that this process knows, and has a server. */
  <T> CompletableFuture<T> callServer(
      PrimaryGrant grant, Function<CacheServer, CompletableFuture<T>> call) {
    return callGranted(grant, current -> call.apply(current.server()));
  }

  private <T> CompletableFuture<T> callGranted(
      PrimaryGrant grant, Function<GrantedServer, CompletableFuture<T>> call) {
    GrantedServer current = findServer(grant);
    return current == null
        ? CompletableFuture.failedFuture(GrantedBatches.createRefusal(group, getGrant()))
        : call.apply(current);
  }

  private synchronized @Nullable GrantedServer findServer(PrimaryGrant grant) {
    if (grant.getGrantEpoch() < grantEpoch) {
      return null;
    }
    boolean isVacant = grant.getMode() == PrimaryGrant.Mode.VACANT;
    if (isVacant || grant.getGrantEpoch() > grantEpoch) {
      if (granted != null) {
        granted.connection().close();
      }
      grantEpoch = grant.getGrantEpoch();
      granted = isVacant ? null : connectServer(grant);
    }
    return granted;
  }

  private GrantedServer connectServer(PrimaryGrant grant) {
    Address address =
        config.sentinels().isEmpty() ? config.getEndpoint() : Address.parse(grant.getAddress());
    ServerConnection connection =
        new ServerConnection(
            client,
            config.createUri(address, RedisCache.TIMEOUT),
            environment,
            grant.getReplicationId()
                + ":"
                + grant.getGrantEpoch()
                + ":"
                + grant.getKeptGrantEpoch(),
            (unused, info) -> {
              // The next connection tries again, because an endpoint can lag behind a failover.
              if (!info.getRunId().equals(grant.getRunId())) {
                throw new PhasegateException(
                    ErrorCode.UNAVAILABLE,
                    "cache server=%s has runId=%s instead of the granted %s"
                        .formatted(address, info.getRunId(), grant.getRunId()));
              }
            });
    FencedReplica replica = new FencedReplica(connection);
    return new GrantedServer(connection, new CacheServer(environment, replica, List.of(replica)));
  }

  CompletableFuture<?> checkGrantedServer(PrimaryGrant grant) {
    return callGranted(grant, current -> current.connection().checkCluster(getClusterId()))
        .thenRun(() -> checkListedOnce(grant.getAddress(), grant.getRunId()));
  }

  CompletableFuture<Topology> discoverTopology(PrimaryGrant grant) {
    return discovery
        .discoverTopology(
            grant,
            getClusterId(),
            () -> callGranted(grant, current -> current.connection().readInfo()))
        .thenApply(
            topology -> {
              checkListedOnce(topology.primary().address(), topology.primary().runId());
              return topology;
            })
        .whenComplete(
            (topology, error) ->
                discoveryFailure = error == null ? null : PhasegateException.from(error));
  }

  /** Also reports a group that serves, but whose next failover would not be found. */
  CompletableFuture<Void> checkDiscovery() {
    PhasegateException failure = discoveryFailure;
    return failure == null
        ? CompletableFuture.allOf()
        : CompletableFuture.failedFuture(
            new PhasegateException(
                failure.getCode(),
                "cache group=%d has mode=%s, and finds no usable primary: %s"
                    .formatted(
                        group + 1, getGrant().getMode(), failure.getFailure().getMessage())));
  }

  private long getClusterId() {
    return lease.getState().getCluster().getId();
  }

  /** A server has one control hash, so the first group that names it keeps it. */
  private void checkListedOnce(String address, String runId) {
    for (int other = 0; other < group; other++) {
      PrimaryGrant grant = PrimaryLease.getGrant(lease.getState(), other);
      if (grant.getMode() != PrimaryGrant.Mode.VACANT && grant.getRunId().equals(runId)) {
        throw ServerRequirements.createRefusal(
            Address.parse(address), "is also the primary of group=" + (other + 1));
      }
    }
  }
}
