package io.phasegate.core.runtime;

import java.time.Duration;

/** Runs tasks one at a time, in submission order. */
public interface EventLoop extends WorkerPool {
  /** Runs {@code task} on this loop after {@code delay}. */
  Cancellable schedule(Duration delay, Runnable task);
}
