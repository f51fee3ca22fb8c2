package io.phasegate.internal.redis;

import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.FleetState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Makes the servers that a cluster has left refuse the processes that still use them. */
final class FormerServers {
  private FormerServers() {}

  static String formatAddress(RedisURI uri) {
    return "%s://%s:%d/%d"
        .formatted(
            uri.isSsl() ? "rediss" : "redis", uri.getHost(), uri.getPort(), uri.getDatabase());
  }

  /** Returns the {@code servers} that did not confirm it. */
  static List<String> retireServers(
      List<String> servers, long clusterId, List<RedisURI> currentUris, Environment environment) {
    FleetState.Builder state = FleetState.newBuilder();
    state.getClusterBuilder().setId(clusterId);
    RedisClient client = RedisCache.createClient(new SendBatching());
    try {
      List<CompletableFuture<Boolean>> results =
          servers.stream()
              .map(server -> retireServer(client, server, state.build(), currentUris, environment))
              .toList();
      return IntStream.range(0, servers.size())
          .filter(index -> !results.get(index).join())
          .mapToObj(servers::get)
          .toList();
    } finally {
      RedisCache.closeClient(client);
    }
  }

  /** No former credentials are stored, so it tries none, and then the first current server's. */
  private static CompletableFuture<Boolean> retireServer(
      RedisClient client,
      String server,
      FleetState state,
      List<RedisURI> currentUris,
      Environment environment) {
    RedisURI uri =
        RedisURI.builder(RedisURI.create(server)).withTimeout(RedisCache.TIMEOUT).build();
    return sendRetirement(client, uri, state, environment)
        .thenCompose(
            isRetired ->
                // A password that is protected by TLS is not sent without it.
                isRetired || currentUris.isEmpty() || (currentUris.get(0).isSsl() && !uri.isSsl())
                    ? CompletableFuture.completedFuture(isRetired)
                    : sendRetirement(
                        client,
                        RedisURI.builder(uri).withAuthentication(currentUris.get(0)).build(),
                        state,
                        environment));
  }

  private static CompletableFuture<Boolean> sendRetirement(
      RedisClient client, RedisURI uri, FleetState state, Environment environment) {
    return new ServerConnection(client, uri, environment, new ServerRegistry())
        .callFunction(new FunctionCall("retire_server"), state)
        .handle((reply, error) -> error == null);
  }
}
