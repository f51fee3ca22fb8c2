package io.phasegate.core.runtime;

import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.protocol.ClusterVersionRange;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * The only source of time, randomness and threads for code that the simulator runs. Thread-safe.
 */
public interface Environment {
  long getMonotonicNanos();

  /** Returns the time since the Unix epoch. It can jump, so no safety property depends on it. */
  long getWallClockMillis();

  long nextRandomLong();

  /**
   * Returns a value that cannot be predicted from other values. Slower than {@link
   * #nextRandomLong}.
   */
  long nextSecureRandomLong();

  /**
   * Runs {@code task} after {@code delay} on a shared timer thread. The task must not block. A
   * delay of 500 ms or more can be extended by up to 4%.
   */
  Cancellable schedule(Duration delay, Runnable task);

  /** Creates a serial executor with its own thread. Its tasks may block on disk I/O. */
  EventLoop createEventLoop(String name);

  /** Like {@link #createEventLoop}, for a loop whose short tasks need not run on its own thread. */
  default EventLoop createBorrowingLoop(String name) {
    return createEventLoop(name);
  }

  /** Creates a pool of up to {@code threadCount} threads, which exit while the pool is idle. */
  WorkerPool createWorkerPool(String name, int threadCount);

  /**
   * Like {@link #createWorkerPool}, at the lowest thread priority, for work that no request awaits.
   */
  default WorkerPool createBackgroundPool(String name, int threadCount) {
    return createWorkerPool(name, threadCount);
  }

  /**
   * Returns the executor for application code, such as converters and callbacks. Its tasks may be
   * slow or block, and do not wait for each other. The default suits a single-threaded simulation.
   */
  default Executor getApplicationExecutor() {
    return Runnable::run;
  }

  /** Returns the number of processors, from which callers derive thread counts. */
  int getProcessorCount();

  /** Returns the range of this process's build. A simulation runs several builds in one JVM. */
  default ClusterVersionRange getClusterVersions() {
    return ClusterVersions.SUPPORTED;
  }

  /** Returns the process's limit of open files and sockets. */
  default long getMaxOpenFileCount() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns the busy share, from 0 to 1, of the processors that this process may use, since the
   * previous call. It includes other processes, and is 0 if unknown.
   */
  default double sampleCpuUtilization() {
    return 0;
  }

  /**
   * Returns the times of the threads that serve requests, since their start, or zero if unknown.
   */
  default ThreadTimes sampleRequestThreadTimes() {
    return ThreadTimes.ZERO;
  }

  /**
   * Returns the share, from 0 to 1, of retransmissions among the TCP segments that this machine has
   * recently sent. It is 0 if unknown.
   */
  default double sampleRetransmissionRatio() {
    return 0;
  }
}
