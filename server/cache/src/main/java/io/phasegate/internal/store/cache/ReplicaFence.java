package io.phasegate.internal.store.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The fence of a replica, which is unknown from a start until it is recovered. Thread-safe. */
final class ReplicaFence {
  static final String UNRECOVERED_REASON =
      "the cache replica has not yet received its fence from the coordinator or from all its peers";

  private final ReplicaMemory memory;
  private volatile FleetState fence = FleetState.getDefaultInstance();
  private volatile boolean recovered;

  private final Consumer<FleetState> fenceCheck;
  private final NodeConfig node;
  private final Set<Address> otherAddresses = ConcurrentHashMap.newKeySet();
  private final Runnable resetListener;
  private volatile Runnable raiseListener = () -> {};

  /** The last generation whose map had this replica, or that in which it started. */
  private volatile long memberGeneration;

  /**
   * {@code fenceCheck} throws for a fence that this build cannot use. {@code resetListener} runs
   * when the replica has dropped its entries.
   */
  ReplicaFence(
      ReplicaMemory memory,
      NodeConfig node,
      Consumer<FleetState> fenceCheck,
      Runnable resetListener) {
    this.fenceCheck = fenceCheck;
    this.node = node;
    this.resetListener = resetListener;
    this.memory = memory;
  }

  /** {@code raiseListener} runs after each raise of a recovered fence. */
  void setRaiseListener(Runnable raiseListener) {
    this.raiseListener = raiseListener;
  }

  boolean isRecovered() {
    return recovered;
  }

  void checkRecovered() {
    if (!recovered) {
      throw new PhasegateException(ErrorCode.UNAVAILABLE, UNRECOVERED_REASON);
    }
  }

  /** Returns the fence, or throws UNAVAILABLE. An operation calls it under its segment's lock. */
  FleetState getFence() {
    checkRecovered();
    return fence;
  }

  /** Also answers before recovery, when the result may be below the fence before the restart. */
  FleetState getHighestReceivedFence() {
    return fence;
  }

  /**
   * Like {@link #getFence()}, and throws unless the caller's replica map is current. A sealed map
   * still serves a caller that omits the replaced node, whose majority is also one of the next map.
   */
  FleetState getFence(long generation, String omittedNodeId) {
    FleetState state = getFence();
    CacheReplicaMap replicaMap = state.getCacheReplicaMap();
    boolean omitsReplacedNode =
        !omittedNodeId.isEmpty() && omittedNodeId.equals(replicaMap.getReplacedNodeId());
    boolean isSealed = replicaMap.getSealed() && !omitsReplacedNode;
    if (generation < replicaMap.getGeneration() + (isSealed ? 1 : 0)) {
      throw new PhasegateException(
          Failure.newBuilder()
              .setCode(ErrorCode.STALE_REPLICA_MAP)
              .setFence(state)
              .setMessage("generation=" + generation + " of the cache replica map is sealed")
              .build());
    }
    // A peer that restarts before the next fence would not copy what the replacement has stored.
    if (omittedNodeId.equals(node.id())
        || (replicaMap.getSealed() && replicaMap.getReplacedNodeId().equals(node.id()))) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "the cache replica nodeId=" + node.id() + " is being replaced");
    }
    if (mayHaveLeftMap(generation)) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "the cache replica has not received generation=" + generation + " of its map");
    }
    return state;
  }

  /** Raises the fence. This does not end recovery, because the request may be old. */
  synchronized void raiseFence(FleetState state) {
    if (state.getEpoch() > fence.getEpoch()) {
      fenceCheck.accept(state);
      recordMembership(state.getCacheReplicaMap());
      fence = state;
      // Taking each lock waits for the operations that passed the previous fence.
      memory.visitSegments(segment -> {});
      if (recovered) {
        raiseListener.run();
      }
    }
  }

  /** Records that {@code address} of a replica map reaches this replica too. */
  synchronized void addOwnAddress(Address address) {
    otherAddresses.add(address);
    recordMembership(fence.getCacheReplicaMap());
  }

  private void recordMembership(CacheReplicaMap replicaMap) {
    if (isInMap(replicaMap)) {
      if (recovered && mayHaveLeftMap(replicaMap.getAddressGenerationsOrDefault(node.id(), 0))) {
        // Outside the map it has received no write or invalidation.
        memory.dropEntries();
        resetListener.run();
      }
      memberGeneration = replicaMap.getGeneration();
    }
  }

  /** Ends recovery with a state that is at least as high as the fence before the restart. */
  synchronized void recoverFence(FleetState state) {
    raiseFence(state);
    memberGeneration = fence.getCacheReplicaMap().getGeneration();
    recovered = true;
  }

  boolean isInMap(CacheReplicaMap replicaMap) {
    Address address = CacheDriver.getReplicaAddress(replicaMap, node);
    return address.equals(node.address()) || otherAddresses.contains(address);
  }

  /** Leaving the map and returning to it take one generation each. */
  private boolean mayHaveLeftMap(long generation) {
    return generation > memberGeneration + 1;
  }
}
