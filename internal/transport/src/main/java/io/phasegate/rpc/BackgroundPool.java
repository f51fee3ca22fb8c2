package io.phasegate.rpc;

import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.rpc.BackgroundThreads;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.BooleanSupplier;

/**
 * Runs tasks that no request awaits. Linux ignores a Java thread's priority, so the tasks run on
 * {@code idleThreads} while the machine has spare processors, and otherwise yield often.
 */
final class BackgroundPool implements WorkerPool {
  /** An idle thread runs only while its processor is idle, so more of them are needed. */
  static final int IDLE_THREADS_PER_THREAD = 3;

  private static final double EARLIER_TASKS_WEIGHT = 0.95;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final ThreadLocal<Boolean> IS_IDLE_THREAD = ThreadLocal.withInitial(() -> false);

  private final WorkerPool normalThreads;
  private final WorkerPool idleThreads;
  private final BooleanSupplier usesIdleThreads;

  // Guarded by this. Decaying sums over the tasks of the idle threads.
  private double idleCpuNanos = 1;
  private double idleElapsedNanos = 1;

  BackgroundPool(
      WorkerPool normalThreads, WorkerPool idleThreads, BooleanSupplier usesIdleThreads) {
    this.normalThreads = normalThreads;
    this.idleThreads = idleThreads;
    this.usesIdleThreads = usesIdleThreads;
  }

  @Override
  public void execute(Runnable task) {
    if (usesIdleThreads.getAsBoolean()) {
      idleThreads.execute(
          () -> {
            IS_IDLE_THREAD.set(true);
            long startNanos = System.nanoTime();
            long startCpuNanos = THREADS.getCurrentThreadCpuTime();
            task.run();
            recordIdleTask(
                THREADS.getCurrentThreadCpuTime() - startCpuNanos, System.nanoTime() - startNanos);
          });
    } else {
      normalThreads.execute(task);
    }
  }

  @Override
  public boolean yieldProcessor() {
    if (IS_IDLE_THREAD.get() && !usesIdleThreads.getAsBoolean()) {
      return false;
    }
    BackgroundThreads.yieldIfDue();
    return true;
  }

  @Override
  public synchronized double getProcessorShare() {
    return usesIdleThreads.getAsBoolean()
        ? Math.max(1.0 / IDLE_THREADS_PER_THREAD, Math.min(1, idleCpuNanos / idleElapsedNanos))
        : 1;
  }

  synchronized void recordIdleTask(long cpuNanos, long elapsedNanos) {
    idleCpuNanos = EARLIER_TASKS_WEIGHT * idleCpuNanos + (double) cpuNanos;
    idleElapsedNanos = EARLIER_TASKS_WEIGHT * idleElapsedNanos + (double) elapsedNanos;
  }

  @Override
  public void close() {
    normalThreads.close();
    idleThreads.close();
  }
}
