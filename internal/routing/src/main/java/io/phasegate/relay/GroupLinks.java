package io.phasegate.relay;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.membership.DirectLinks;
import io.phasegate.internal.membership.Links;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.internal.protocol.RelayCheckRequest;
import io.phasegate.internal.routing.RelayMethods;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.protocol.CacheReplicaMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Checks a process's paths to the nodes of one group, with one call to a relay that checks its own
 * links. The next relay is asked about each node for which the previous one has passed no check for
 * about two intervals. After only one, a busy process would call all its relays, and so become
 * busier. Thread-safe.
 */
final class GroupLinks implements Links {
  /** One relay, and the latest checks of each node through it, by node index. */
  private static final class Route {
    final Supplier<RpcChannel> channel;
    final AtomicLongArray requestedCheckIds;
    final AtomicLongArray passedCheckIds;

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
  private final List<NodeConfig> nodes;
  private final List<Route> routes;

  GroupLinks(int group, List<NodeConfig> nodes, List<Supplier<RpcChannel>> relayChannels) {
    this.group = group;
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
    // The relay's timeout leaves the other half for the hop to the relay.
    RelayCheckRequest.Builder request =
        RelayCheckRequest.newBuilder()
            .setGroup(group)
            .setCheck(check.toBuilder().setTimeoutMillis(check.getTimeoutMillis() / 2));
    for (Route route : routes) {
      if (indexes.length == 0) {
        break;
      }
      int[] requestedIndexes = indexes;
      indexes =
          Arrays.stream(indexes)
              .filter(
                  index ->
                      route.recordRequest(index, check.getId()) > check.getMaxAgeMillis() * 2L / 5)
              .toArray();
      route
          .channel
          .get()
          .call(
              RelayMethods.CHECK_LINKS, request.build(), Duration.ofMillis(check.getMaxAgeMillis()))
          .thenAccept(
              evidence -> {
                for (int index : requestedIndexes) {
                  String nodeId = nodes.get(index).id();
                  long passedCheckId =
                      Math.min(
                          check.getId(),
                          evidence.getLaggingLinksOrDefault(nodeId, evidence.getCheckId()));
                  route.passedCheckIds.accumulateAndGet(index, passedCheckId, Math::max);
                  passListener.accept(nodeId, passedCheckId);
                }
              });
      request.clearNodeIds().addAllNodeIds(listNodeIds(indexes));
    }
    return nodeIds;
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
