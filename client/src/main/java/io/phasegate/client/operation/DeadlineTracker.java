package io.phasegate.client.operation;

import io.phasegate.core.runtime.Environment;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Expires the operations of one session. All have the same timeout, so they expire in the order of
 * their start, and one timer replaces a timer per operation. Thread-safe.
 */
final class DeadlineTracker {
  private final Environment environment;
  private final Set<Deadline> pendingDeadlines = new LinkedHashSet<>();
  private boolean timerScheduled;

  DeadlineTracker(Environment environment) {
    this.environment = environment;
  }

  <R> CompletableFuture<R> enforceDeadline(Function<Deadline, CompletableFuture<R>> operation) {
    CompletableFuture<R> result = new CompletableFuture<>();
    Deadline deadline = addDeadline(result);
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

  private synchronized Deadline addDeadline(CompletableFuture<?> result) {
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
