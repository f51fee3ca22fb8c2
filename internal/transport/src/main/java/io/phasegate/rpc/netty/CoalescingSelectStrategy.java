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
  private final long minIntervalNanos;
  private long intervalEndNanos = System.nanoTime();

  /** Advances by the policy's interval at each wake-up, as in a token bucket. */
  private long nextTokenNanos = intervalEndNanos;

  private CoalescingSelectStrategy(BatchPolicy policy, long minIntervalNanos) {
    this.policy = policy;
    this.minIntervalNanos = minIntervalNanos;
  }

  /** Keeps the interval between any two wake-ups, so that a process's calls form batches. */
  static CoalescingSelectStrategy createForSender(BatchPolicy policy) {
    return new CoalescingSelectStrategy(policy, MIN_INTERVAL_NANOS);
  }

  /**
   * Limits only the mean rate of wake-ups. A store's requests arrive as batches, so a sleep after
   * each would collect nothing, and delay the next (journal/foreground-latency.md).
   */
  static CoalescingSelectStrategy createForStore() {
    return new CoalescingSelectStrategy(() -> MIN_INTERVAL_NANOS, /* minIntervalNanos= */ 0);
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
    intervalEndNanos = nowNanos + Math.max(minIntervalNanos, delayNanos);
    return readyCount > 0 ? readyCount : SELECT;
  }
}
