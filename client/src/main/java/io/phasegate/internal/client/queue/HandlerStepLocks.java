package io.phasegate.internal.client.queue;

import io.phasegate.client.table.RowMutation;
import io.phasegate.internal.client.queue.RowLocks.Lock;
import io.phasegate.internal.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Decides which {@link RowLocks} one step takes. A step requests locks only while it has none, and
 * requests several atomically, so steps never wait for each other in a cycle. Thread-safe.
 */
final class HandlerStepLocks {
  /** The conflicts on rows that a step only reads, after which it is ordered like a writer. */
  private static final int MAX_UNORDERED_CONFLICT_COUNT = 4;

  private final RowLocks rowLocks;
  private final List<Lock> locks = new ArrayList<>();
  private int readConflictCount;

  HandlerStepLocks(RowLocks rowLocks) {
    this.rowLocks = rowLocks;
  }

  /** Completes when the step may read {@code row}, with whether it holds the row's lock. */
  synchronized CompletableFuture<Boolean> lockForRead(RowId row) {
    if (locks.isEmpty()) {
      rowLocks.requestLockIfContended(row).ifPresent(locks::add);
    }
    return findLock(row).map(lock -> lock.granted).orElse(CompletableFuture.completedFuture(false));
  }

  /** Completes when the step may commit {@code mutations}, whose updates read their rows. */
  synchronized CompletableFuture<Void> lockForCommit(List<RowMutation> mutations) {
    if (!locks.isEmpty()) {
      return CompletableFuture.allOf();
    }
    locks.addAll(
        rowLocks.requestLocks(
            mutations.stream().filter(RowMutation::isUpdate).map(RowId::of).toList()));
    return Futures.whenAllComplete(locks.stream().map(lock -> lock.granted).toList());
  }

  /**
   * Requests the lock of the row on which {@code mutation} conflicted. Returns false if that does
   * not order the step's next run, so that it needs a backoff.
   */
  synchronized boolean lockAfterConflict(RowMutation mutation) {
    RowId row = RowId.of(mutation);
    if (findLock(row).filter(rowLocks::isHeld).isPresent()) {
      return false;
    }
    releaseLocks();
    if (mutation.isCheck() && ++readConflictCount < MAX_UNORDERED_CONFLICT_COUNT) {
      return false;
    }
    locks.add(rowLocks.requestLock(row, /* contended= */ !mutation.isCheck()));
    return true;
  }

  /** Releases the locks after the commit of {@code mutations}. */
  synchronized void releaseAfterCommit(List<RowMutation> mutations) {
    if (!locks.isEmpty()) {
      mutations.stream()
          .filter(RowMutation::isCheck)
          .map(RowId::of)
          .filter(row -> findLock(row).isPresent())
          .forEach(rowLocks::endContention);
      releaseLocks();
    }
  }

  synchronized void releaseLocks() {
    locks.forEach(rowLocks::releaseLock);
    locks.clear();
  }

  private Optional<Lock> findLock(RowId row) {
    return locks.stream().filter(lock -> lock.row.equals(row)).findFirst();
  }
}
