package io.phasegate.internal.redis;

import io.lettuce.core.RedisClient;
import io.lettuce.core.codec.StringCodec;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.CachePrimaries.ServerStatus;
import io.phasegate.internal.spi.CachePrimaries.Topology;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.PrimaryGrant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Finds the primary of one group. Each probe has a new connection, because an open one stays with a
 * deposed primary after its endpoint has moved. Thread-safe.
 */
final class PrimaryDiscovery {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private record Probe(Address address, ServerInfo info) {
    ServerStatus toStatus() {
      return info.toStatus(address);
    }
  }

  private final RedisClient client;
  private final Environment environment;
  private final PrimaryConfig config;
  private final Sentinels sentinels;

  /** For the granted and the latest primary: {@link ServerInfo#getReplicationInputBytes}. */
  private final Map<String, Long> inputBytesByReplicationId = new ConcurrentHashMap<>();

  PrimaryDiscovery(RedisClient client, Environment environment, PrimaryConfig config) {
    this.client = client;
    this.environment = environment;
    this.config = config;
    this.sentinels = new Sentinels(client, environment, config);
  }

  /**
   * Implements {@code CachePrimaries.discoverTopology}.
   *
   * @param grantedInfo reads INFO on the open connection to the server of {@code grant}
   */
  CompletableFuture<Topology> discoverTopology(
      PrimaryGrant grant, long clusterId, Supplier<CompletableFuture<ServerInfo>> grantedInfo) {
    return findPrimary()
        .thenCompose(
            primary -> {
              ServerStatus status = primary.toStatus();
              inputBytesByReplicationId.keySet().retainAll(List.of(grant.getReplicationId()));
              inputBytesByReplicationId.put(
                  status.replicationId(), primary.info().getReplicationInputBytes());
              boolean isVacant = grant.getMode() == PrimaryGrant.Mode.VACANT;
              if (!isVacant && status.replicationId().equals(grant.getReplicationId())) {
                return CompletableFuture.completedFuture(new Topology(status, List.of()));
              }
              CompletableFuture<List<ServerStatus>> others =
                  !isVacant && status.previousReplicationId().equals(grant.getReplicationId())
                      ? findGrantedServer(grant, primary, grantedInfo)
                      : CompletableFuture.completedFuture(List.of());
              return checkCandidate(primary.address(), clusterId)
                  .thenCombine(others, (unused, servers) -> new Topology(status, servers));
            });
  }

  /** Returns the address at which clients reach the primary, without checking it. */
  CompletableFuture<Address> findPrimaryAddress() {
    return config.sentinels().isEmpty()
        ? CompletableFuture.completedFuture(config.getEndpoint())
        : sentinels.findPrimary();
  }

  /** After the command FAILOVER, the sentinels still name the server that is now a replica. */
  private CompletableFuture<Probe> findPrimary() {
    return findPrimaryAddress()
        .thenCompose(this::probeServer)
        .thenCompose(
            probe ->
                probe.info().isPrimary() || config.sentinels().isEmpty()
                    ? CompletableFuture.completedFuture(probe)
                    : probeServer(probe.info().getPrimaryAddress()))
        .thenApply(
            probe -> {
              if (!probe.info().isPrimary()) {
                throw ServerRequirements.createRefusal(probe.address(), "is a replica");
              }
              return probe;
            });
  }

  /**
   * An endpoint no longer leads to the granted server, but its successor lists it as a replica.
   * Omits it if a snapshot may have replaced its writes.
   */
  private CompletableFuture<List<ServerStatus>> findGrantedServer(
      PrimaryGrant grant, Probe primary, Supplier<CompletableFuture<ServerInfo>> grantedInfo) {
    long formerInputBytes = inputBytesByReplicationId.getOrDefault(grant.getReplicationId(), 0L);
    List<CompletableFuture<Probe>> probes = new ArrayList<>();
    probes.add(
        grantedInfo.get().thenApply(info -> new Probe(Address.parse(grant.getAddress()), info)));
    primary.info().listReplicas().forEach(replica -> probes.add(probeServer(replica)));
    CompletableFuture<List<ServerStatus>> found = new CompletableFuture<>();
    List<CompletableFuture<Void>> comparisons =
        probes.stream()
            .map(
                pending ->
                    pending.thenAccept(
                        probe -> {
                          if (probe.info().getRunId().equals(grant.getRunId())) {
                            found.complete(
                                probe.info().hasLoadedNoSnapshot(formerInputBytes)
                                    ? List.of(probe.toStatus())
                                    : List.of());
                          }
                        }))
            .toList();
    Futures.whenAllComplete(comparisons).whenComplete((unused, error) -> found.complete(List.of()));
    environment.schedule(PROBE_TIMEOUT, () -> found.complete(List.of()));
    return found;
  }

  private CompletableFuture<Probe> probeServer(Address address) {
    return client
        .connectAsync(StringCodec.UTF8, config.createUri(address, PROBE_TIMEOUT))
        .toCompletableFuture()
        .thenCompose(
            connection ->
                connection.async().info().whenComplete((info, error) -> connection.closeAsync()))
        .handle(
            (text, error) -> {
              if (error != null) {
                throw new PhasegateException(
                    ErrorCode.UNAVAILABLE,
                    "cache server=" + address + ": " + ServerConnection.describeCause(error));
              }
              ServerInfo info = ServerInfo.parseInfo(text);
              ServerRequirements.checkServer(address, info);
              return new Probe(address, info);
            });
  }

  /**
   * Fails unless the server runs this cluster's scripts, so that no grant names one that cannot.
   */
  private CompletableFuture<Void> checkCandidate(Address address, long clusterId) {
    ServerConnection connection =
        new ServerConnection(
            client,
            config.createUri(address, PROBE_TIMEOUT),
            environment,
            /* grantId= */ null,
            (unused, info) -> ServerRequirements.checkServer(address, info));
    return connection.checkCluster(clusterId).whenComplete((unused, error) -> connection.close());
  }
}
