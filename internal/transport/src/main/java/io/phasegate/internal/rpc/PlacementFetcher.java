package io.phasegate.internal.rpc;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.internal.protocol.GetPlacementRequest;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Asks nodes for a newer placement, at a limited rate, and merges their answers. Thread-safe. */
public final class PlacementFetcher {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MIN_REPLICA_INTERVAL = Duration.ofMillis(20);
  private static final int SOURCES_PER_SEARCH = 3;

  private final Environment environment;
  private final ChannelPool channels;
  private final ClusterConfig cluster;
  private final StoreKind kind;
  private final Supplier<List<NodeConfig>> sources;
  private final Supplier<Long> knownRevision;
  private final Duration minSearchInterval;
  private long nextReplicaQueryNanos;
  private long nextSearchNanos;
  private int searchCount;

  /** Creates a fetcher that merges the entries of {@code kind} into the map of {@code channels}. */
  public PlacementFetcher(
      Environment environment,
      ChannelPool channels,
      ClusterConfig cluster,
      StoreKind kind,
      Duration minSearchInterval) {
    this.environment = environment;
    this.channels = channels;
    this.cluster = cluster;
    this.kind = kind;
    StoreConfig store = cluster.getStore(kind);
    sources =
        channels
            .getPlacement()
            .deriveFromNodes(
                entries ->
                    Stream.of(
                            cluster.coordinator().nodes(),
                            entries.listNodes(kind, store),
                            store.addedNodes())
                        .flatMap(List::stream)
                        .toList());
    knownRevision =
        channels.getPlacement().deriveValue(entries -> entries.selectStore(kind).getRevision());
    this.minSearchInterval = minSearchInterval;
    nextReplicaQueryNanos = environment.getMonotonicNanos();
    nextSearchNanos = nextReplicaQueryNanos;
  }

  /** Asks the node of {@code channel}, unless one has just been asked. */
  public void queryReplica(RpcChannel channel) {
    long nowNanos = environment.getMonotonicNanos();
    synchronized (this) {
      if (nowNanos - nextReplicaQueryNanos < 0) {
        return;
      }
      nextReplicaQueryNanos = nowNanos + MIN_REPLICA_INTERVAL.toNanos();
    }
    queryNode(channel);
  }

  /**
   * Asks a few of the coordinators and the store's nodes, in turn, unless a search has just begun.
   */
  public void searchCluster() {
    long nowNanos = environment.getMonotonicNanos();
    int offset;
    synchronized (this) {
      if (nowNanos - nextSearchNanos < 0) {
        return;
      }
      nextSearchNanos = nowNanos + minSearchInterval.toNanos();
      offset = searchCount++;
    }
    List<NodeConfig> nodes = sources.get();
    int count = Math.min(SOURCES_PER_SEARCH, nodes.size());
    for (int index = 0; index < count; index++) {
      NodeConfig source =
          nodes.get(Math.floorMod(offset + index * nodes.size() / count, nodes.size()));
      queryNode(channels.getChannel(source.address()));
    }
  }

  private void queryNode(RpcChannel channel) {
    KnownPlacement placement = channels.getPlacement();
    channel
        .call(
            PlacementMethods.GET,
            GetPlacementRequest.newBuilder()
                .setStore(kind)
                .setKnownRevision(knownRevision.get())
                .build(),
            CALL_TIMEOUT)
        .thenAccept(
            map ->
                placement.merge(placement.getPlacement(cluster).selectPermittedEntries(kind, map)));
  }
}
