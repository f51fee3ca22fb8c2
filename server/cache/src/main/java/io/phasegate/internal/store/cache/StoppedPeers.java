package io.phasegate.internal.store.cache;

import com.google.protobuf.StringValue;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.LeaderClient;
import io.phasegate.internal.rpc.NodeContext;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Asks the coordinator whether a peer that refuses connections has stopped, because a firewall can
 * reject the links of a whole group. Thread-safe.
 */
final class StoppedPeers {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final LeaderClient coordinator;

  /** A confirmation lasts through an outage of the coordinator. */
  private final Set<String> confirmedNodeIds = ConcurrentHashMap.newKeySet();

  StoppedPeers(NodeContext context, ChannelPool channels) {
    this.coordinator =
        new LeaderClient(context.environment(), channels, context.cluster().coordinator().nodes());
  }

  /** Completes with false if {@code nodeId} may be running, or the coordinator does not answer. */
  CompletableFuture<Boolean> confirmStop(String nodeId) {
    if (confirmedNodeIds.contains(nodeId)) {
      return CompletableFuture.completedFuture(true);
    }
    return coordinator
        .call(SessionMethods.IS_NODE_STOPPED, StringValue.of(nodeId), CALL_TIMEOUT, CALL_TIMEOUT)
        .handle(
            (answer, error) -> {
              boolean isStopped = error == null && answer.getValue();
              if (isStopped) {
                confirmedNodeIds.add(nodeId);
              }
              return isStopped;
            });
  }

  /** Records that {@code nodeId} has answered a call. */
  void recordAnswer(String nodeId) {
    confirmedNodeIds.remove(nodeId);
  }
}
