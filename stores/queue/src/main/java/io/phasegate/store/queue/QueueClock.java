package io.phasegate.store.queue;

import io.phasegate.store.queue.layout.ClockState;
import io.phasegate.store.replicated.Keys;
import io.phasegate.store.replicated.ShardTransaction;

/**
 * The time of a shard's delays and leases. It advances with the leader's wall clock but never goes
 * back, and it keeps advancing after that clock is set back, so no message waits for the
 * difference.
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
   * Returns whether the queue time stands still until a write stores the lower wall clock value.
   */
  static boolean isWallClockSetBack(ShardTransaction transaction) {
    return transaction.getWallClockMillis()
        < loadState(transaction).getWallClockMillis() - MAX_SKEW_MILLIS;
  }

  private static ClockState loadState(ShardTransaction transaction) {
    return transaction
        .findMessage(KEY, ClockState.parser())
        .orElse(ClockState.getDefaultInstance());
  }
}
