package io.phasegate.internal.relay;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.membership.DirectLinks;
import io.phasegate.internal.membership.PeerChecker;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.internal.protocol.LinkEvidence;
import io.phasegate.internal.protocol.RelayCheckRequest;
import io.phasegate.internal.routing.RelayMethods;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Checks a relay's links to nodes, once per check for all applications. Thread-safe. */
final class RelayLinkService {
  private record GroupResult(
      long checkId, int nodeIdsHash, CompletableFuture<LinkEvidence> evidence) {}

  private final NodeContext context;
  private final RelayPlacement placement;
  private final Supplier<Map<String, PeerChecker>> checkersByNodeId;
  private final Map<Integer, GroupResult> resultsByGroup = new HashMap<>();

  RelayLinkService(NodeContext context, ChannelPool channels, RelayPlacement placement) {
    this.context = context;
    this.placement = placement;
    checkersByNodeId =
        channels.getPlacement().deriveFromNodes(entries -> createCheckers(channels, entries));
  }

  private Map<String, PeerChecker> createCheckers(ChannelPool channels, PlacementEntries entries) {
    Map<String, PeerChecker> checkers = new HashMap<>();
    for (NodeConfig node : Placement.of(context.cluster(), entries).listNodes()) {
      checkers.put(
          node.id(),
          new PeerChecker(
              new DirectLinks(
                  context.transport(),
                  () -> List.of(node),
                  address -> Optional.of(channels.getChannel(address)))));
    }
    return checkers;
  }

  synchronized CompletableFuture<LinkEvidence> checkLinks(RelayCheckRequest request) {
    LinkCheck check = request.getCheck();
    int group = request.getGroup();
    int groupCount = context.cluster().relay().groupCount();
    if (group < 0 || group >= groupCount) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "group=" + group + " must be below groupCount=" + groupCount);
    }
    if (request.getNodeIdsCount() > 0) {
      return checkNodes(check, request.getNodeIdsList());
    }
    GroupResult result = resultsByGroup.get(group);
    if (result == null
        || result.checkId() < check.getId()
        || result.nodeIdsHash() != request.getNodeIdsHash()) {
      List<NodeConfig> nodes =
          context
              .transport()
              .getPlacement()
              .getPlacement(context.cluster())
              .listRelayedNodes(group);
      if (RelayMethods.hashNodeIds(nodes) != request.getNodeIdsHash()) {
        // The application takes each of its nodes that the evidence does not name as passed.
        placement.searchCluster();
        throw new PhasegateException(
            ErrorCode.UNAVAILABLE, "this relay knows other nodes of group=" + group);
      }
      result =
          new GroupResult(
              check.getId(),
              request.getNodeIdsHash(),
              checkNodes(check, nodes.stream().map(NodeConfig::id).toList()));
      resultsByGroup.put(group, result);
    }
    return result.evidence();
  }

  private CompletableFuture<LinkEvidence> checkNodes(LinkCheck check, List<String> nodeIds) {
    CompletableFuture<LinkEvidence> result =
        CompletableFuture.completedFuture(
            LinkEvidence.newBuilder().setCheckId(check.getId()).build());
    for (String nodeId : nodeIds) {
      PeerChecker checker = checkersByNodeId.get().get(nodeId);
      if (checker == null) {
        placement.searchCluster();
        throw new PhasegateException(
            ErrorCode.UNAVAILABLE,
            "nodeId=" + nodeId + " is not a store node that this relay knows");
      }
      result =
          result.thenCombine(
              checker.checkLinks(
                  context.environment(), check, CacheReplicaMap.getDefaultInstance()),
              PeerChecker::mergeEvidence);
    }
    return result;
  }
}
