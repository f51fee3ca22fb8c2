package io.phasegate.rpc.netty;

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

  private final Map<Priority, AtomicLong> usedBytes = new EnumMap<>(Priority.class);
  private final Map<Priority, AtomicLong> queuedResponseBytes = new EnumMap<>(Priority.class);

  AdmissionControl() {
    for (Priority priority : Priority.values()) {
      usedBytes.put(priority, new AtomicLong());
      queuedResponseBytes.put(priority, new AtomicLong());
    }
  }

  /**
   * Reserves memory for a request and returns the action that releases it, or throws OVERLOADED.
   */
  Runnable admitRequest(Priority priority, int bodyBytes) {
    AtomicLong counter = Objects.requireNonNull(usedBytes.get(priority));
    int requestBytes = bodyBytes + REQUEST_OVERHEAD_BYTES;
    if (counter.addAndGet(requestBytes) > MAX_BYTES) {
      counter.addAndGet(-requestBytes);
      throw new PhasegateException(
          ErrorCode.OVERLOADED,
          "requests of priority=" + priority + " in progress exceed maxBytes=" + MAX_BYTES);
    }
    return () -> counter.addAndGet(-requestBytes);
  }

  /**
   * Reserves memory for a response until the I/O thread takes it, or returns false at the limit.
   */
  boolean tryQueueResponse(Priority priority, int responseBytes) {
    AtomicLong counter = Objects.requireNonNull(queuedResponseBytes.get(priority));
    if (counter.addAndGet(responseBytes) > MAX_BYTES) {
      counter.addAndGet(-responseBytes);
      return false;
    }
    return true;
  }

  void releaseResponse(Priority priority, int responseBytes) {
    Objects.requireNonNull(queuedResponseBytes.get(priority)).addAndGet(-responseBytes);
  }
}
