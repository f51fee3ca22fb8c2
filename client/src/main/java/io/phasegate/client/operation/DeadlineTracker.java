package io.phasegate.client.operation;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Limits and expires the operations of one session. All have the same timeout, so they expire in
 * the order of their start, and one timer replaces a timer per operation. Thread-safe.
 */
final class DeadlineTracker {
  /**
   * Bounds the session's memory, and the work that its heartbeats can wait behind on an I/O thread
   * (journal/backpressure.md).
   */
  static final int MAX_OPERATION_COUNT = 16_384;

  private final Environment environment;
  private final Set<Deadline> pendingDeadlines = new LinkedHashSet<>();
  private boolean timerScheduled;

  DeadlineTracker(Environment environment) {
    this.environment = environment;
  }

  <R> CompletableFuture<R> enforceDeadline(Function<Deadline, CompletableFuture<R>> operation) {
    CompletableFuture<R> result = new CompletableFuture<>();
    Deadline deadline = addDeadline(result);
    if (deadline == null) {
      return CompletableFuture.failedFuture(
          new PhasegateException(
              ErrorCode.OVERLOADED,
              "the session has maxOperationCount="
                  + MAX_OPERATION_COUNT
                  + " operations in progress"));
    }
    operation
        .apply(deadline)
        .whenComplete(
            (value, error) -> {
              removeDeadline(deadline);
              if (error == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(error);
              }
            });
    return result;
  }

  /** Returns null if the session has reached its limit of operations. */
  private synchronized @Nullable Deadline addDeadline(CompletableFuture<?> result) {
    if (pendingDeadlines.size() >= MAX_OPERATION_COUNT) {
      return null;
    }
    Deadline deadline = new Deadline(environment.getMonotonicNanos(), result);
    pendingDeadlines.add(deadline);
    if (!timerScheduled) {
      timerScheduled = true;
      environment.schedule(Deadline.OPERATION_TIMEOUT, this::expireOperations);
    }
    return deadline;
  }

  private synchronized void removeDeadline(Deadline deadline) {
    pendingDeadlines.remove(deadline);
  }

  private void expireOperations() {
    // The application's callbacks run outside the lock.
    removeExpiredDeadlines().forEach(Deadline::expireOperation);
  }

  private synchronized List<Deadline> removeExpiredDeadlines() {
    long nowNanos = environment.getMonotonicNanos();
    List<Deadline> expired =
        pendingDeadlines.stream()
            .takeWhile(deadline -> deadline.expiryNanos - nowNanos <= 0)
            .toList();
    expired.forEach(pendingDeadlines::remove);
    timerScheduled = !pendingDeadlines.isEmpty();
    if (timerScheduled) {
      long remainingNanos = pendingDeadlines.iterator().next().expiryNanos - nowNanos;
      environment.schedule(Duration.ofNanos(remainingNanos), this::expireOperations);
    }
    return expired;
  }
}
