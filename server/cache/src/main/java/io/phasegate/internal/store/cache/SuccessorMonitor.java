package io.phasegate.internal.store.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.Optional;

/**
 * The readiness of a node whose ID the replica map gives to another address. An operator who waits
 * for this node before restarting the next must wait for that successor's copy. Thread-safe.
 */
final class SuccessorMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final NodeConfig node;
  private final EventLoop eventLoop;
  private final ChannelPool channels;
  private final ReplicaFence fence;

  /** The generation of the map whose successor was complete in the latest poll, or 0. */
  private volatile long completeGeneration;

  SuccessorMonitor(NodeConfig node, EventLoop eventLoop, ChannelPool channels, ReplicaFence fence) {
    this.node = node;
    this.eventLoop = eventLoop;
    this.channels = channels;
    this.fence = fence;
  }

  /** Returns whether {@code replicaMap} has another node for this ID, or is about to. */
  boolean isReplaced(CacheReplicaMap replicaMap) {
    return replicaMap.getReplacedNodeId().equals(node.id()) || hasSuccessor(replicaMap);
  }

  /** Returns the generation of the newest map if that has another node for this ID, or else 0. */
  long getReplacedGeneration() {
    CacheReplicaMap replicaMap = fence.getHighestReceivedFence().getCacheReplicaMap();
    return hasSuccessor(replicaMap) ? replicaMap.getGeneration() : 0;
  }

  private boolean hasSuccessor(CacheReplicaMap replicaMap) {
    return replicaMap.containsReplacedAddresses(node.id()) && !fence.isInMap(replicaMap);
  }

  /** Call only if {@link #isReplaced}. */
  Optional<String> findUnreadyReason(CacheReplicaMap replicaMap) {
    if (replicaMap.getReplacedNodeId().equals(node.id())) {
      return Optional.of("the cache replica nodeId=" + node.id() + " is being replaced");
    }
    return completeGeneration == replicaMap.getGeneration()
        ? Optional.empty()
        : Optional.of(
            "nodeId=%1$s is replaced by address=%2$s, which is silent or has yet to copy the entries; restart no other replica. If that node is lost, run `phasegate cache replace %1$s %3$s`"
                .formatted(
                    node.id(), CacheDriver.getReplicaAddress(replicaMap, node), node.address()));
  }

  /** Polls until the event loop is closed. */
  void pollSuccessor() {
    CacheReplicaMap replicaMap = fence.getHighestReceivedFence().getCacheReplicaMap();
    if (!isReplaced(replicaMap)) {
      eventLoop.schedule(POLL_INTERVAL, this::pollSuccessor);
      return;
    }
    channels
        .getChannel(CacheDriver.getReplicaAddress(replicaMap, node))
        .call(CacheMethods.IS_COPY_COMPLETE, Empty.getDefaultInstance(), CALL_TIMEOUT)
        .whenComplete(
            (answer, error) -> {
              // Release 0.4.0 answers only the coordinator, and must not stall a rolling upgrade.
              boolean isComplete =
                  error == null
                      ? answer.getValue()
                      : PhasegateException.from(error).getCode() == ErrorCode.PERMISSION_DENIED;
              completeGeneration = isComplete ? replicaMap.getGeneration() : 0;
              eventLoop.schedule(POLL_INTERVAL, this::pollSuccessor);
            });
  }
}
