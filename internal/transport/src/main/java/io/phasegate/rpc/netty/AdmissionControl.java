package io.phasegate.rpc.netty;

import io.netty.util.internal.PlatformDependent;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.protocol.ErrorCode;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of the requests and responses in progress on one listener, per priority.
 * Thread-safe.
 */
final class AdmissionControl {
  /** The memory that a request is charged besides its body; it limits the request count. */
  static final int REQUEST_OVERHEAD_BYTES = 4096;

  private static final long MAX_BYTES = 128 << 20;

  /** The heap, or the direct memory if that is smaller: a message passes through both. */
  static final long PROCESS_MEMORY_BYTES =
      Math.min(Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory());

  private final long maxRequestBytes;

  /** The requests of all connections may take this much, so that one leaves room for the others. */
  private final long maxSharedBytes;

  private final long maxResponseBytes;
  private final Map<Priority, AtomicLong> usedBytes = createCounters();
  private final Map<Priority, AtomicLong> queuedResponseBytes = createCounters();

  /**
   * Gives each priority at most a quarter of {@code memoryBytes}. A message that exceeds a limit by
   * itself is admitted while no other is counted.
   */
  AdmissionControl(long memoryBytes) {
    maxRequestBytes = Math.min(MAX_BYTES, memoryBytes / 8);
    maxSharedBytes = maxRequestBytes * 3 / 2;
    maxResponseBytes = Math.min(MAX_BYTES, memoryBytes / 16);
  }

  private static Map<Priority, AtomicLong> createCounters() {
    Map<Priority, AtomicLong> counters = new EnumMap<>(Priority.class);
    for (Priority priority : Priority.values()) {
      counters.put(priority, new AtomicLong());
    }
    return counters;
  }

  Share createShare() {
    return new Share();
  }

  /** The requests of one connection, which may take twice the memory that is still free. */
  final class Share {
    private final Map<Priority, AtomicLong> ownBytes = createCounters();

    /**
     * Reserves memory for a request and returns the action that releases it, or throws OVERLOADED.
     */
    Runnable admitRequest(Priority priority, int bodyBytes) {
      AtomicLong total = Objects.requireNonNull(usedBytes.get(priority));
      AtomicLong own = Objects.requireNonNull(ownBytes.get(priority));
      int requestBytes = bodyBytes + REQUEST_OVERHEAD_BYTES;
      Runnable release =
          () -> {
            total.addAndGet(-requestBytes);
            own.addAndGet(-requestBytes);
          };
      long totalBytes = total.addAndGet(requestBytes);
      if (own.addAndGet(requestBytes) > 2 * (maxSharedBytes - totalBytes)
          && totalBytes > requestBytes) {
        release.run();
        throw new PhasegateException(
            ErrorCode.OVERLOADED,
            "this connection's requests of priority="
                + priority
                + " in progress exceed its share of maxBytes="
                + maxRequestBytes);
      }
      return release;
    }
  }

  /**
   * Reserves memory for a response until the I/O thread takes it, or returns false at the limit.
   */
  boolean tryQueueResponse(Priority priority, int responseBytes) {
    AtomicLong counter = Objects.requireNonNull(queuedResponseBytes.get(priority));
    if (counter.addAndGet(responseBytes) > Math.max(maxResponseBytes, responseBytes)) {
      counter.addAndGet(-responseBytes);
      return false;
    }
    return true;
  }

  void releaseResponse(Priority priority, int responseBytes) {
    Objects.requireNonNull(queuedResponseBytes.get(priority)).addAndGet(-responseBytes);
  }
}
