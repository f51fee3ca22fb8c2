package io.phasegate.store.cache;

import io.phasegate.core.runtime.EventLoop;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FleetState;
import io.phasegate.rpc.RpcChannel;
import io.phasegate.store.driver.CacheMethods;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;

/** Recovers a restarted replica's fence from its peers, for when the coordinator is unavailable. */
final class PeerFenceRecovery {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final EventLoop eventLoop;
  private final List<RpcChannel> peers;
  private final ReplicaFence fence;

  PeerFenceRecovery(EventLoop eventLoop, List<RpcChannel> peers, ReplicaFence fence) {
    this.eventLoop = eventLoop;
    this.peers = peers;
    this.fence = fence;
  }

  /**
   * Asks until the fence is recovered. Every peer must answer, because any one may have missed a
   * step.
   */
  void requestFences() {
    if (fence.isRecovered() || peers.isEmpty()) {
      return;
    }
    peers.stream()
        .map(peer -> peer.call(CacheMethods.GET_FENCE, Empty.getDefaultInstance(), CALL_TIMEOUT))
        .reduce(
            (first, second) ->
                first.thenCombine(
                    second, BinaryOperator.maxBy(Comparator.comparingLong(FleetState::getEpoch))))
        .orElseThrow()
        .whenComplete(
            (highestFence, error) -> {
              if (error == null) {
                fence.recoverFence(highestFence);
              } else {
                eventLoop.schedule(RETRY_DELAY, this::requestFences);
              }
            });
  }
}
