package io.phasegate.core.runtime;

import java.time.Duration;

/** Runs tasks one at a time, in submission order. */
public interface EventLoop extends WorkerPool {
  /**
   * Like {@link #execute}, for a task that takes well under a millisecond and waits for no disk. A
   * loop from {@link Environment#createBorrowingLoop} can run it later on the caller's I/O thread.
   */
  default void executeShortTask(Runnable task) {
    execute(task);
  }

  /** Runs {@code task} on this loop after {@code delay}. */
  Cancellable schedule(Duration delay, Runnable task);
}
