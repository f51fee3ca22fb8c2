package io.phasegate.internal.redis;

import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RecoveryState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replica groups of independent servers, each at a fixed address. */
final class FixedServerCache extends RedisCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(FixedServerCache.class);

  private final int replicaCount;
  private final List<CacheServer> servers;
  private volatile FleetState adoptedState = FleetState.getDefaultInstance();

  private FixedServerCache(
      RedisClient client,
      SendBatching batching,
      Environment environment,
      List<ServerConnection> connections,
      int replicaCount) {
    super(
        client,
        batching,
        replicaCount + " " + connections.stream().map(ServerConnection::describeDatabase).toList());
    this.replicaCount = replicaCount;
    List<FencedReplica> replicas = connections.stream().map(FencedReplica::new).toList();
    this.servers =
        IntStream.range(0, replicas.size())
            .mapToObj(
                shard -> {
                  int firstShard = shard - shard % replicaCount;
                  return new CacheServer(
                      environment,
                      replicas.get(shard),
                      replicas.subList(firstShard, firstShard + replicaCount));
                })
            .toList();
  }

  /**
   * Connects, and throws FAILED_PRECONDITION if a server is listed twice, or most servers of a
   * group are unsafe. Any other unsafe server counts as down.
   */
  static FixedServerCache open(List<List<RedisURI>> groups, Environment environment) {
    SendBatching batching = new SendBatching();
    RedisClient client = createClient(batching);
    ServerRegistry registry = new ServerRegistry();
    List<ServerConnection> connections =
        groups.stream()
            .flatMap(List::stream)
            .map(
                uri ->
                    new ServerConnection(
                        client,
                        RedisURI.builder(uri).withTimeout(TIMEOUT).build(),
                        environment,
                        registry))
            .toList();
    FixedServerCache cache =
        new FixedServerCache(client, batching, environment, connections, groups.get(0).size());
    try {
      int groupSize = groups.get(0).size();
      for (int index = 0; index < connections.size(); index += groupSize) {
        checkGroup(connections.subList(index, index + groupSize));
      }
      registry.checkNoDuplicate();
    } catch (PhasegateException e) {
      cache.close();
      throw e;
    }
    return cache;
  }

  private static void checkGroup(List<ServerConnection> group) {
    List<PhasegateException> refusals = new ArrayList<>();
    for (ServerConnection connection : group) {
      try {
        connection.getRunId().join();
      } catch (CompletionException e) {
        // An unreachable server is checked when it connects.
        if (PhasegateException.from(e).getCode() == ErrorCode.FAILED_PRECONDITION) {
          refusals.add(PhasegateException.from(e));
        }
      }
    }
    if (refusals.size() > group.size() / 2) {
      throw refusals.get(0);
    }
    refusals.forEach(
        refusal -> LOGGER.warn("Starting without one cache server: {}", refusal.getMessage()));
  }

  @Override
  <T> CompletableFuture<T> callServer(int shard, Function<CacheServer, CompletableFuture<T>> call) {
    return call.apply(servers.get(shard));
  }

  @Override
  CompletableFuture<?> sendFence(int shard, FleetState state) {
    return servers.get(shard).replica.raiseFence(state);
  }

  @Override
  public int getShardCount() {
    return servers.size();
  }

  @Override
  public int getReplicaCount() {
    return replicaCount;
  }

  @Override
  public void adoptState(FleetState state) {
    adoptedState = state;
  }

  @Override
  public CompletableFuture<EntryBatchResponse> runBatch(EntryBatch batch) {
    return checkServers(adoptedState, () -> servers.get(batch.getShard()).runBatch(batch));
  }

  @Override
  public CompletableFuture<RecoveryState> getRecoveryState(int shard) {
    return servers
        .get(shard)
        .replica
        .findFence()
        .thenApply(fence -> RecoveryState.newBuilder().setFence(fence).build());
  }
}
