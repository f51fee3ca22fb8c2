package io.phasegate.internal.client.cache;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Completes the calls of a batch on an application thread, which then also decodes their values.
 * One I/O thread serves all of a group's traffic, and this work would be half of its time. It grows
 * with the traffic and while the JVM is cold, and the application pool then adds threads.
 * Thread-safe.
 */
final class CompletionTask {
  /** A smaller batch shows that the I/O thread is idle, and a blocked caller is woken directly. */
  private static final int MIN_OFFLOADED_CALL_COUNT = 4;

  final boolean isOffloaded;
  private final ReplicaGroup group;
  private final Runnable work;
  private final AtomicBoolean queued = new AtomicBoolean();

  CompletionTask(ReplicaGroup group, int callCount, Runnable work) {
    this.group = group;
    this.isOffloaded = callCount >= MIN_OFFLOADED_CALL_COUNT;
    this.work = work;
  }

  /** Runs the work after this call, once for all calls until it starts. */
  void submitWork() {
    if (!isOffloaded) {
      work.run();
    } else if (queued.compareAndSet(false, true)) {
      // The executor's threads may all be blocked, even in these calls.
      group.minorityTimer.addTask(this::reclaimWork);
      try {
        group.environment.getApplicationExecutor().execute(this::runIfQueued);
      } catch (RejectedExecutionException full) {
        runIfQueued();
      }
    }
  }

  private void reclaimWork() {
    if (queued.get()) {
      group.runAfterReads(0, this::runIfQueued);
    }
  }

  private void runIfQueued() {
    if (queued.compareAndSet(true, false)) {
      work.run();
    }
  }
}
