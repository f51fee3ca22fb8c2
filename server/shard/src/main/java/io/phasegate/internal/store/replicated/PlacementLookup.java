package io.phasegate.internal.store.replicated;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.protocol.GetPlacementRequest;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Asks the coordinators and the store's other nodes for the map when a node starts. On an empty or
 * old disk the node has no replica of a shard that has moved to it, so no replica can show that the
 * node lacks data. Confined to the placement loop, except {@link #isComplete}.
 */
final class PlacementLookup implements AutoCloseable {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final NodeContext context;
  private final StoreKind kind;
  private final EventLoop loop;
  private final StoredPlacement stored;
  private final Predicate<PlacementMap> merger;
  private final BooleanSupplier needsNewerMap;
  private final ChannelPool channels;
  private final Set<String> answeredNodeIds = new HashSet<>();
  private volatile boolean complete;

  /**
   * Creates a lookup that has not started.
   *
   * @param merger stores and applies a map, and returns false if it has not
   * @param needsNewerMap whether to continue after the lookup is complete
   */
  PlacementLookup(
      NodeContext context,
      StoreKind kind,
      EventLoop loop,
      StoredPlacement stored,
      Predicate<PlacementMap> merger,
      BooleanSupplier needsNewerMap) {
    this.context = context;
    this.kind = kind;
    this.loop = loop;
    this.stored = stored;
    this.merger = merger;
    this.needsNewerMap = needsNewerMap;
    channels = new ChannelPool(context.transport());
    // A store of one replica has no moves.
    complete = context.cluster().getStore(kind).replicaCount() == 1;
  }

  boolean isComplete() {
    return complete;
  }

  void markComplete() {
    complete = true;
  }

  /** Asks one coordinator and one store node in each round, beginning with this node's peers. */
  void runRound(int round) {
    if (complete && !needsNewerMap.getAsBoolean()) {
      channels.close();
      return;
    }
    loop.schedule(ROUND_INTERVAL, () -> runRound(round + 1));
    for (List<NodeConfig> nodes :
        List.of(context.cluster().coordinator().nodes(), listStoreNodes())) {
      if (!nodes.isEmpty()) {
        queryNode(nodes.get(round % nodes.size()));
      }
    }
  }

  private List<NodeConfig> listStoreNodes() {
    Placement placement = stored.getPlacement();
    StoreConfig store = context.cluster().getStore(kind);
    Stream<NodeConfig> peers =
        IntStream.range(0, store.shardCount())
            .mapToObj(shard -> placement.getReplicas(kind, shard))
            .filter(replicas -> containsNode(replicas, context.node()))
            .flatMap(List::stream);
    return Stream.of(peers, placement.listNodes(kind).stream(), store.addedNodes().stream())
        .flatMap(Function.identity())
        .filter(node -> !node.id().equals(context.node().id()))
        .distinct()
        .toList();
  }

  private void queryNode(NodeConfig source) {
    GetPlacementRequest request =
        GetPlacementRequest.newBuilder()
            .setStore(kind)
            .setNeedsLeader(true)
            .setKnownRevision(stored.getPlacement().getRevision())
            .build();
    channels
        .getChannel(source.address())
        .call(PlacementMethods.GET, request, CALL_TIMEOUT)
        .thenAcceptAsync(
            map -> {
              if (merger.test(map)) {
                answeredNodeIds.add(source.id());
                if (context.cluster().coordinator().nodes().contains(source) || isInformed()) {
                  markComplete();
                }
              }
            },
            loop);
  }

  /**
   * Returns whether the store's nodes have reported every move to this node. One that has begun is
   * known to a majority of the shard's holders before it can end, and any other node may have an
   * old disk. A map that omits this node may precede it.
   */
  private boolean isInformed() {
    Placement placement = stored.getPlacement();
    return containsNode(placement.listNodes(kind), context.node())
        && IntStream.range(0, context.cluster().getStore(kind).shardCount())
            .mapToObj(shard -> placement.getReplicas(kind, shard))
            .allMatch(
                holders ->
                    containsNode(holders, context.node())
                        || 2
                                * holders.stream()
                                    .map(NodeConfig::id)
                                    .filter(answeredNodeIds::contains)
                                    .count()
                            > holders.size());
  }

  private static boolean containsNode(List<NodeConfig> nodes, NodeConfig expected) {
    return nodes.stream().anyMatch(node -> node.id().equals(expected.id()));
  }

  @Override
  public void close() {
    channels.close();
  }
}
