package io.phasegate.relay;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.membership.DirectLinks;
import io.phasegate.internal.membership.Links;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.internal.protocol.RelayCheckRequest;
import io.phasegate.internal.routing.RelayMethods;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Checks a process's paths to the nodes of one group, with one call to a relay that checks its own
 * links. The next relay is asked about each node for which the previous one has passed no check for
 * about two intervals. After only one, a busy process would call all its relays, and so become
 * busier. The first alternate is asked at once if the relay's answer names the node, and if it has
 * answered before, so that the call needs no handshake. Thread-safe.
 */
final class GroupLinks implements Links {
  /** One relay, and the latest checks of each node through it, by node index. */
  private static final class Route {
    final Supplier<RpcChannel> channel;
    final AtomicLongArray requestedCheckIds;
    final AtomicLongArray passedCheckIds;
    volatile boolean hasAnswered;

    Route(Supplier<RpcChannel> channel, int nodeCount) {
      this.channel = channel;
      requestedCheckIds = new AtomicLongArray(nodeCount);
      passedCheckIds = new AtomicLongArray(nodeCount);
    }

    /** Returns the age of the oldest requested check that the node has not passed since. */
    long recordRequest(int nodeIndex, long checkId) {
      long passedCheckId = passedCheckIds.get(nodeIndex);
      return checkId
          - requestedCheckIds.updateAndGet(
              nodeIndex, oldestId -> oldestId > passedCheckId ? oldestId : checkId);
    }
  }

  private final int group;
  private final int nodeIdsHash;
  private final List<NodeConfig> nodes;
  private final List<Route> routes;
  private final List<NodeRoute> nodeRoutes;

  GroupLinks(
      int group,
      List<NodeConfig> nodes,
      List<Supplier<RpcChannel>> relayChannels,
      List<NodeRoute> nodeRoutes) {
    this.nodeRoutes = nodeRoutes;
    this.group = group;
    this.nodeIdsHash = RelayMethods.hashNodeIds(nodes);
    this.nodes = nodes;
    this.routes = relayChannels.stream().map(channel -> new Route(channel, nodes.size())).toList();
  }

  @Override
  public List<String> checkLinks(
      Environment environment,
      LinkCheck check,
      CacheReplicaMap replicaMap,
      ObjLongConsumer<String> passListener) {
    int[] indexes =
        IntStream.range(0, nodes.size())
            .filter(index -> isChecked(nodes.get(index), check, replicaMap))
            .toArray();
    List<String> nodeIds = listNodeIds(indexes);
    for (int routeIndex = 0; routeIndex < routes.size() && indexes.length > 0; routeIndex++) {
      Route route = routes.get(routeIndex);
      int[] requestedIndexes = indexes;
      int[] overdueIndexes =
          Arrays.stream(indexes)
              .filter(
                  index ->
                      route.recordRequest(index, check.getId()) > check.getMaxAgeMillis() * 2L / 5)
              .toArray();
      CompletableFuture<int[]> lagging = callRelay(route, check, requestedIndexes, passListener);
      if (routeIndex == 0 && routes.size() > 1 && routes.get(1).hasAnswered) {
        lagging.thenAccept(
            laggingIndexes -> {
              int[] newIndexes =
                  Arrays.stream(laggingIndexes)
                      .filter(index -> Arrays.binarySearch(overdueIndexes, index) < 0)
                      .toArray();
              for (int index : newIndexes) {
                routes.get(1).recordRequest(index, check.getId());
              }
              if (newIndexes.length > 0) {
                callRelay(routes.get(1), check, newIndexes, passListener);
              }
            });
      }
      indexes = overdueIndexes;
    }
    for (int index : indexes) {
      // No alternate reaches the node, and its route searches the further relays.
      nodeRoutes
          .get(index)
          .call(
              SessionMethods.CHECK_PEER,
              Empty.getDefaultInstance(),
              Duration.ofMillis(check.getMaxAgeMillis()))
          .thenRun(() -> passListener.accept(nodes.get(index).id(), check.getId()));
    }
    return nodeIds;
  }

  /** Returns those of {@code indexes} whose nodes the relay answers with an older check. */
  private CompletableFuture<int[]> callRelay(
      Route route, LinkCheck check, int[] indexes, ObjLongConsumer<String> passListener) {
    // The relay's timeout leaves the other half for the hop to the relay.
    RelayCheckRequest.Builder request =
        RelayCheckRequest.newBuilder()
            .setGroup(group)
            .setNodeIdsHash(nodeIdsHash)
            .setCheck(check.toBuilder().setTimeoutMillis(check.getTimeoutMillis() / 2));
    if (!route.equals(routes.get(0))) {
      request.addAllNodeIds(listNodeIds(indexes));
    }
    return route
        .channel
        .get()
        .call(RelayMethods.CHECK_LINKS, request.build(), Duration.ofMillis(check.getMaxAgeMillis()))
        .thenApply(
            evidence -> {
              route.hasAnswered = true;
              IntStream.Builder laggingIndexes = IntStream.builder();
              for (int index : indexes) {
                String nodeId = nodes.get(index).id();
                long passedCheckId =
                    Math.min(
                        check.getId(),
                        evidence.getLaggingLinksOrDefault(nodeId, evidence.getCheckId()));
                route.passedCheckIds.accumulateAndGet(index, passedCheckId, Math::max);
                passListener.accept(nodeId, passedCheckId);
                if (passedCheckId < check.getId()) {
                  laggingIndexes.add(index);
                }
              }
              return laggingIndexes.build().toArray();
            });
  }

  /** A replaced cache replica is called directly. */
  private static boolean isChecked(NodeConfig node, LinkCheck check, CacheReplicaMap replicaMap) {
    return !check.getExcludedNodeIdsList().contains(node.id())
        && DirectLinks.resolveAddress(node, replicaMap).equals(node.address());
  }

  private List<String> listNodeIds(int[] indexes) {
    return Arrays.stream(indexes).mapToObj(index -> nodes.get(index).id()).toList();
  }
}
