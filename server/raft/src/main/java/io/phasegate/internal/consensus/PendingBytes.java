package io.phasegate.internal.consensus;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.protocol.ErrorCode;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes of unfinished commands, separately for each priority. The capacity is 1.5 times
 * the limit, and a session or a service may hold only a multiple of what is still free. So one
 * session reaches the limit, and never takes the space that the others need. Thread-safe.
 */
final class PendingBytes {
  private static final int SESSION_MULTIPLE = 2;
  private static final int SERVICE_MULTIPLE = 32;

  /**
   * An origin is congested at this fraction of its multiples, which for one session is half the
   * limit.
   */
  private static final int CONGESTION_DIVISOR = 4;

  private final String scope;
  private final long limitBytes;
  private final @Nullable PendingBytes parent;
  private final Map<Priority, Usage> usages = new EnumMap<>(Priority.class);

  /** Creates a limit whose reservations also count toward {@code parent}. */
  PendingBytes(String scope, long limitBytes, @Nullable PendingBytes parent) {
    this.scope = scope;
    this.limitBytes = limitBytes;
    this.parent = parent;
    for (Priority priority : Priority.values()) {
      usages.put(priority, new Usage());
    }
  }

  /** Adds {@code byteCount}, or throws OVERLOADED if {@code origin} has already used its share. */
  void reserveBytes(Priority priority, CommandOrigin origin, long byteCount) {
    Usage usage = getUsage(priority);
    if (usage.exceedsShare(origin, /* divisor= */ 1)) {
      throw new PhasegateException(
          ErrorCode.OVERLOADED,
          scope
              + " has pendingBytes="
              + usage.totalBytes
              + " of priority="
              + priority
              + ", and the sender has used its share of limitBytes="
              + limitBytes);
    }
    if (parent != null) {
      parent.reserveBytes(priority, origin, byteCount);
    }
    usage.addBytes(origin, byteCount);
  }

  /** Returns whether the FOREGROUND commands of {@code origin} are close to being refused. */
  boolean isCongested(CommandOrigin origin) {
    return getUsage(Priority.FOREGROUND).exceedsShare(origin, CONGESTION_DIVISOR);
  }

  long getByteCount(Priority priority) {
    return getUsage(priority).totalBytes;
  }

  boolean isEmpty() {
    return usages.values().stream().allMatch(usage -> usage.totalBytes == 0);
  }

  void releaseBytes(Priority priority, CommandOrigin origin, long byteCount) {
    getUsage(priority).addBytes(origin, -byteCount);
    if (parent != null) {
      parent.releaseBytes(priority, origin, byteCount);
    }
  }

  private Usage getUsage(Priority priority) {
    return requireNonNull(usages.get(priority));
  }

  private final class Usage {
    private final Map<CommandOrigin, Long> sessionBytes = new HashMap<>();
    private final Map<Integer, Long> serviceBytes = new HashMap<>();
    volatile long totalBytes;

    synchronized boolean exceedsShare(CommandOrigin origin, int divisor) {
      long freeBytes = limitBytes * 3 / 2 - totalBytes;
      return sessionBytes.getOrDefault(origin, 0L) * divisor >= SESSION_MULTIPLE * freeBytes
          || serviceBytes.getOrDefault(origin.serviceId(), 0L) * divisor
              >= SERVICE_MULTIPLE * freeBytes;
    }

    synchronized void addBytes(CommandOrigin origin, long byteCount) {
      totalBytes += byteCount;
      sessionBytes.merge(origin, byteCount, Usage::addOrRemove);
      serviceBytes.merge(origin.serviceId(), byteCount, Usage::addOrRemove);
    }

    private static @Nullable Long addOrRemove(long first, long second) {
      return first + second == 0 ? null : first + second;
    }
  }
}
