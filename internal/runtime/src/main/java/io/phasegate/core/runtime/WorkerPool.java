package io.phasegate.core.runtime;

import java.util.concurrent.Executor;

/** An executor that its creator closes. Callers bound the number of tasks that they submit. */
public interface WorkerPool extends Executor, AutoCloseable {
  /**
   * Called often by a long task of this pool, so that a waiting thread gets the processor. Returns
   * false if the task should end and be submitted again, because its thread would starve.
   */
  default boolean yieldProcessor() {
    return true;
  }

  /**
   * Returns the share of a processor that a running task of this pool has recently had, from above
   * 0 to 1. The pool has enough threads to make up for a share below 1.
   */
  default double getProcessorShare() {
    return 1;
  }

  /** Discards queued and later tasks, and waits a bounded time for the running ones. */
  @Override
  void close();
}
