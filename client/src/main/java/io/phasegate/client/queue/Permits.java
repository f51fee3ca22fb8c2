package io.phasegate.client.queue;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An asynchronous semaphore that serves its waiters in order. Thread-safe. */
final class Permits {
  private final int totalCount;
  private final int maxGrantCount;

  /** Without a minimum, a busy consumer would spend one log entry on each freed permit. */
  private final int minGrantCount;

  private final Deque<CompletableFuture<Integer>> waiters = new ArrayDeque<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private int freeCount;
  private int openSettlementCount;
  private boolean closed;

  Permits(int totalCount, int maxGrantCount) {
    this.totalCount = totalCount;
    this.maxGrantCount = maxGrantCount;
    this.minGrantCount = Math.max(1, maxGrantCount / 4);
    this.freeCount = totalCount;
  }

  /** Takes between 1 and {@code maxGrantCount} permits. Never completes after {@link #close}. */
  CompletableFuture<Integer> acquire() {
    CompletableFuture<Integer> grant = new CompletableFuture<>();
    synchronized (this) {
      waiters.add(grant);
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
   * Releases the permits of the messages that {@code settlement} has just been sent for, so that
   * the next receive overlaps with it.
   */
  void releaseWithSettlement(int count, CompletableFuture<?> settlement) {
    synchronized (this) {
      openSettlementCount++;
    }
    release(count);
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
    for (Runnable completion = takeCompletion();
        completion != null;
        completion = takeCompletion()) {
      completion.run();
    }
  }

  /** Returns the next future to complete as a task, so that its callbacks run outside the lock. */
  private synchronized @Nullable Runnable takeCompletion() {
    if (closed) {
      return freeCount == totalCount && openSettlementCount == 0 && !drained.isDone()
          ? () -> drained.complete(null)
          : null;
    }
    if (freeCount < minGrantCount || waiters.isEmpty()) {
      return null;
    }
    int grantCount = Math.min(freeCount, maxGrantCount);
    freeCount -= grantCount;
    CompletableFuture<Integer> waiter = waiters.remove();
    return () -> waiter.complete(grantCount);
  }
}
