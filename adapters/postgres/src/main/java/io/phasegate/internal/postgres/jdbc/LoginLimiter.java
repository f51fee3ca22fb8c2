package io.phasegate.internal.postgres.jdbc;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a pool small while its server serves nothing, and lets it grow gradually afterwards. The
 * retries of all processes would otherwise take the connection that the coordinator needs to end
 * that state. Not thread-safe.
 */
final class LoginLimiter {
  private static final Duration MIN_BACKOFF = Duration.ofMillis(100);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(1);
  private static final Duration DOUBLING_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_DOUBLING_COUNT = 16;

  private final LongSupplier random;
  private @Nullable SQLException refusal;
  private long backoffNanos;
  private long growthStartNanos;

  LoginLimiter(long nowNanos, LongSupplier random) {
    this.random = random;
    growthStartNanos = nowNanos - MAX_DOUBLING_COUNT * DOUBLING_INTERVAL.toNanos();
  }

  /** Records a failed login, or a connection that was closed because of {@code error}. */
  void recordRefusal(SQLException error, long nowNanos) {
    if (findRefusal(nowNanos).isPresent()) {
      return;
    }
    boolean isRepeated = nowNanos - growthStartNanos < MAX_BACKOFF.toNanos();
    backoffNanos =
        Math.max(
            MIN_BACKOFF.toNanos(),
            isRepeated ? Math.min(2 * backoffNanos, MAX_BACKOFF.toNanos()) : 0);
    refusal = error;
    growthStartNanos =
        nowNanos + backoffNanos - Math.floorMod(random.getAsLong(), backoffNanos / 2);
  }

  /** Records that the server refuses calls, although it keeps their connections. */
  void recordSuspension(long nowNanos) {
    refusal = null;
    growthStartNanos = nowNanos;
  }

  /** Returns the error that stands for each login until the end of the backoff. */
  Optional<SQLException> findRefusal(long nowNanos) {
    return nowNanos - growthStartNanos < 0 ? Optional.ofNullable(refusal) : Optional.empty();
  }

  /** Returns the number of connections from which the pool opens no further one. */
  int getConnectionLimit(long nowNanos) {
    long doublingCount = Math.max(0, nowNanos - growthStartNanos) / DOUBLING_INTERVAL.toNanos();
    return 1 << Math.min(doublingCount, MAX_DOUBLING_COUNT);
  }
}
