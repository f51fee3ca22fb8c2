package io.phasegate.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ApplicationPoolTest {
  private final DefaultEventLoop ioLoop = new DefaultEventLoop();
  private final ApplicationPool pool = new ApplicationPool(ioLoop);

  @AfterEach
  void closeExecutors() {
    pool.close();
    ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @Test
  void runsEveryTaskOfConcurrentSubmitters() {
    IntStream.range(0, 4)
        .parallel()
        .forEach(
            submitter -> {
              for (int index = 0; index < 2_000; index++) {
                CompletableFuture.runAsync(() -> {}, pool).join();
              }
            });
  }

  @Test
  void runsTasksWhoseWorkerThePoolNeverStarts() throws Exception {
    ApplicationPool stalledPool =
        new ApplicationPool(ioLoop, Thread::new, executor -> worker -> {});
    for (int index = 0; index < 3; index++) {
      assertThat(
              CompletableFuture.supplyAsync(() -> Thread.currentThread().getName(), stalledPool)
                  .get())
          .isEqualTo("phasegate-application");
    }
    stalledPool.close();
  }

  /** The pool's first thread is its monitor, which would also start another worker. */
  @Test
  void wakesSecondThreadForLaterTaskIfFirstDoesNotRun() {
    AtomicInteger threadCount = new AtomicInteger();
    ApplicationPool stalledPool =
        new ApplicationPool(
            ioLoop,
            task -> new Thread(threadCount.getAndIncrement() == 0 ? () -> {} : task),
            executor -> worker -> {});
    CompletableFuture<Void> first = CompletableFuture.runAsync(() -> {}, stalledPool);

    while (!first.isDone() && !Thread.currentThread().isInterrupted()) {
      stalledPool.execute(() -> {});
      LockSupport.parkNanos(1_000_000);
    }

    assertThat(first).isCompleted();
    stalledPool.close();
  }

  @Test
  void runsTaskAfterAThreadCouldNotBeCreated() throws Exception {
    ApplicationPool limitedPool =
        new ApplicationPool(
            ioLoop,
            Thread::new,
            executor ->
                worker -> {
                  throw new OutOfMemoryError("unable to create native thread");
                });

    assertThat(CompletableFuture.supplyAsync(() -> true, limitedPool).get()).isTrue();
    limitedPool.close();
  }

  @Test
  void runsOnlyTaskAfterNeitherItsWorkerNorTheMonitorGotAThread() throws Exception {
    AtomicInteger remainingFailureCount = new AtomicInteger(3);
    ApplicationPool limitedPool =
        new ApplicationPool(
            ioLoop,
            task -> {
              if (remainingFailureCount.getAndDecrement() > 0) {
                throw new OutOfMemoryError("unable to create native thread");
              }
              return new Thread(task);
            },
            UnaryOperator.identity());

    assertThat(CompletableFuture.supplyAsync(() -> true, limitedPool).get()).isTrue();
    limitedPool.close();
  }

  @Test
  void givesEachBlockedTaskOfOneBatchAThread() throws Exception {
    int taskCount = 100;
    CountDownLatch startedTasks = new CountDownLatch(taskCount);
    Semaphore resumptions = new Semaphore(0);
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    submitBatch(
        taskCount,
        () -> {
          threads.add(Thread.currentThread());
          startedTasks.countDown();
          resumptions.acquireUninterruptibly();
        });

    startedTasks.await();
    resumptions.release(taskCount);
    assertThat(threads).hasSize(taskCount).noneMatch(ioLoop::inEventLoop);
  }

  @Test
  void replacesMoreWaitingThreadsThanItsParallelism() throws Exception {
    int taskCount = 400;
    Phaser barrier = new Phaser(taskCount);
    submitBatch(taskCount, barrier::arriveAndAwaitAdvance);

    assertThat(barrier.awaitAdvanceInterruptibly(0)).isEqualTo(1);
  }

  @Test
  void completesFutureForWhichMoreTasksWaitThanItsParallelism() throws Exception {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    submitBatch(400, result::join);
    submitBatch(1, () -> result.complete(true));

    assertThat(result.get()).isTrue();
  }

  @Test
  void runsTasksBeyondItsParallelismOnceThreadsAreFree() throws Exception {
    Semaphore startedTasks = new Semaphore(0);
    Semaphore resumptions = new Semaphore(0);
    submitBatch(
        400,
        () -> {
          startedTasks.release();
          resumptions.acquireUninterruptibly();
        });

    startedTasks.acquire(256);
    resumptions.release(400);

    assertThat(startedTasks.tryAcquire(144, 100, TimeUnit.SECONDS)).isTrue();
  }

  /**
   * In JDK 17.0.15, a ForkJoinPool whose tasks wait for futures miscounts its threads until it
   * starts none.
   */
  @Test
  void runsTasksOutsideAForkJoinPool() throws Exception {
    assertThat(CompletableFuture.supplyAsync(ForkJoinTask::inForkJoinPool, pool).get()).isFalse();
  }

  @Test
  void isolatesATaskFromTheFailureAndInterruptOfThePreviousOne() throws Exception {
    CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
    ioLoop.execute(
        () -> {
          pool.execute(
              () -> {
                Thread.currentThread().interrupt();
                throw new IllegalStateException("expected by the test");
              });
          pool.execute(() -> interrupted.complete(Thread.currentThread().isInterrupted()));
        });

    assertThat(interrupted.get()).isFalse();
  }

  @Test
  void runsTasksThatWereSubmittedBeforeOrAfterTheClose() throws Exception {
    CountDownLatch finishedTasks = new CountDownLatch(2);
    ioLoop.execute(
        () -> {
          pool.execute(finishedTasks::countDown);
          pool.close();
          pool.execute(finishedTasks::countDown);
        });

    finishedTasks.await();
  }

  private void submitBatch(int taskCount, Runnable task) {
    ioLoop.execute(() -> IntStream.range(0, taskCount).forEach(index -> pool.execute(task)));
  }
}
