package io.phasegate.internal.client.backfill;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/**
 * Measures how long a thread has spent on one record. Time in which it waits for a processor does
 * not count, because an overloaded machine says nothing about the record.
 */
final class StallTimer {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final long threadId;
  private final long startCpuNanos;
  private Duration waitingTime = Duration.ZERO;

  StallTimer(Thread thread) {
    threadId = thread.getId();
    startCpuNanos = THREADS.getThreadCpuTime(threadId);
  }

  /** Accounts for the {@code interval} since the previous call, and returns the total. */
  Duration sampleThread(Duration interval) {
    ThreadInfo thread = THREADS.getThreadInfo(threadId);
    if (thread != null && thread.getLockOwnerId() > 0) {
      // The owner of the lock may be the thread that waits for a processor.
      thread = THREADS.getThreadInfo(thread.getLockOwnerId());
    }
    if (thread == null || thread.getThreadState() != Thread.State.RUNNABLE || thread.isInNative()) {
      waitingTime = waitingTime.plus(interval);
    }
    return waitingTime.plusNanos(THREADS.getThreadCpuTime(threadId) - startCpuNanos);
  }
}
