package io.phasegate.rpc.netty;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits how often a busy event loop is woken, as interrupt coalescing does for a network card. A
 * loop that runs out of work twice within the interval sleeps for the rest of it outside the
 * selector, where neither a packet nor a task wakes it, and then handles all of them as one batch.
 * An idle loop responds at once, and a saturated one never sleeps.
 */
final class CoalescingSelectStrategy implements SelectStrategy {
  private static final long MIN_INTERVAL_NANOS = 150_000;

  private final long intervalNanos;
  private long intervalEndNanos = System.nanoTime();

  CoalescingSelectStrategy(Duration batchInterval) {
    intervalNanos = Math.max(MIN_INTERVAL_NANOS, batchInterval.toNanos());
  }

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    if (hasTasks) {
      return selectNow.get();
    }
    long remainingNanos = intervalEndNanos - System.nanoTime();
    int readyCount = 0;
    if (remainingNanos > 0) {
      LockSupport.parkNanos(remainingNanos);
      readyCount = selectNow.get();
    }
    intervalEndNanos = System.nanoTime() + intervalNanos;
    return readyCount > 0 ? readyCount : SELECT;
  }
}
