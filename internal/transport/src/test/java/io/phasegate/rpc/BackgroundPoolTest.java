package io.phasegate.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BackgroundPoolTest {
  private final SystemEnvironment environment = new SystemEnvironment();
  private final AtomicBoolean hasSpareCores = new AtomicBoolean(true);
  private final BackgroundPool pool =
      new BackgroundPool(
          environment.createWorkerPool("normal", 1),
          environment.createWorkerPool("idle", 1),
          hasSpareCores::get);

  @AfterEach
  void closePool() {
    pool.close();
    environment.close();
  }

  @Test
  void movesATaskToANormalThreadWhenTheMachineIsSaturated() {
    assertThat(runTask(() -> Thread.currentThread().getName())).contains("idle");
    assertThat(runTask(pool::yieldProcessor)).isTrue();

    assertThat(
            runTask(
                () -> {
                  hasSpareCores.set(false);
                  return pool.yieldProcessor();
                }))
        .isFalse();

    assertThat(runTask(() -> Thread.currentThread().getName())).contains("normal");
    assertThat(runTask(pool::yieldProcessor)).isTrue();
  }

  @Test
  void reportsTheProcessorShareOfItsIdleThreads() {
    assertThat(pool.getProcessorShare()).isEqualTo(1);

    pool.recordIdleTask(50_000_000, 100_000_000);
    assertThat(pool.getProcessorShare()).isBetween(0.49, 0.51);
    pool.recordIdleTask(0, 1_000_000_000);
    assertThat(pool.getProcessorShare()).isEqualTo(1.0 / BackgroundPool.IDLE_THREADS_PER_THREAD);

    hasSpareCores.set(false);
    assertThat(pool.getProcessorShare()).isEqualTo(1);
  }

  @Test
  void countsItsOwnCoresAsSpareOnlyWhileItsThreadsAreIdle() {
    assertThat(IdleScheduling.hasSpareCores(/* isActive= */ true, 0, 4)).isTrue();
    assertThat(IdleScheduling.hasSpareCores(/* isActive= */ true, 0, 0.1)).isFalse();
    assertThat(IdleScheduling.hasSpareCores(/* isActive= */ false, 0, 4)).isFalse();
    assertThat(IdleScheduling.hasSpareCores(/* isActive= */ false, 2, 0)).isTrue();
  }

  @Test
  void needsIdleThreadsOnlyBesideOtherWork() {
    assertThat(IdleScheduling.isShared(32, 10, 16)).isFalse();
    assertThat(IdleScheduling.isShared(32, 10, 4)).isTrue();
  }

  private <T> T runTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, pool).join();
  }
}
