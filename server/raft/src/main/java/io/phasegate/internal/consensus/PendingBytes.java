package io.phasegate.internal.consensus;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.protocol.ErrorCode;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Limits the bytes of unfinished commands, separately for each priority. Thread-safe. */
final class PendingBytes {
  private final String scope;
  private final long limitBytes;
  private final @Nullable PendingBytes parent;
  private final Map<Priority, AtomicLong> byteCounts = new EnumMap<>(Priority.class);

  /** Creates a limit whose reservations also count toward {@code parent}. */
  PendingBytes(String scope, long limitBytes, @Nullable PendingBytes parent) {
    this.scope = scope;
    this.limitBytes = limitBytes;
    this.parent = parent;
    for (Priority priority : Priority.values()) {
      byteCounts.put(priority, new AtomicLong());
    }
  }

  /** Adds {@code byteCount}, or throws OVERLOADED if the limit has already been reached. */
  void reserveBytes(Priority priority, long byteCount) {
    AtomicLong total = requireNonNull(byteCounts.get(priority));
    long pendingBytes = total.get();
    if (pendingBytes >= limitBytes) {
      throw new PhasegateException(
          ErrorCode.OVERLOADED,
          "%s has pendingBytes=%d of priority=%s; limitBytes=%d"
              .formatted(scope, pendingBytes, priority, limitBytes));
    }
    if (parent != null) {
      parent.reserveBytes(priority, byteCount);
    }
    total.addAndGet(byteCount);
  }

  long getByteCount(Priority priority) {
    return requireNonNull(byteCounts.get(priority)).get();
  }

  boolean isEmpty() {
    return byteCounts.values().stream().allMatch(byteCount -> byteCount.get() == 0);
  }

  void releaseBytes(Priority priority, long byteCount) {
    requireNonNull(byteCounts.get(priority)).addAndGet(-byteCount);
    if (parent != null) {
      parent.releaseBytes(priority, byteCount);
    }
  }
}
