package io.phasegate.internal.store.cache;

import com.google.protobuf.StringValue;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryCopyRequest;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replacement out of its group until {@code cache replace}. The replica map lacks the
 * original addresses, so a process with the edited cluster file takes the replacement for a member,
 * and only the peers can tell. Thread-safe.
 */
final class ReplicaAdmission {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /** After a partition, a channel can fail its calls for this long. */
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofSeconds(1);

  /** A waiting replacement asks ten times a second. */
  private static final long WAIT_EXPIRY_NANOS = Duration.ofSeconds(3).toNanos();

  private record WaitingReplacement(
      String nodeId, String address, long generation, long endNanos) {}

  /** A sender at {@code address} says that it is the node which the map has at another. */
  private record Claim(String nodeId, Address memberAddress, String address, long startNumber) {}

  private final NodeContext context;
  private final EventLoop eventLoop;
  private final ChannelPool channels;
  private final ReplicaFence fence;
  private final List<NodeConfig> peers;
  private final Map<Claim, Boolean> verdictsByClaim = new ConcurrentHashMap<>();
  private final Set<Claim> pendingClaims = ConcurrentHashMap.newKeySet();
  private final Set<String> refusingPeerIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean resolving = new AtomicBoolean();
  private volatile boolean accepted;
  private volatile @Nullable WaitingReplacement waiting;

  ReplicaAdmission(
      NodeContext context,
      EventLoop eventLoop,
      ChannelPool channels,
      ReplicaFence fence,
      List<NodeConfig> peers) {
    this.context = context;
    this.fence = fence;
    this.eventLoop = eventLoop;
    this.channels = channels;
    this.peers = peers;
  }

  /** Records the outcome of a call that {@link CopySource} answers only for a member. */
  void recordAnswer(NodeConfig peer, @Nullable Throwable error) {
    if (error == null) {
      refusingPeerIds.remove(peer.id());
      accepted = true;
      resolveOwnAddress();
    } else if (PhasegateException.from(error).getCode() == ErrorCode.NOT_FOUND) {
      refusingPeerIds.add(peer.id());
    }
  }

  /** Throws UNAVAILABLE unless this replica may be part of a majority. */
  void checkAdmitted() {
    checkNotRefused();
    if (!accepted && !peers.isEmpty() && !isNamedInMap()) {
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

  /**
   * Throws NOT_FOUND unless the sender of {@code request} is a peer in the replica map, or
   * UNAVAILABLE until that is known. Its own cluster file may spell the address differently.
   */
  void checkMember(EntryCopyRequest request) {
    CacheReplicaMap replicaMap = fence.getFence().getCacheReplicaMap();
    NodeConfig peer =
        peers.stream()
            .filter(each -> each.id().equals(request.getNodeId()))
            .findFirst()
            .orElseThrow(() -> createRefusal(request));
    Address memberAddress = CacheDriver.getReplicaAddress(replicaMap, peer);
    if (memberAddress.toString().equals(request.getAddress())) {
      return;
    }
    Claim claim =
        new Claim(peer.id(), memberAddress, request.getAddress(), request.getStartNumber());
    Boolean isMember = verdictsByClaim.get(claim);
    if (isMember == null || !isMember) {
      verifyClaim(claim, replicaMap.getGeneration());
    }
    if (isMember == null) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "the peer needs an answer from address=%s to compare it with address=%s"
              .formatted(claim.address(), memberAddress));
    } else if (!isMember) {
      throw createRefusal(request);
    }
  }

  private static PhasegateException createRefusal(EntryCopyRequest request) {
    return new PhasegateException(
        ErrorCode.NOT_FOUND,
        "the cache replica map has no nodeId=%s with address=%s"
            .formatted(request.getNodeId(), request.getAddress()));
  }

  private void verifyClaim(Claim claim, long generation) {
    if (!pendingClaims.add(claim)) {
      return;
    }
    readMemberAddress(claim, generation)
        .thenApply(claim.address()::equals)
        .exceptionallyCompose(error -> verifyClaimOfSilentMember(claim, generation))
        .whenComplete(
            (isMember, error) -> {
              // Only the latest start at each address can still ask.
              verdictsByClaim
                  .keySet()
                  .removeIf(each -> each.address().equals(claim.address()) && !each.equals(claim));
              if (error == null) {
                verdictsByClaim.put(claim, isMember);
              }
              pendingClaims.remove(claim);
            });
  }

  /**
   * The member's address may be another spelling of a sender that is paused or cut off. So its
   * silence refutes {@code claim} only while the sender's address answers. Fails otherwise.
   */
  private CompletableFuture<Boolean> verifyClaimOfSilentMember(Claim claim, long generation) {
    Address senderAddress = Address.parse(claim.address());
    return readOwnAddress(senderAddress)
        .thenCompose(unused -> Futures.createDelay(context.environment(), MAX_RECONNECT_DELAY))
        .thenCompose(
            unused ->
                readMemberAddress(claim, generation)
                    .handle((address, error) -> claim.address().equals(address))
                    .thenCombine(readOwnAddress(senderAddress), (isMember, answer) -> isMember));
  }

  private CompletableFuture<String> readMemberAddress(Claim claim, long generation) {
    return readOwnAddress(claim.memberAddress())
        .whenComplete(
            (address, error) -> {
              long endNanos = context.environment().getMonotonicNanos() + WAIT_EXPIRY_NANOS;
              if (error != null) {
                waiting =
                    new WaitingReplacement(claim.nodeId(), claim.address(), generation, endNanos);
              }
            });
  }

  /** Lets the fence know if the map's address for this node is another spelling of its own. */
  private void resolveOwnAddress() {
    Address address = CacheDriver.getReplicaAddress(getReplicaMap(), context.node());
    if (fence.isInMap(getReplicaMap()) || !resolving.compareAndSet(false, true)) {
      return;
    }
    readOwnAddress(address)
        .whenComplete(
            (answer, error) -> {
              if (context.node().address().toString().equals(answer)) {
                fence.addOwnAddress(address);
              }
              resolving.set(false);
              if (error != null) {
                eventLoop.schedule(CALL_TIMEOUT, this::resolveOwnAddress);
              }
            });
  }

  /** Returns the address that the node at {@code address} has in its own cluster file. */
  private CompletableFuture<String> readOwnAddress(Address address) {
    return channels
        .getChannel(address)
        .call(CacheMethods.GET_ADDRESS, Empty.getDefaultInstance(), CALL_TIMEOUT)
        .thenApply(StringValue::getValue);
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

  boolean isNamedInMap() {
    CacheReplicaMap replicaMap = getReplicaMap();
    return replicaMap.containsReplacedAddresses(context.node().id()) && fence.isInMap(replicaMap);
  }

  private CacheReplicaMap getReplicaMap() {
    return fence.getHighestReceivedFence().getCacheReplicaMap();
  }
}
