package io.phasegate.internal.rpc;

/**
 * Divides the work that no request awaits into short time slices. Linux ignores a Java thread's
 * priority, and often queues a woken request thread behind a running one while other processors are
 * idle (journal/background-yields.md).
 */
public final class BackgroundThreads {
  /** A thread that has lost its processor by yielding then keeps it for this share of its wait. */
  private static final double MIN_RUN_RATIO = 0.25;

  private static final long MIN_RUN_NANOS = 50_000;

  private static final ThreadLocal<long[]> NEXT_YIELD_NANOS =
      ThreadLocal.withInitial(() -> new long[] {System.nanoTime()});

  private BackgroundThreads() {}

  /** Returns whether the current thread is from a {@link BackgroundThreadFactory}. */
  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the scheduler.
  public static boolean isBackgroundThread() {
    return Thread.currentThread().getPriority() == Thread.MIN_PRIORITY;
  }

  /**
   * Lets a waiting thread have the processor of a background thread, and does nothing on any other.
   * Call it about every 100 us of bulk work, with no lock held.
   */
  @SuppressWarnings("ThreadPriorityCheck")
  public static void yieldIfDue() {
    if (!isBackgroundThread()) {
      return;
    }
    long[] nextYieldNanos = NEXT_YIELD_NANOS.get();
    long startNanos = System.nanoTime();
    if (startNanos - nextYieldNanos[0] >= 0) {
      Thread.yield();
      long endNanos = System.nanoTime();
      nextYieldNanos[0] =
          endNanos + Math.max(MIN_RUN_NANOS, (long) (MIN_RUN_RATIO * (endNanos - startNanos)));
    }
  }
}
