package io.phasegate.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.rpc.BackgroundThreadFactory;
import io.phasegate.internal.rpc.IoThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BorrowingLoopTest {
  private static final String IO_THREAD = "phasegate-io";
  private static final String OWN_THREAD = "phasegate-own";

  private final SystemEnvironment environment = new SystemEnvironment();
  private final DefaultEventLoop ioLoop = new DefaultEventLoop(new IoThreadFactory());
  private final AtomicLong clockNanos = new AtomicLong();
  private final EventLoop ownLoop = environment.createEventLoop("own");
  private final EventLoop loop = new BorrowingLoop(ownLoop, Runnable::run, clockNanos::get);

  @AfterEach
  void closeExecutors() {
    loop.close();
    environment.close();
    ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @Test
  void borrowsOnlyAForegroundIoThread() {
    DefaultEventLoop backgroundLoop = new DefaultEventLoop(new BackgroundThreadFactory("bulk"));

    assertThat(runTasks(ioLoop, 0, true)).containsExactly(IO_THREAD);
    assertThat(runTasks(backgroundLoop, 0, true)).containsExactly(OWN_THREAD);
    assertThat(runTasks(Runnable::run, 0, true)).containsExactly(OWN_THREAD);
    backgroundLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @Test
  void continuesOnItsOwnThreadAtTheFirstOrdinaryTask() {
    assertThat(runTasks(ioLoop, 0, true, false, true))
        .containsExactly(IO_THREAD, OWN_THREAD, OWN_THREAD);
  }

  @Test
  void returnsTheIoThreadAfterTheDrainLimit() {
    assertThat(runTasks(ioLoop, BorrowingLoop.MAX_DRAIN_NANOS, true, true, true))
        .containsExactly(IO_THREAD, IO_THREAD, OWN_THREAD);
  }

  @Test
  void runsTheTasksOfConcurrentSubmittersSeriallyAndInOrder() {
    int taskCount = 20_000;
    List<Integer> ioValues = new ArrayList<>();
    List<Integer> allValues = new ArrayList<>();
    for (int index = 0; index < taskCount; index++) {
      int value = index;
      ioLoop.execute(
          () ->
              loop.executeShortTask(
                  () -> {
                    ioValues.add(value);
                    allValues.add(value);
                  }));
      loop.execute(() -> allValues.add(value));
    }
    runTasks(ioLoop, 0, true);

    assertThat(ioValues).isEqualTo(IntStream.range(0, taskCount).boxed().toList());
    assertThat(allValues).hasSize(2 * taskCount);
  }

  @Test
  void skipsATimerThatIsCancelledWhileItWaitsInTheQueue() {
    List<String> events = new ArrayList<>();
    ioLoop.execute(
        () ->
            loop.executeShortTask(
                () -> {
                  var timer = loop.schedule(Duration.ZERO, () -> events.add("timer"));
                  CompletableFuture.runAsync(() -> {}, ownLoop).join();
                  timer.cancel();
                }));
    runTasks(ioLoop, 0, true);
    runTasks(ioLoop, 0, true);

    assertThat(events).isEmpty();
  }

  /** Returns the pool name of the thread of each task, once the loop is idle again. */
  private List<String> runTasks(Executor submitter, long taskNanos, boolean... shortFlags) {
    List<CompletableFuture<String>> names = new ArrayList<>();
    CompletableFuture.runAsync(
            () -> {
              for (boolean isShort : shortFlags) {
                names.add(
                    CompletableFuture.supplyAsync(
                        () -> {
                          clockNanos.addAndGet(taskNanos);
                          return Thread.currentThread().getName().replaceAll("-[0-9]+", "");
                        },
                        isShort ? loop::executeShortTask : loop));
              }
            },
            submitter)
        .join();
    List<String> result = names.stream().map(CompletableFuture::join).toList();
    CompletableFuture.runAsync(() -> {}, ioLoop).join();
    CompletableFuture.runAsync(() -> {}, ownLoop).join();
    return result;
  }
}
