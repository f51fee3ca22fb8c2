package io.phasegate.internal.redis;

import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.netty.channel.ConnectTimeoutException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.FleetState;
import java.net.ConnectException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes the servers that a cluster has left refuse the processes that still use them. */
final class FormerServers {
  private static final String SEPARATOR = ",";

  private FormerServers() {}

  /** Returns the URI without credentials, followed by those of its sentinels. */
  static String formatAddress(PrimaryConfig server) {
    return Stream.concat(Stream.of(server.uri()), server.sentinels().stream())
        .map(FormerServers::formatUri)
        .collect(Collectors.joining(SEPARATOR));
  }

  private static String formatUri(RedisURI uri) {
    return "%s://%s:%d/%d"
        .formatted(
            uri.isSsl() ? "rediss" : "redis", uri.getHost(), uri.getPort(), uri.getDatabase());
  }

  /** Returns the {@code servers} that neither confirmed it nor refuse connections. */
  static List<String> retireServers(
      List<String> servers,
      long clusterId,
      List<PrimaryConfig> knownServers,
      Environment environment) {
    FleetState.Builder state = FleetState.newBuilder();
    state.getClusterBuilder().setId(clusterId);
    RedisClient client = RedisCache.createClient(new SendBatching());
    try {
      List<CompletableFuture<Boolean>> results =
          servers.stream()
              .map(server -> retireServer(client, server, state.build(), knownServers, environment))
              .toList();
      return IntStream.range(0, servers.size())
          .filter(index -> !results.get(index).join())
          .mapToObj(servers::get)
          .toList();
    } finally {
      RedisCache.closeClient(client);
    }
  }

  /**
   * Tries no credentials, and then the server's in {@code knownServers}, or else the first one's.
   */
  private static CompletableFuture<Boolean> retireServer(
      RedisClient client,
      String server,
      FleetState state,
      List<PrimaryConfig> knownServers,
      Environment environment) {
    List<RedisURI> uris = Stream.of(server.split(SEPARATOR)).map(RedisURI::create).toList();
    PrimaryConfig anonymous = new PrimaryConfig(uris.get(0), uris.subList(1, uris.size()));
    Optional<PrimaryConfig> credentials =
        knownServers.stream()
            .filter(known -> formatAddress(known).equals(server))
            .findFirst()
            .or(() -> knownServers.stream().findFirst());
    return sendRetirement(client, anonymous, state, environment)
        .thenCompose(
            isRetired ->
                isRetired || credentials.isEmpty()
                    ? CompletableFuture.completedFuture(isRetired)
                    : sendRetirement(
                        client, addCredentials(anonymous, credentials.get()), state, environment));
  }

  private static PrimaryConfig addCredentials(PrimaryConfig server, PrimaryConfig known) {
    return new PrimaryConfig(
        addCredentials(server.uri(), List.of(known.uri())),
        server.sentinels().stream().map(uri -> addCredentials(uri, known.sentinels())).toList());
  }

  /** A password that is protected by TLS is not sent without it. */
  private static RedisURI addCredentials(RedisURI uri, List<RedisURI> knownUris) {
    return knownUris.stream()
        .findFirst()
        .filter(known -> uri.isSsl() || !known.isSsl())
        .map(known -> RedisURI.builder(uri).withAuthentication(known).build())
        .orElse(uri);
  }

  private static CompletableFuture<Boolean> sendRetirement(
      RedisClient client, PrimaryConfig server, FleetState state, Environment environment) {
    return new PrimaryDiscovery(client, environment, server)
        .findPrimaryAddress()
        .thenCompose(
            address -> {
              ServerConnection connection =
                  new ServerConnection(
                      client,
                      server.createUri(address, RedisCache.TIMEOUT),
                      environment,
                      /* grantId= */ null,
                      (unused, info) -> ServerRequirements.checkServer(address, info));
              return connection
                  .getRunId()
                  .thenCompose(
                      runId -> connection.callFunction(new FunctionCall("retire_server"), state));
            })
        .handle((reply, error) -> error == null || isStopped(error));
  }

  /** A stopped server has no fence after its next start. */
  private static boolean isStopped(Throwable error) {
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
        .anyMatch(
            cause ->
                cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException));
  }
}
