package io.phasegate.internal.relay;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.membership.DirectLinks;
import io.phasegate.internal.membership.PeerChecker;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.internal.protocol.LinkEvidence;
import io.phasegate.internal.protocol.RelayCheckRequest;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Checks a relay's links to nodes, once per check for all applications. Thread-safe. */
final class RelayLinkService {
  private record GroupResult(long checkId, CompletableFuture<LinkEvidence> evidence) {}

  private final NodeContext context;
  private final Map<String, PeerChecker> checkersByNodeId = new HashMap<>();
  private final Map<Integer, GroupResult> resultsByGroup = new HashMap<>();

  RelayLinkService(NodeContext context, ChannelPool channels) {
    this.context = context;
    for (StoreConfig store : context.cluster().stores().values()) {
      for (NodeConfig node : store.nodes()) {
        checkersByNodeId.put(
            node.id(),
            new PeerChecker(
                new DirectLinks(
                    context.transport(),
                    List.of(node),
                    address -> Optional.of(channels.getChannel(address)))));
      }
    }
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
    if (result == null || result.checkId() < check.getId()) {
      result =
          new GroupResult(
              check.getId(),
              checkNodes(
                  check,
                  context.cluster().listRelayedNodes(group).stream().map(NodeConfig::id).toList()));
      resultsByGroup.put(group, result);
    }
    return result.evidence();
  }

  private CompletableFuture<LinkEvidence> checkNodes(LinkCheck check, List<String> nodeIds) {
    CompletableFuture<LinkEvidence> result =
        CompletableFuture.completedFuture(
            LinkEvidence.newBuilder().setCheckId(check.getId()).build());
    for (String nodeId : nodeIds) {
      PeerChecker checker = checkersByNodeId.get(nodeId);
      if (checker == null) {
        throw new PhasegateException(
            ErrorCode.UNAVAILABLE,
            "nodeId=" + nodeId + " is not a store node of this relay's cluster file");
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
