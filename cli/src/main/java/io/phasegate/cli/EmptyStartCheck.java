package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.protocol.GetPlacementRequest;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Permits a shard to start empty only if it is not on other nodes: every node of its store answers,
 * and all have the same placement.
 */
final class EmptyStartCheck {
  private final ChannelPool channels;
  private final ClusterConfig cluster;
  private final StoreKind kind;
  private final Duration timeout;
  private final Map<String, CompletableFuture<Optional<PlacementMap>>> callsByNodeId =
      new TreeMap<>();
  private PlacementEntries newestEntries = PlacementEntries.EMPTY;

  private EmptyStartCheck(
      ChannelPool channels, ClusterConfig cluster, StoreKind kind, Duration timeout) {
    this.channels = channels;
    this.cluster = cluster;
    this.kind = kind;
    this.timeout = timeout;
  }

  /** Throws FAILED_PRECONDITION unless the store of {@code nodeId} passes. */
  static void checkStore(
      Transport transport, ClusterConfig cluster, String nodeId, Duration timeout) {
    try (ChannelPool channels = new ChannelPool(transport)) {
      cluster
          .stores()
          .forEach(
              (kind, store) -> {
                if (store.findNode(nodeId).isPresent()) {
                  new EmptyStartCheck(channels, cluster, kind, timeout).checkNodes(nodeId);
                }
              });
    }
  }

  private void checkNodes(String trustedNodeId) {
    int queriedCount;
    do {
      queriedCount = callsByNodeId.size();
      queryKnownNodes();
    } while (callsByNodeId.size() > queriedCount);

    List<String> requiredIds =
        callsByNodeId.keySet().stream()
            .filter(
                id ->
                    id.equals(trustedNodeId)
                        || newestEntries.getNodeState(id) != NodePlacement.State.REMOVED)
            .toList();
    refuseNodes(
        requiredIds.stream().filter(id -> findMap(id).isEmpty()).toList(),
        "do not answer, and may hold the shards. Start them, with empty data directories if their disks are lost");
    // A drained node that answers may keep the only copy of a shard.
    refuseNodes(
        callsByNodeId.keySet().stream()
            .filter(id -> findMap(id).filter(this::lacksMove).isPresent())
            .toList(),
        "have an older placement than other nodes, so the shards have moved. Stop those that were drained, and read the unready reasons of the others");
  }

  private void queryKnownNodes() {
    GetPlacementRequest request = GetPlacementRequest.newBuilder().setStore(kind).build();
    List<NodeConfig> nodes =
        Stream.of(
                Placement.of(cluster, newestEntries).listNodes(kind),
                cluster.getStore(kind).addedNodes())
            .flatMap(List::stream)
            .toList();
    for (NodeConfig node : nodes) {
      callsByNodeId.computeIfAbsent(
          node.id(),
          unused ->
              channels
                  .getChannel(node.address())
                  .call(PlacementMethods.GET, request, timeout)
                  .handle((map, error) -> Optional.ofNullable(map)));
    }
    for (String nodeId : callsByNodeId.keySet()) {
      findMap(nodeId).ifPresent(map -> newestEntries = newestEntries.merge(map));
    }
  }

  private Optional<PlacementMap> findMap(String nodeId) {
    return Optional.ofNullable(callsByNodeId.get(nodeId)).flatMap(CompletableFuture::join);
  }

  private boolean lacksMove(PlacementMap map) {
    return PlacementEntries.EMPTY.merge(map).selectNewer(newestEntries.toMap()).getShardsCount()
        > 0;
  }

  private static void refuseNodes(List<String> nodeIds, String reason) {
    if (!nodeIds.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION, "nothing was changed: nodes=" + nodeIds + " " + reason);
    }
  }
}
