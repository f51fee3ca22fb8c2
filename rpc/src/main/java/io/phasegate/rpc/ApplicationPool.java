package io.phasegate.rpc;

import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The threads for application code. A fork-join pool starts a thread only while tasks wait, so a
 * burst of short tasks costs one wake-up, and it replaces a thread that waits for a future.
 */
final class ApplicationPool implements Executor {
  /** The tasks that can be slow at once, apart from those that wait for a future. */
  private static final int PARALLELISM = 256;

  private static final int MAX_THREAD_COUNT = 32_767;
  private static final long IDLE_TIMEOUT_SECONDS = 1;

  private final @Nullable ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
  private final ForkJoinPool pool =
      new ForkJoinPool(
          PARALLELISM,
          Worker::new,
          /* handler= */ null,
          /* asyncMode= */ true,
          /* corePoolSize= */ 0,
          MAX_THREAD_COUNT,
          /* minimumRunnable= */ PARALLELISM,
          /* saturate= */ unused -> true,
          IDLE_TIMEOUT_SECONDS,
          TimeUnit.SECONDS);

  @Override
  public void execute(Runnable task) {
    try {
      pool.execute(task);
    } catch (RejectedExecutionException closed) {
      // A call that outlives its session must still complete.
      task.run();
    }
  }

  /** Lets the submitted tasks finish, and runs later ones on the submitting thread. */
  void close() {
    pool.shutdown();
  }

  private final class Worker extends ForkJoinWorkerThread {
    Worker(ForkJoinPool owner) {
      super(owner);
      setName("phasegate-application");
      setContextClassLoader(classLoader);
    }
  }
}
