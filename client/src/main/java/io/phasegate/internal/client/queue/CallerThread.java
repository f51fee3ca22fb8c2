package io.phasegate.internal.client.queue;

import io.phasegate.internal.client.cache.TableReadScope;
import io.phasegate.internal.client.operation.BlockingCalls;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/**
 * Runs the blocking body of an asynchronous step on the thread that waits for the step. The body
 * therefore occupies no shared thread, and sees its handler's thread-local state.
 */
final class CallerThread {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  /**
   * Runs {@code task} on {@code executor} in the caller's {@link TableReadScope}, and fails the
   * future with any exception that it throws.
   */
  static <R> CompletableFuture<R> callAsync(Callable<R> task, Executor executor) {
    boolean readsTable = TableReadScope.isActive();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return TableReadScope.runAction(readsTable, task::call);
          } catch (Exception e) {
            throw new CompletionException(e);
          }
        },
        executor);
  }

  <R> CompletableFuture<R> submitTask(Callable<R> task) {
    return callAsync(task, tasks::add);
  }

  /** Starts {@code operation}, and runs the submitted tasks until it completes. */
  <R> R awaitResult(Supplier<CompletableFuture<R>> operation) throws Exception {
    BlockingCalls.checkBlockingAllowed();
    CompletableFuture<R> result = operation.get();
    result.whenComplete((value, error) -> tasks.add(() -> {}));
    while (!result.isDone()) {
      tasks.take().run();
    }
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }
}
