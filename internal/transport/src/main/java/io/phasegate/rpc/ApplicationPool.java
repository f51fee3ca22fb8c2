package io.phasegate.rpc;

import io.netty.util.internal.ThreadExecutorMap;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Condition;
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

  /**
   * A thread that takes longer was woken on a busy processor, and may wait there for milliseconds.
   */
  private static final long MAX_WAKEUP_NANOS = 150_000;

  private record QueuedTask(Runnable task, long submitNanos) {}

  private final @Nullable ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
  private final Queue<QueuedTask> tasks = new ConcurrentLinkedQueue<>();

  /** The worker that is responsible for the queue. Earlier ones may be blocked. */
  private final AtomicReference<@Nullable Worker> newestWorker = new AtomicReference<>();

  private final AtomicBoolean monitorRunning = new AtomicBoolean();

  /** Hands each task to an idle or a new thread, so none can wait in it. Idle threads end. */
  private final Executor pool;

  private final Set<Thread> busyThreads = ConcurrentHashMap.newKeySet();
  private final Executor workerExecutor;
  private final Executor retryExecutor;

  /** Whether a task was submitted in the monitor's current interval. */
  private volatile boolean recentlyUsed;

  private volatile boolean closed;

  /** {@code retryExecutor} runs a task after a delay, on a thread that already exists. */
  ApplicationPool(Executor retryExecutor) {
    this(retryExecutor, Thread::new, UnaryOperator.identity());
  }

  /** Creates a pool that submits its workers through the result of {@code executorDecorator}. */
  ApplicationPool(
      Executor retryExecutor,
      ThreadFactory threadFactory,
      UnaryOperator<Executor> executorDecorator) {
    this.retryExecutor = retryExecutor;
    pool =
        new ThreadPoolExecutor(
            0,
            MAX_THREAD_COUNT,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            task -> configureThread(threadFactory.newThread(task)));
    workerExecutor = executorDecorator.apply(pool);
  }

  @Override
  public void execute(Runnable task) {
    if (closed) {
      // A call that outlives its session must still complete.
      task.run();
      return;
    }
    long nowNanos = System.nanoTime();
    tasks.add(new QueuedTask(task, nowNanos));
    Worker worker = newestWorker.get();
    if (worker == null || worker.isInSlowTask(nowNanos)) {
      replaceWorker(worker);
    } else if (worker.isWaitingForProcessor(nowNanos)) {
      restartWorker(worker);
    }
    if (!recentlyUsed) {
      recentlyUsed = true;
    }
    if (!monitorRunning.get() && monitorRunning.compareAndSet(false, true)) {
      startMonitor();
    }
  }

  /** At the system's thread limit, no later task may come to start a deferred worker. */
  private void startMonitor() {
    if (!trySubmit(pool, this::monitorQueue) && !trySubmit(retryExecutor, this::startMonitor)) {
      monitorRunning.set(false);
    }
  }

  /** Lets the submitted tasks finish, and runs later ones on the submitting thread. */
  void close() {
    closed = true;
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

  /** No other worker is created until the newest one starts, which a stalled I/O loop can delay. */
  private void restartWorkerIfOverdue() {
    Worker worker = newestWorker.get();
    if (worker != null
        && !worker.started
        && !worker.restarted
        && (worker.deferred || System.nanoTime() - worker.creationNanos > MAX_START_DELAY_NANOS)) {
      restartWorker(worker);
    }
  }

  private void restartWorker(Worker worker) {
    if (hasCapacity()) {
      worker.restarted = trySubmit(pool, worker::drainQueue);
    }
  }

  private boolean hasCapacity() {
    return busyThreads.size() < PARALLELISM
        || busyThreads.stream().filter(thread -> !isWaitingForResult(thread)).count() < PARALLELISM;
  }

  /**
   * A queued task may supply that result. The waiter of a CompletableFuture is a ManagedBlocker.
   */
  private static boolean isWaitingForResult(Thread thread) {
    Object blocker = LockSupport.getBlocker(thread);
    return blocker instanceof ForkJoinPool.ManagedBlocker
        || ((blocker instanceof Condition || blocker instanceof BlockingQueue)
            && thread.getState() == Thread.State.WAITING);
  }

  private static boolean trySubmit(Executor executor, Runnable task) {
    try {
      executor.execute(task);
      return true;
    } catch (RejectedExecutionException | OutOfMemoryError noThread) {
      // Thread.start throws the latter at the system's thread limit.
      return false;
    }
  }

  /** Runs tasks until the queue is empty. */
  private final class Worker {
    private final long creationNanos = System.nanoTime();
    private volatile long taskStartNanos;
    private volatile boolean started;
    private volatile boolean restarted;

    /** Whether this worker is left to the monitor, because no thread was available. */
    private volatile boolean deferred;

    private volatile long wakeupNanos;
    private volatile boolean woken;

    void start() {
      deferred = !hasCapacity() || !trySubmit(workerExecutor, this::drainQueue);
      wakeupNanos = System.nanoTime();
      woken = !deferred;
    }

    boolean isWaitingForProcessor(long nowNanos) {
      return !started && woken && !restarted && nowNanos - wakeupNanos > MAX_WAKEUP_NANOS;
    }

    boolean isInSlowTask(long nowNanos) {
      return started && nowNanos - taskStartNanos > SLOW_TASK_NANOS;
    }

    private void drainQueue() {
      busyThreads.add(Thread.currentThread());
      try {
        runTasks();
      } finally {
        busyThreads.remove(Thread.currentThread());
      }
    }

    private void runTasks() {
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
}
