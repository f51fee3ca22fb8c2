package io.phasegate.rpc.netty;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits how often a busy event loop is woken, as interrupt coalescing does for a network card. A
 * loop that runs out of work twice within the interval sleeps for the rest of it outside the
 * selector, where neither a packet nor a task wakes it, and then handles all of them as one batch.
 * An idle loop responds at once, and a saturated one never sleeps.
 */
final class CoalescingSelectStrategy implements SelectStrategy {
  private static final long MIN_INTERVAL_NANOS = 150_000;

  /** The wake-ups of a few round trips, which a process with little traffic makes without delay. */
  private static final int BURST_WAKEUP_COUNT = 12;

  private final BatchPolicy policy;
  private long intervalEndNanos = System.nanoTime();

  /** Advances by the policy's interval at each wake-up, as in a token bucket. */
  private long nextTokenNanos = intervalEndNanos;

  CoalescingSelectStrategy(BatchPolicy policy) {
    this.policy = policy;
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
    long nowNanos = System.nanoTime();
    long batchNanos = policy.getIntervalNanos();
    long delayNanos =
        Math.max(-BURST_WAKEUP_COUNT * batchNanos, Math.min(0, nextTokenNanos - nowNanos))
            + batchNanos;
    nextTokenNanos = nowNanos + delayNanos;
    intervalEndNanos = nowNanos + Math.max(MIN_INTERVAL_NANOS, delayNanos);
    return readyCount > 0 ? readyCount : SELECT;
  }
}
