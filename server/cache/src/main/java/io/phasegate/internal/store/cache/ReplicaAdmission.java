package io.phasegate.internal.store.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replacement out of its group until {@code cache replace}. The replica map lacks the
 * original addresses, so a process with the edited cluster file takes the replacement for a member,
 * and only the peers can tell. Thread-safe.
 */
final class ReplicaAdmission {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** A waiting replacement asks ten times a second. */
  private static final long WAIT_EXPIRY_NANOS = Duration.ofSeconds(3).toNanos();

  private record WaitingReplacement(
      String nodeId, String address, long generation, long endNanos) {}

  private final NodeContext context;
  private final ReplicaFence fence;
  private final boolean hasPeers;
  private final Set<String> refusingPeerIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean probing = new AtomicBoolean();
  private volatile boolean accepted;
  private volatile @Nullable WaitingReplacement waiting;

  ReplicaAdmission(NodeContext context, ReplicaFence fence, List<NodeConfig> peers) {
    this.context = context;
    this.fence = fence;
    this.hasPeers = !peers.isEmpty();
  }

  /** Records the outcome of a call that {@link CopySource} answers only for a member. */
  void recordAnswer(NodeConfig peer, @Nullable Throwable error) {
    if (error == null) {
      refusingPeerIds.remove(peer.id());
      accepted = true;
    } else if (PhasegateException.from(error).getCode() == ErrorCode.NOT_FOUND) {
      refusingPeerIds.add(peer.id());
    }
  }

  /** Throws UNAVAILABLE unless this replica may be part of a majority. */
  void checkAdmitted() {
    checkNotRefused();
    if (!accepted && hasPeers && !isNamedInMap()) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "no peer of the cache replica has accepted its address yet");
    }
  }

  /** Throws UNAVAILABLE while a peer knows this node's ID at another address. */
  void checkNotRefused() {
    if (!refusingPeerIds.isEmpty() && !isNamedInMap()) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "nodeId=%1$s has another address in its group; run `phasegate cache replace %1$s %2$s`"
              .formatted(context.node().id(), context.node().address()));
    }
  }

  /** Records that a node has asked for the entries of {@code peer} from another address. */
  void recordReplacement(NodeConfig peer, String address) {
    if (!probing.compareAndSet(false, true)) {
      return;
    }
    CacheReplicaMap replicaMap = getReplicaMap();
    context
        .transport()
        .probe(CacheDriver.getReplicaAddress(replicaMap, peer), PROBE_TIMEOUT)
        .whenComplete(
            (result, error) -> {
              if (result instanceof ProbeResult.Refused
                  || result instanceof ProbeResult.Unreachable) {
                waiting =
                    new WaitingReplacement(
                        peer.id(),
                        address,
                        replicaMap.getGeneration(),
                        context.environment().getMonotonicNanos() + WAIT_EXPIRY_NANOS);
              }
              probing.set(false);
            });
  }

  /**
   * A waiting replacement is ready although it is empty. If its predecessor is gone, this replica
   * must not restart, and so is unready in its stead.
   */
  Optional<String> findUnreadyReason() {
    return Optional.ofNullable(waiting)
        .filter(each -> each.generation() == getReplicaMap().getGeneration())
        .filter(each -> each.endNanos() - context.environment().getMonotonicNanos() > 0)
        .map(
            each ->
                "a restart would lose entries, because the replacement of nodeId=%1$s waits for `phasegate cache replace %1$s %2$s`"
                    .formatted(each.nodeId(), each.address()));
  }

  private boolean isNamedInMap() {
    return getReplicaMap()
        .getReplacedAddressesOrDefault(context.node().id(), "")
        .equals(context.node().address().toString());
  }

  private CacheReplicaMap getReplicaMap() {
    return fence.getHighestReceivedFence().getCacheReplicaMap();
  }
}
