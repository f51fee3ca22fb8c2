package io.phasegate.internal.coordinator;

import io.phasegate.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Passes heartbeats and reports to the coordinator's loop in batches, in order. Waking the loop,
 * and an I/O thread for the response, costs more than handling a heartbeat. Thread-safe.
 */
final class HeartbeatQueue {
  private static final Duration MAX_DELAY = Duration.ofMillis(20);

  /** Lets the Raft group's tasks run between batches. */
  private static final int MAX_BATCH_SIZE = 1024;

  private final EventLoop loop;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean batchQueued = new AtomicBoolean();
  private final AtomicBoolean timerScheduled = new AtomicBoolean();

  HeartbeatQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code task}, which must not throw, and all earlier tasks without delay. */
  void executeNow(Runnable task) {
    tasks.add(task);
    queueBatch();
  }

  /** Runs {@code task}, which must not throw, after at most {@link #MAX_DELAY}. */
  void executeLater(Runnable task) {
    tasks.add(task);
    if (!timerScheduled.getAndSet(true)) {
      loop.schedule(MAX_DELAY, () -> runBatch(timerScheduled));
    }
  }

  private void queueBatch() {
    if (!batchQueued.getAndSet(true)) {
      loop.execute(() -> runBatch(batchQueued));
    }
  }

  private void runBatch(AtomicBoolean pendingFlag) {
    pendingFlag.set(false);
    for (int taskCount = 0; taskCount < MAX_BATCH_SIZE; taskCount++) {
      Runnable task = tasks.poll();
      if (task == null) {
        return;
      }
      task.run();
    }
    queueBatch();
  }
}
