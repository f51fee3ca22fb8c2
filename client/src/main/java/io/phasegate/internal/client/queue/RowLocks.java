package io.phasegate.internal.client.queue;

import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Orders the steps of one session that write the same row, so that only one of them competes for
 * the row's reservation in the store. Advisory: no commit condition depends on it. Thread-safe.
 */
final class RowLocks {
  /** Bounds the delay that a slow step causes. The next one then runs beside it. */
  private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(2);

  private final Environment environment;
  private final Map<RowId, RowQueue> queues = new HashMap<>();

  /** A held or requested lock. */
  static final class Lock {
    final RowId row;

    /** Completes with false if the step should continue without the lock. */
    final CompletableFuture<Boolean> granted = new CompletableFuture<>();

    /** Whether it was requested at a read, before the step was known to write the row. */
    private final boolean speculative;

    private @Nullable Cancellable timeout;

    private Lock(RowId row, boolean speculative) {
      this.row = row;
      this.speculative = speculative;
    }
  }

  private static final class RowQueue {
    /** The first is the holder. */
    final Deque<Lock> locks = new ArrayDeque<>();

    /** Whether a step that reads the row is expected to write it and conflict. */
    boolean contended;
  }

  RowLocks(Environment environment) {
    this.environment = environment;
  }

  /** Requests the lock. With {@code contended}, steps that read the row then wait for it too. */
  synchronized Lock requestLock(RowId row, boolean contended) {
    RowQueue queue = queues.computeIfAbsent(row, unused -> new RowQueue());
    queue.contended |= contended;
    return addLock(queue, new Lock(row, /* speculative= */ false));
  }

  /** Requests all locks atomically, so that two callers have the same order in every queue. */
  synchronized List<Lock> requestLocks(List<RowId> rows) {
    return rows.stream().map(row -> requestLock(row, /* contended= */ false)).toList();
  }

  synchronized boolean isHeld(Lock lock) {
    RowQueue queue = queues.get(lock.row);
    return queue != null && lock.equals(queue.locks.peek());
  }

  synchronized Optional<Lock> requestLockIfContended(RowId row) {
    RowQueue queue = queues.get(row);
    return queue == null || !queue.contended
        ? Optional.empty()
        : Optional.of(addLock(queue, new Lock(row, /* speculative= */ true)));
  }

  /** Releases {@code lock}, or withdraws its request. Idempotent. */
  synchronized void releaseLock(Lock lock) {
    RowQueue queue = queues.get(lock.row);
    if (queue == null) {
      return;
    }
    boolean held = lock.equals(queue.locks.peek());
    if (!queue.locks.remove(lock)) {
      return;
    }
    if (lock.timeout != null) {
      lock.timeout.cancel();
    }
    if (!held) {
      completeRequest(lock, false);
    } else if (queue.locks.isEmpty()) {
      queues.remove(lock.row);
    } else {
      completeRequest(queue.locks.element(), true);
      scheduleTimeout(queue);
    }
  }

  /**
   * Lets the readers of {@code row} run concurrently again. Otherwise one conflict would serialize
   * the steps that only read a row for as long as they keep arriving.
   */
  synchronized void endContention(RowId row) {
    RowQueue queue = queues.get(row);
    if (queue != null) {
      queue.contended = false;
      List<Lock> waiters = queue.locks.stream().skip(1).filter(lock -> lock.speculative).toList();
      waiters.forEach(this::releaseLock);
    }
  }

  private Lock addLock(RowQueue queue, Lock lock) {
    queue.locks.add(lock);
    if (queue.locks.size() == 1) {
      lock.granted.complete(true);
    }
    scheduleTimeout(queue);
    return lock;
  }

  private void scheduleTimeout(RowQueue queue) {
    Lock holder = queue.locks.element();
    if (queue.locks.size() > 1 && holder.timeout == null) {
      holder.timeout = environment.schedule(HOLD_TIMEOUT, () -> releaseLock(holder));
    }
  }

  /** Deferred, so that the waiter continues outside the monitor and without recursion. */
  private void completeRequest(Lock lock, boolean granted) {
    environment.schedule(Duration.ZERO, () -> lock.granted.complete(granted));
  }
}
