package io.phasegate.internal.client.queue;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs asynchronous tasks in arrival order, a limited number at a time. Thread-safe. */
final class ConcurrencyLimiter {
  private final Executor executor;
  private final Deque<CompletableFuture<Void>> waiters = new ArrayDeque<>();
  private int freeCount;

  /** {@code executor} starts the tasks that waited, so that immediate failures do not recurse. */
  ConcurrencyLimiter(int maxCount, Executor executor) {
    this.freeCount = maxCount;
    this.executor = executor;
  }

  <R> CompletableFuture<R> runTask(Supplier<CompletableFuture<R>> task) {
    return acquirePermit()
        .thenCompose(unused -> task.get())
        .whenComplete((result, error) -> releasePermit());
  }

  private synchronized CompletableFuture<Void> acquirePermit() {
    if (freeCount > 0) {
      freeCount--;
      return CompletableFuture.allOf();
    }
    waiters.add(new CompletableFuture<>());
    return waiters.getLast();
  }

  private synchronized void releasePermit() {
    CompletableFuture<Void> next = waiters.poll();
    if (next == null) {
      freeCount++;
    } else {
      executor.execute(() -> next.complete(null));
    }
  }
}
