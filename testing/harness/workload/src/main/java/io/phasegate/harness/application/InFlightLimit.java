package io.phasegate.harness.application;

import io.phasegate.core.PhasegateException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the number of incomplete asynchronous operations. Thread-safe. */
final class InFlightLimit {
  private final int limit;
  private final Semaphore permits;
  private final AtomicReference<@Nullable Throwable> firstError = new AtomicReference<>();

  InFlightLimit(int limit) {
    this.limit = limit;
    permits = new Semaphore(limit);
  }

  /** Waits until fewer than the limit are in flight. Throws if an earlier operation failed. */
  void startOperation(Supplier<CompletableFuture<?>> operation) {
    checkNoError();
    permits.acquireUninterruptibly();
    operation
        .get()
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                firstError.compareAndSet(null, error);
              }
              permits.release();
            });
  }

  /** Waits for all started operations. Throws if one failed. */
  void awaitCompletion() {
    permits.acquireUninterruptibly(limit);
    permits.release(limit);
    checkNoError();
  }

  private void checkNoError() {
    Throwable error = firstError.get();
    if (error != null) {
      throw PhasegateException.from(error);
    }
  }
}
