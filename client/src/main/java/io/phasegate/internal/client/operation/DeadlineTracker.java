package io.phasegate.internal.client.operation;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits and expires the operations of one session. All have the same timeout, so they expire in
 * the order of their start, and one timer replaces a timer per operation. Thread-safe.
 */
final class DeadlineTracker {

  private final Environment environment;

  /** Later operations remove the finished ones, so that an I/O thread does not take the lock. */
  private final Deque<Deadline> deadlines = new ArrayDeque<>();

  private final OperationLimiter limiter = new OperationLimiter();
  private int nextSweepSize = OperationLimiter.SLOT_COUNT;
  private boolean timerScheduled;

  DeadlineTracker(Environment environment) {
    this.environment = environment;
  }

  /** Returns null, and calls {@code failureHandler}, if {@code destination} has no free slot. */
  synchronized @Nullable Deadline addDeadline(
      Destination destination, long startNanos, Consumer<PhasegateException> failureHandler) {
    OperationLimiter.Counters counters;
    try {
      counters = limiter.acquireSlot(destination);
    } catch (PhasegateException refusal) {
      failureHandler.accept(refusal);
      return null;
    }
    while (!deadlines.isEmpty() && !deadlines.element().isPending()) {
      deadlines.remove();
    }
    if (deadlines.size() >= nextSweepSize) {
      deadlines.removeIf(deadline -> !deadline.isPending());
      nextSweepSize = deadlines.size() + OperationLimiter.SLOT_COUNT;
    }
    Deadline deadline = new Deadline(startNanos, counters, failureHandler);
    deadlines.add(deadline);
    if (!timerScheduled) {
      timerScheduled = true;
      environment.schedule(Deadline.OPERATION_TIMEOUT, this::expireOperations);
    }
    return deadline;
  }

  /** Returns false if the operation has already expired. */
  boolean finishDeadline(Deadline deadline) {
    return takeFailureHandler(deadline) != null;
  }

  private @Nullable Consumer<PhasegateException> takeFailureHandler(Deadline deadline) {
    Consumer<PhasegateException> handler = deadline.takeFailureHandler();
    if (handler != null) {
      deadline.counters.releaseSlot();
    }
    return handler;
  }

  private void expireOperations() {
    // The application's callbacks run outside the lock.
    for (Deadline deadline : removeExpiredDeadlines()) {
      Consumer<PhasegateException> handler = takeFailureHandler(deadline);
      if (handler != null) {
        handler.accept(deadline.markExpired());
      }
    }
  }

  private synchronized List<Deadline> removeExpiredDeadlines() {
    long nowNanos = environment.getMonotonicNanos();
    deadlines.removeIf(deadline -> !deadline.isPending());
    List<Deadline> expired = new ArrayList<>();
    while (!deadlines.isEmpty() && deadlines.element().expiryNanos - nowNanos <= 0) {
      expired.add(deadlines.remove());
    }
    timerScheduled = !deadlines.isEmpty();
    if (timerScheduled) {
      long remainingNanos = deadlines.element().expiryNanos - nowNanos;
      environment.schedule(Duration.ofNanos(remainingNanos), this::expireOperations);
    }
    return expired;
  }
}
