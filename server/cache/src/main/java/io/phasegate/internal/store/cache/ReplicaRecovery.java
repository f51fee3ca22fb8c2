package io.phasegate.internal.store.cache;

import com.google.protobuf.UInt64Value;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;

/**
 * Gives a started replica its fence and start number, from the coordinator or from all its peers,
 * whichever answers first. Thread-safe.
 */
final class ReplicaRecovery {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final EventLoop eventLoop;
  private final List<NodeConfig> peers;
  private final ChannelPool channels;
  private final ReplicaFence fence;
  private final StartNumbers startNumbers;
  private final Runnable recoveryListener;

  /** The latest map that a peer has reported. The cluster file may lack its replacements. */
  private final AtomicReference<CacheReplicaMap> latestMap =
      new AtomicReference<>(CacheReplicaMap.getDefaultInstance());

  ReplicaRecovery(
      EventLoop eventLoop,
      List<NodeConfig> peers,
      ChannelPool channels,
      ReplicaFence fence,
      StartNumbers startNumbers,
      Runnable recoveryListener) {
    this.recoveryListener = recoveryListener;
    this.eventLoop = eventLoop;
    this.peers = peers;
    this.channels = channels;
    this.fence = fence;
    this.startNumbers = startNumbers;
  }

  /** Raises the fence. The first call also sets the start number and ends recovery. */
  synchronized void applyStart(ReplicaStart start) {
    if (fence.isRecovered()) {
      fence.raiseFence(start.fence());
      return;
    }
    startNumbers.setOwnNumber(start.startNumber());
    fence.recoverFence(start.fence());
    if (peers.isEmpty()) {
      startNumbers.markAnnounced();
    }
    peers.forEach(this::announceUntilReceived);
    recoveryListener.run();
  }

  /**
   * Asks until the replica is recovered. Every peer must answer, because any one may have missed a
   * step or an announcement.
   */
  void recoverFromPeers() {
    if (fence.isRecovered() || peers.isEmpty()) {
      return;
    }
    List<Address> addresses = listPeerAddresses();
    Futures.collectResults(
            addresses.stream()
                .map(address -> requestFence(address).thenApply(this::recordReplicaMap))
                .toList())
        .thenApply(
            fences -> Collections.max(fences, Comparator.comparingLong(FleetState::getEpoch)))
        .thenCombine(
            requestHighestStartNumber(addresses),
            (highestFence, highestNumber) -> new ReplicaStart(highestFence, highestNumber + 1))
        .whenComplete(
            (start, error) -> {
              // A replaced node may still run, but has missed the steps since.
              // A sealed map can have a successor that only the replacement knows.
              if (error == null
                  && addresses.equals(listPeerAddresses())
                  && !start.fence().getCacheReplicaMap().getSealed()) {
                applyStart(start);
              } else {
                eventLoop.schedule(RETRY_DELAY, this::recoverFromPeers);
              }
            });
  }

  private List<Address> listPeerAddresses() {
    CacheReplicaMap replicaMap = Objects.requireNonNull(latestMap.get());
    return peers.stream().map(peer -> CacheDriver.getReplicaAddress(replicaMap, peer)).toList();
  }

  private FleetState recordReplicaMap(FleetState peerFence) {
    latestMap.accumulateAndGet(
        peerFence.getCacheReplicaMap(),
        BinaryOperator.maxBy(Comparator.comparingLong(CacheReplicaMap::getGeneration)));
    return peerFence;
  }

  private CompletableFuture<Long> requestHighestStartNumber(List<Address> addresses) {
    return Futures.collectResults(
            addresses.stream()
                .map(
                    address ->
                        channels
                            .getChannel(address)
                            .call(
                                CacheMethods.GET_START_NUMBER,
                                Empty.getDefaultInstance(),
                                CALL_TIMEOUT)
                            .thenApply(UInt64Value::getValue))
                .toList())
        .thenApply(Collections::max);
  }

  /** Each peer passes the number on, so it reaches writers that cannot reach this replica. */
  private void announceUntilReceived(NodeConfig peer) {
    channels
        .getChannel(CacheDriver.getReplicaAddress(fence.getFence().getCacheReplicaMap(), peer))
        .call(
            CacheMethods.ANNOUNCE_START, UInt64Value.of(startNumbers.getOwnNumber()), CALL_TIMEOUT)
        .whenComplete(
            (unused, error) -> {
              if (error == null) {
                startNumbers.markAnnounced();
              } else {
                eventLoop.schedule(RETRY_DELAY, () -> announceUntilReceived(peer));
              }
            });
  }

  /**
   * Completes if this replica and enough peers for a majority have a fence of at least {@code
   * epoch}. Acknowledgements alone do not prove that. (1) A stores the fence and acknowledges. (2)
   * A restarts, and recovers the previous fence from B and C. (3) B acknowledges. A and C would
   * then accept stale writes. Once two replicas hold the fence at the same time, each recovers it
   * from the other.
   */
  CompletableFuture<Empty> checkFenceRecoverable(long epoch) {
    FleetState localFence = fence.getFence();
    checkFenceEpoch(localFence, epoch);
    CompletableFuture<Empty> result = new CompletableFuture<>();
    AtomicInteger missingPeerCount = new AtomicInteger((peers.size() + 1) / 2);
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (NodeConfig peer : peers) {
      calls.add(
          requestFence(CacheDriver.getReplicaAddress(localFence.getCacheReplicaMap(), peer))
              .thenAccept(
                  peerFence -> {
                    checkFenceEpoch(peerFence, epoch);
                    if (missingPeerCount.decrementAndGet() == 0) {
                      result.complete(Empty.getDefaultInstance());
                    }
                  }));
    }
    Futures.collectResults(calls)
        .handle(
            (unused, error) ->
                error == null
                    ? result.complete(Empty.getDefaultInstance())
                    : result.completeExceptionally(error));
    return result;
  }

  private static void checkFenceEpoch(FleetState replicaFence, long epoch) {
    if (replicaFence.getEpoch() < epoch) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "a cache replica has fenceEpoch=" + replicaFence.getEpoch() + ", below epoch=" + epoch);
    }
  }

  private CompletableFuture<FleetState> requestFence(Address address) {
    return channels
        .getChannel(address)
        .call(CacheMethods.GET_FENCE, Empty.getDefaultInstance(), CALL_TIMEOUT);
  }
}
