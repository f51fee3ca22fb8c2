package io.phasegate.internal.store.replicated.storage;

import org.rocksdb.Env;
import org.rocksdb.Priority;

/**
 * Sizes the flush thread pool that the databases of a process share. A single thread delays the
 * log's fsync least, but limits bulk writes, so a backlog adds threads. Thread-safe.
 */
final class FlushThreadPool {
  private static final int MAX_THREAD_COUNT = 4;

  private final int maxThreadCount;
  private int threadCount = 1;

  FlushThreadPool(int processorCount) {
    maxThreadCount = Math.min(MAX_THREAD_COUNT, processorCount / 4);
  }

  /** Adds a thread for each queued flush beyond the second, and removes those no longer needed. */
  synchronized void resizeForBacklog(int queuedFlushCount) {
    int requiredCount = Math.max(1, Math.min(maxThreadCount, queuedFlushCount - 1));
    if (requiredCount != threadCount) {
      threadCount = requiredCount;
      Env.getDefault().setBackgroundThreads(threadCount, Priority.HIGH);
    }
  }

  void resizeForBacklog() {
    resizeForBacklog(Env.getDefault().getThreadPoolQueueLen(Priority.HIGH));
  }
}
