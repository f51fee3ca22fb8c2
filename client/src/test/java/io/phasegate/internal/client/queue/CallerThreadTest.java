package io.phasegate.internal.client.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CallerThreadTest {
  private final CallerThread caller = new CallerThread();

  @Test
  void runsTaskFromAnotherThreadOnTheWaitingThread() throws Exception {
    Thread taskThread =
        caller.awaitResult(
            () ->
                CompletableFuture.allOf()
                    .thenComposeAsync(unused -> caller.submitTask(Thread::currentThread)));

    assertThat(taskThread).isSameAs(Thread.currentThread());
  }

  @Test
  void throwsTheCheckedExceptionOfTask() {
    IOException expected = new IOException("task failed");

    assertThatThrownBy(
            () ->
                caller.awaitResult(
                    () ->
                        caller.submitTask(
                            () -> {
                              throw expected;
                            })))
        .isSameAs(expected);
  }
}
