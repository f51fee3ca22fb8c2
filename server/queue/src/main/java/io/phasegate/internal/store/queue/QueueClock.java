package io.phasegate.internal.store.queue;

import io.phasegate.internal.store.queue.layout.ClockState;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.protocol.MonotonicTime;

/**
 * The time of a shard's delays and leases. It advances with the leader's monotonic clock, and is
 * raised to the leader's wall clock if that is later. So it never goes back, keeps advancing after
 * a wall clock is set back, and is never ahead of the fastest wall clock, however often leaders
 * change.
 */
final class QueueClock {
  /**
   * A smaller decrease comes from reordered commands or skew between leaders, and is waited out.
   */
  private static final long MAX_SKEW_MILLIS = 1_000;

  private static final byte[] KEY = Keys.createKey(QueueKeys.CLOCK);

  private QueueClock() {}

  /** Returns the queue time of {@code transaction}, and stores it if the transaction is a write. */
  static long advanceTime(ShardTransaction transaction) {
    MonotonicTime now = transaction.getMonotonicTime();
    if (now.getClockId() == 0) {
      return advanceByWallClock(transaction);
    }
    ClockState stored = loadState(transaction);
    boolean isSameClock = now.getClockId() == stored.getClockId();
    // Commands can enter the log in another order than that of their readings.
    long monotonicMillis =
        isSameClock ? Math.max(now.getMillis(), stored.getMonotonicMillis()) : now.getMillis();
    long elapsedMillis = Math.max(0, computeElapsedMillis(stored, now));
    long queueMillis =
        Math.max(stored.getQueueMillis() + elapsedMillis, transaction.getWallClockMillis());
    if (!isSameClock || queueMillis > stored.getQueueMillis()) {
      transaction.put(
          KEY,
          ClockState.newBuilder()
              .setWallClockMillis(transaction.getWallClockMillis())
              .setQueueMillis(queueMillis)
              .setClockId(now.getClockId())
              .setMonotonicMillis(monotonicMillis)
              .build()
              .toByteArray());
    }
    return queueMillis;
  }

  private static long computeElapsedMillis(ClockState stored, MonotonicTime now) {
    MonotonicTime reading = now.getClockId() == stored.getClockId() ? now : now.getEarlierClock();
    return reading.getClockId() != 0 && reading.getClockId() == stored.getClockId()
        ? reading.getMillis() - stored.getMonotonicMillis()
        : 0;
  }

  /** Replays a logged command of release 0.1.0, which has no monotonic time. */
  private static long advanceByWallClock(ShardTransaction transaction) {
    ClockState stored = loadState(transaction);
    long elapsedMillis = transaction.getWallClockMillis() - stored.getWallClockMillis();
    long queueMillis = stored.getQueueMillis() + Math.max(0, elapsedMillis);
    if (elapsedMillis > 0 || elapsedMillis < -MAX_SKEW_MILLIS) {
      transaction.put(
          KEY,
          ClockState.newBuilder()
              .setWallClockMillis(transaction.getWallClockMillis())
              .setQueueMillis(queueMillis)
              .build()
              .toByteArray());
    }
    return queueMillis;
  }

  /**
   * Returns whether the wall clock is behind the queue time, so that only a write keeps the time
   * that passes: it starts a new leader's clock, or saves this leader's from a leader change.
   */
  static boolean needsWrite(ShardTransaction transaction) {
    ClockState stored = loadState(transaction);
    MonotonicTime now = transaction.getMonotonicTime();
    boolean isSameClock = stored.getClockId() == now.getClockId();
    long elapsedMillis = isSameClock ? now.getMillis() - stored.getMonotonicMillis() : 0;
    return (!isSameClock || elapsedMillis > MAX_SKEW_MILLIS)
        && transaction.getWallClockMillis()
            < stored.getQueueMillis() + elapsedMillis - MAX_SKEW_MILLIS;
  }

  private static ClockState loadState(ShardTransaction transaction) {
    return transaction
        .findMessage(KEY, ClockState.parser())
        .orElse(ClockState.getDefaultInstance());
  }
}
