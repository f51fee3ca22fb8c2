package io.phasegate.internal.client.operation;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits a session's operations in progress. Each {@link OperationType} has its own slots, so a
 * stalled store takes none from another. A {@link Destination} may hold as many of them as are
 * still free, so a stalled shard leaves half to the other shards. One thread at a time acquires
 * slots; any thread releases them.
 */
final class OperationLimiter {
  /**
   * Bounds the session's memory, and the work that its heartbeats can wait behind on an I/O thread.
   */
  static final int SLOT_COUNT = 32_768;

  /** The counters that an operation of one destination is part of. */
  record Counters(AtomicInteger destinationCount, AtomicInteger typeCount) {
    void releaseSlot() {
      destinationCount.decrementAndGet();
      typeCount.decrementAndGet();
    }
  }

  private final Map<OperationType, AtomicInteger> typeCounts = new EnumMap<>(OperationType.class);
  private final Map<Destination, Counters> countersByDestination = new HashMap<>();

  /** Takes a slot, or throws OVERLOADED. */
  Counters acquireSlot(Destination destination) {
    Counters counters = countersByDestination.computeIfAbsent(destination, this::createCounters);
    if (counters.destinationCount().get() >= SLOT_COUNT - counters.typeCount().get()) {
      throw new PhasegateException(
          ErrorCode.OVERLOADED,
          "operation="
              + destination.type().getLabel()
              + " on shard="
              + destination.shard()
              + " has used its share of the session's maxOperationCount="
              + SLOT_COUNT);
    }
    counters.destinationCount().incrementAndGet();
    counters.typeCount().incrementAndGet();
    return counters;
  }

  private Counters createCounters(Destination destination) {
    return new Counters(
        new AtomicInteger(),
        typeCounts.computeIfAbsent(destination.type(), type -> new AtomicInteger()));
  }
}
