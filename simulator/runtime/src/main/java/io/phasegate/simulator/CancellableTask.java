package io.phasegate.simulator;

import io.phasegate.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** A task that does nothing, and holds no memory, once it is cancelled. */
final class CancellableTask implements Runnable, Cancellable {
  private @Nullable Runnable task;

  CancellableTask(Runnable task) {
    this.task = task;
  }

  @Override
  public void run() {
    if (task != null) {
      task.run();
    }
  }

  @Override
  public void cancel() {
    task = null;
  }
}
