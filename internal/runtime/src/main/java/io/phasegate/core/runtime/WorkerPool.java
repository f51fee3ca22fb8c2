package io.phasegate.core.runtime;

import java.util.concurrent.Executor;

/** An executor that its creator closes. Callers bound the number of tasks that they submit. */
public interface WorkerPool extends Executor, AutoCloseable {
  /** Discards queued and later tasks, and waits a bounded time for the running ones. */
  @Override
  void close();
}
