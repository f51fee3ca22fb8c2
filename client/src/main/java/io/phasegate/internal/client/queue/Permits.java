package io.phasegate.internal.client.queue;

import io.phasegate.protocol.QueuePartition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An asynchronous semaphore for the receives of one consumer. Thread-safe. */
final class Permits {
  /** Bounds the grants that overtake the oldest waiter, so that no partition starves. */
  private static final int MAX_OVERTAKE_COUNT = 7;

  private record Waiter(QueuePartition partition, CompletableFuture<Integer> grant) {}

  private final int totalCount;
  private final int maxGrantCount;

  /** Without a minimum, a busy consumer would spend one log entry on each freed permit. */
  private final int minGrantCount;

  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private int freeCount;
  private int overtakeCount;
  private int openSettlementCount;
  private boolean closed;
  private @Nullable CompletableFuture<Void> pause;
  private int pauseHeldCount;

  /** The handlers of an earlier generation have outlasted a pause, so no pause waits for them. */
  private int generation;

  private int currentHandlerCount;
  private int overdueHandlerCount;

  Permits(int totalCount, int maxGrantCount) {
    this.totalCount = totalCount;
    this.maxGrantCount = maxGrantCount;
    this.minGrantCount = Math.max(1, maxGrantCount / 4);
    this.freeCount = totalCount;
  }

  /** Takes between 1 and {@code maxGrantCount} permits. Never completes after {@link #close}. */
  CompletableFuture<Integer> acquire(QueuePartition partition) {
    CompletableFuture<Integer> grant = new CompletableFuture<>();
    synchronized (this) {
      waiters.add(new Waiter(partition, grant));
    }
    serveWaiters();
    return grant;
  }

  void release(int count) {
    synchronized (this) {
      freeCount += count;
    }
    serveWaiters();
  }

  /**
   * Releases the permits of the messages that {@code settlement} has just been sent for. A waiter
   * for the same {@code partition} gets them first, because its receive can then share a log entry
   * with the settlement.
   */
  void releaseWithSettlement(int count, QueuePartition partition, CompletableFuture<?> settlement) {
    synchronized (this) {
      freeCount += count;
      openSettlementCount++;
    }
    serveWaiters(partition);
    settlement.whenComplete((response, error) -> finishSettlement());
  }

  /**
   * Stops granting permits. The future completes when all are released and no settlement is open.
   */
  CompletableFuture<Void> close() {
    synchronized (this) {
      closed = true;
    }
    serveWaiters();
    return drained;
  }

  /**
   * Grants nothing until {@link #resumeGrants}. The future completes when only {@code heldCount}
   * permits and those of overdue handlers are in use, and no settlement is open.
   */
  CompletableFuture<Void> pauseGrants(int heldCount) {
    CompletableFuture<Void> started = new CompletableFuture<>();
    synchronized (this) {
      pause = started;
      pauseHeldCount = heldCount;
    }
    serveWaiters();
    return started;
  }

  /** Ends the pause for which {@link #pauseGrants} returned {@code started}. Idempotent. */
  void resumeGrants(CompletableFuture<Void> started) {
    synchronized (this) {
      if (started == pause) {
        pause = null;
      }
    }
    serveWaiters();
  }

  /** Returns the argument for each handler's call of {@link #recordHandlerEnd}. */
  synchronized int recordHandlerStarts(int count) {
    currentHandlerCount += count;
    return generation;
  }

  synchronized void recordHandlerEnd(int handlerGeneration) {
    if (handlerGeneration == generation) {
      currentHandlerCount--;
    } else {
      overdueHandlerCount--;
    }
  }

  synchronized void markHandlersOverdue() {
    overdueHandlerCount += currentHandlerCount;
    currentHandlerCount = 0;
    generation++;
  }

  synchronized boolean isPaused() {
    return pause != null;
  }

  synchronized boolean isClosed() {
    return closed;
  }

  private void finishSettlement() {
    synchronized (this) {
      openSettlementCount--;
    }
    serveWaiters();
  }

  private void serveWaiters() {
    serveWaiters(null);
  }

  private void serveWaiters(@Nullable QueuePartition preferred) {
    for (Runnable completion = takeCompletion(preferred);
        completion != null;
        completion = takeCompletion(preferred)) {
      completion.run();
    }
  }

  /** Returns the next future to complete as a task, so that its callbacks run outside the lock. */
  private synchronized @Nullable Runnable takeCompletion(@Nullable QueuePartition preferred) {
    CompletableFuture<Void> started = pause;
    if (started != null
        && totalCount - freeCount <= pauseHeldCount + overdueHandlerCount
        && openSettlementCount == 0
        && !started.isDone()) {
      return () -> started.complete(null);
    }
    if (closed) {
      return freeCount == totalCount && openSettlementCount == 0 && !drained.isDone()
          ? () -> drained.complete(null)
          : null;
    }
    if (started != null || freeCount < minGrantCount || waiters.isEmpty()) {
      return null;
    }
    int grantCount = Math.min(freeCount, maxGrantCount);
    freeCount -= grantCount;
    Waiter waiter = removeWaiter(preferred);
    return () -> waiter.grant().complete(grantCount);
  }

  private Waiter removeWaiter(@Nullable QueuePartition preferred) {
    for (Waiter waiter : waiters) {
      if (overtakeCount < MAX_OVERTAKE_COUNT && Objects.equals(waiter.partition(), preferred)) {
        overtakeCount++;
        waiters.remove(waiter);
        return waiter;
      }
    }
    overtakeCount = 0;
    return waiters.remove();
  }
}
