package io.phasegate.internal.store.driver;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.LeaderClient;
import io.phasegate.internal.rpc.PlacementFetcher;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a client for each shard of one store at the shard's current replicas. Thread-safe. */
final class ShardRouter implements AutoCloseable {
  /** Every client of a store that is down searches, and some of the calls go to the coordinator. */
  private static final Duration MIN_SEARCH_INTERVAL = Duration.ofSeconds(1);

  private final Environment environment;
  private final ChannelPool channelPool;
  private final StoreKind kind;
  private final StoreConfig config;
  private final KnownPlacement placement;
  private final PlacementFetcher fetcher;
  private final Map<Integer, ShardClient> shardClients = new ConcurrentHashMap<>();
  private final Runnable placementListener = this::updateClients;

  ShardRouter(
      Environment environment, ChannelPool channelPool, ClusterConfig cluster, StoreKind kind) {
    this.environment = environment;
    this.channelPool = channelPool;
    this.kind = kind;
    this.config = cluster.getStore(kind);
    this.placement = channelPool.getPlacement();
    this.fetcher =
        new PlacementFetcher(environment, channelPool, cluster, kind, MIN_SEARCH_INTERVAL);
    placement.addListener(placementListener);
  }

  ShardClient getClient(int shard) {
    ShardClient client = shardClients.get(shard);
    if (client == null) {
      client = shardClients.computeIfAbsent(shard, this::createClient);
      // The listener may have run during the creation.
      updateClient(shard, client);
    }
    return client;
  }

  List<NodeConfig> getReplicas(int shard) {
    return placement.getEntries().getReplicas(kind, config, shard);
  }

  private ShardClient createClient(int shard) {
    return new ShardClient(
        environment,
        new LeaderClient(environment, channelPool, shard, getReplicas(shard), fetcher),
        shard);
  }

  private void updateClients() {
    shardClients.forEach(this::updateClient);
  }

  /** The coordinator tells an application only about nodes, and a removed node holds no slot. */
  private void updateClient(int shard, ShardClient client) {
    client.getLeader().updateReplicas(() -> getReplicas(shard));
    if (getReplicas(shard).stream()
        .anyMatch(
            node ->
                placement.getEntries().getNodeState(node.id()) == NodePlacement.State.REMOVED)) {
      fetcher.searchCluster();
    }
  }

  @Override
  public void close() {
    placement.removeListener(placementListener);
  }
}
