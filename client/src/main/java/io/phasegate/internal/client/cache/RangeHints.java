package io.phasegate.internal.client.cache;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The ranges that a process has used recently. A missing or wrong hint costs one round.
 * Thread-safe.
 */
final class RangeHints {
  static final Duration LIFETIME = Duration.ofSeconds(10);
  private static final int MAX_HINT_COUNT = 8192;

  record Key(String format, String key) {}

  private record TimedHint(RangeHint hint, long expiryNanos) {
    boolean isExpired(long nowNanos) {
      return nowNanos - expiryNanos >= 0;
    }
  }

  private final Map<Key, TimedHint> hints = new ConcurrentHashMap<>();
  private volatile long lastPurgeNanos;

  RangeHints(long nowNanos) {
    lastPurgeNanos = nowNanos;
  }

  @Nullable RangeHint findHint(Key key, long nowNanos) {
    if (nowNanos - lastPurgeNanos > LIFETIME.toNanos()) {
      lastPurgeNanos = nowNanos;
      hints.values().removeIf(timed -> timed.isExpired(nowNanos));
    }
    TimedHint timed = hints.get(key);
    return timed == null || timed.isExpired(nowNanos) ? null : timed.hint;
  }

  void putHint(Key key, RangeHint hint, long expiryNanos) {
    if (hints.size() < MAX_HINT_COUNT || hints.containsKey(key)) {
      hints.put(key, new TimedHint(hint, expiryNanos));
    }
  }

  /** Keeps the hint of another range than that of {@code closed}. */
  void removeHint(Key key, RangeHint closed) {
    hints.computeIfPresent(
        key, (unused, timed) -> timed.hint.range().equals(closed.range()) ? null : timed);
  }
}
