package io.phasegate.rpc;

import io.netty.util.internal.ThreadExecutorMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads for application code. A wake-up costs more than a typical task, so one worker runs
 * the whole queue, and another starts only if a task is slow or the queue is overdue. Thread-safe.
 */
final class ApplicationPool implements Executor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationPool.class);

  /** The tasks that can be slow at once. The pool replaces a thread that waits for a future. */
  private static final int PARALLELISM = 256;

  private static final int MAX_THREAD_COUNT = 32_767;
  private static final long IDLE_TIMEOUT_SECONDS = 1;
  private static final long SLOW_TASK_NANOS = 200_000;
  private static final long MAX_QUEUE_DELAY_NANOS = 500_000;
  private static final long MONITOR_INTERVAL_NANOS = 1_000_000;
  private static final long MAX_START_DELAY_NANOS = 20_000_000;

  private record QueuedTask(Runnable task, long submitNanos) {}

  private final @Nullable ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
  private final Queue<QueuedTask> tasks = new ConcurrentLinkedQueue<>();

  /** The worker that is responsible for the queue. Earlier ones may be blocked. */
  private final AtomicReference<@Nullable Worker> newestWorker = new AtomicReference<>();

  private final AtomicBoolean monitorRunning = new AtomicBoolean();
  private final ForkJoinPool pool =
      new ForkJoinPool(
          PARALLELISM,
          ApplicationThread::new,
          /* handler= */ null,
          /* asyncMode= */ true,
          /* corePoolSize= */ 0,
          MAX_THREAD_COUNT,
          /* minimumRunnable= */ PARALLELISM,
          /* saturate= */ unused -> true,
          IDLE_TIMEOUT_SECONDS,
          TimeUnit.SECONDS);

  /** Runs the monitor, and each worker that the pool leaves queued although it has idle threads. */
  private final ExecutorService fallbackPool =
      new ThreadPoolExecutor(
          0,
          MAX_THREAD_COUNT,
          IDLE_TIMEOUT_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          task -> configureThread(new Thread(task)));

  private final Executor workerExecutor;

  /** Whether a task was submitted in the monitor's current interval. */
  private volatile boolean recentlyUsed;

  ApplicationPool() {
    this(UnaryOperator.identity());
  }

  /** Creates a pool that submits its workers through the result of {@code executorDecorator}. */
  ApplicationPool(UnaryOperator<Executor> executorDecorator) {
    workerExecutor = executorDecorator.apply(pool);
  }

  @Override
  public void execute(Runnable task) {
    if (pool.isShutdown()) {
      // A call that outlives its session must still complete.
      task.run();
      return;
    }
    long nowNanos = System.nanoTime();
    tasks.add(new QueuedTask(task, nowNanos));
    Worker worker = newestWorker.get();
    if (worker == null || worker.isInSlowTask(nowNanos)) {
      replaceWorker(worker);
    }
    if (!recentlyUsed) {
      recentlyUsed = true;
    }
    if (!monitorRunning.get() && monitorRunning.compareAndSet(false, true)) {
      trySubmit(fallbackPool, this::monitorQueue);
    }
  }

  /** Lets the submitted tasks finish, and runs later ones on the submitting thread. */
  void close() {
    pool.shutdown();
  }

  private void replaceWorker(@Nullable Worker previous) {
    Worker worker = new Worker();
    if (!newestWorker.compareAndSet(previous, worker)) {
      return;
    }
    Executor ioLoop = ThreadExecutorMap.currentExecutor();
    if (ioLoop == null) {
      worker.start();
      return;
    }
    try {
      // The loop first handles the rest of its responses, so that they share the wake-up.
      ioLoop.execute(worker::start);
    } catch (RejectedExecutionException closed) {
      worker.start();
    }
  }

  /** Covers the tasks that were queued before their worker blocked. */
  private void monitorQueue() {
    do {
      while (recentlyUsed || !tasks.isEmpty()) {
        recentlyUsed = false;
        LockSupport.parkNanos(MONITOR_INTERVAL_NANOS);
        addWorkerIfOverdue();
        restartWorkerIfOverdue();
      }
      monitorRunning.set(false);
    } while (!tasks.isEmpty() && monitorRunning.compareAndSet(false, true));
  }

  private void addWorkerIfOverdue() {
    QueuedTask oldest = tasks.peek();
    Worker worker = newestWorker.get();
    if (oldest != null
        && System.nanoTime() - oldest.submitNanos() > MAX_QUEUE_DELAY_NANOS
        && (worker == null || worker.started)) {
      replaceWorker(worker);
    }
  }

  /** No other worker is created until the newest one starts, so a lost wake-up would be final. */
  private void restartWorkerIfOverdue() {
    Worker worker = newestWorker.get();
    if (worker != null
        && !worker.started
        && !worker.restarted
        && System.nanoTime() - worker.creationNanos > MAX_START_DELAY_NANOS
        && pool.getActiveThreadCount() < PARALLELISM) {
      worker.restarted = trySubmit(fallbackPool, worker::drainQueue);
    }
  }

  private static boolean trySubmit(Executor executor, Runnable task) {
    try {
      executor.execute(task);
      return true;
    } catch (RejectedExecutionException closed) {
      return false;
    }
  }

  /** Runs tasks until the queue is empty. */
  private final class Worker {
    private final long creationNanos = System.nanoTime();
    private volatile long taskStartNanos;
    private volatile boolean started;
    private volatile boolean restarted;

    void start() {
      if (!trySubmit(workerExecutor, this::drainQueue)) {
        drainQueue();
      }
    }

    boolean isInSlowTask(long nowNanos) {
      return started && nowNanos - taskStartNanos > SLOW_TASK_NANOS;
    }

    private void drainQueue() {
      taskStartNanos = System.nanoTime();
      started = true;
      QueuedTask first = tasks.poll();
      if (first != null) {
        // A backlog of blocking tasks gets a thread for each wake-up, not for each monitor
        // interval.
        addWorkerIfOverdue();
        runTask(first.task());
      }
      do {
        for (QueuedTask next = tasks.poll(); next != null; next = tasks.poll()) {
          runTask(next.task());
        }
        // The second check finds a task whose submitter still saw this worker.
        newestWorker.compareAndSet(this, null);
      } while (!tasks.isEmpty() && newestWorker.compareAndSet(null, this));
    }

    private void runTask(Runnable task) {
      taskStartNanos = System.nanoTime();
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        LOGGER.error("Task failed on an application thread", e);
      }
      // A task's interrupt status must not fail the blocking calls of the next task.
      Thread.interrupted();
    }
  }

  private Thread configureThread(Thread thread) {
    thread.setName("phasegate-application");
    thread.setContextClassLoader(classLoader);
    thread.setDaemon(true);
    return thread;
  }

  private final class ApplicationThread extends ForkJoinWorkerThread {
    ApplicationThread(ForkJoinPool owner) {
      super(owner);
      configureThread(this);
    }
  }
}
