package io.phasegate.internal.relay;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.membership.LinkKeepalive;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.PlacementFetcher;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** Keeps a relay's placement current. A relay has no session that could tell it. Thread-safe. */
final class RelayPlacement implements AutoCloseable {
  private static final Duration MIN_SEARCH_INTERVAL = Duration.ofMillis(100);

  private final NodeContext context;
  private final ChannelPool channels;
  private final int group;
  private final Map<StoreKind, PlacementFetcher> fetchers = new EnumMap<>(StoreKind.class);
  private volatile boolean closed;

  RelayPlacement(NodeContext context, ChannelPool channels) {
    this.context = context;
    this.channels = channels;
    ClusterConfig cluster = context.cluster();
    group = cluster.relay().nodes().indexOf(context.node()) % cluster.relay().groupCount();
    cluster.stores().keySet().stream()
        .filter(kind -> kind != StoreKind.CACHE && !cluster.getStore(kind).nodes().isEmpty())
        .forEach(
            kind ->
                fetchers.put(
                    kind,
                    new PlacementFetcher(
                        context.environment(), channels, cluster, kind, MIN_SEARCH_INTERVAL)));
  }

  /** Returns the channels to the nodes of this relay's group. */
  List<RpcChannel> listGroupChannels() {
    return getPlacement().listRelayedNodes(group).stream()
        .map(node -> channels.getChannel(node.address()))
        .toList();
  }

  void searchCluster() {
    fetchers.values().forEach(PlacementFetcher::searchCluster);
  }

  /** A relay with no traffic must also learn of new nodes before the last known one has gone. */
  void schedulePoll(int pollCount) {
    context
        .environment()
        .schedule(
            LinkKeepalive.INTERVAL,
            () -> {
              if (!closed) {
                fetchers.forEach((kind, fetcher) -> pollStore(kind, fetcher, pollCount));
                schedulePoll(pollCount + 1);
              }
            });
  }

  private void pollStore(StoreKind kind, PlacementFetcher fetcher, int pollCount) {
    List<NodeConfig> nodes = new ArrayList<>(getPlacement().listRelayedNodes(group));
    nodes.retainAll(new HashSet<>(getPlacement().listNodes(kind)));
    if (!nodes.isEmpty()) {
      fetcher.queryReplica(channels.getChannel(nodes.get(pollCount % nodes.size()).address()));
    }
  }

  private Placement getPlacement() {
    return channels.getPlacement().getPlacement(context.cluster());
  }

  @Override
  public void close() {
    closed = true;
  }
}
