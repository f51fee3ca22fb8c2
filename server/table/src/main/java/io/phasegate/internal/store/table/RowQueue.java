package io.phasegate.internal.store.table;

import io.phasegate.protocol.RowWrite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides the order of one row's writers. Those that cannot conflict with each other start
 * together, and such groups start in arrival order. The log keeps the order of submitted writes, so
 * only an update, whose function must see committed data, waits for their commit. Each method that
 * returns a list returns the waiters that start. Not thread-safe.
 */
final class RowQueue {
  /** Bounds the work of a prediction under a backlog. */
  private static final int MAX_PREDICTED_WRITE_COUNT = 16;

  enum Mode {
    BLIND_WRITE,
    MERGING_PUT,
    UPDATE
  }

  /** One writer. It waits, then holds the row while it reads, and then has a write in progress. */
  static final class Reservation {
    final long sessionId;
    final Mode mode;
    final CompletableFuture<Void> ready = new CompletableFuture<>();

    /** Merging puts of different versions hide different fields, and so conflict. */
    int writerVersion;

    /** Whether a waiting writer may end this hold early. */
    boolean isPreemptible;

    int holdCheckCount;
    long expiryCheckCount;
    @Nullable RowWrite write;

    Reservation(long sessionId, Mode mode) {
      this.sessionId = sessionId;
      this.mode = mode;
    }

    private boolean isCompatibleWith(Reservation other) {
      return mode == other.mode && mode != Mode.UPDATE && writerVersion == other.writerVersion;
    }
  }

  private final Deque<Reservation> holders = new ArrayDeque<>(0);
  private final Deque<Reservation> waiters = new ArrayDeque<>(0);
  private final Deque<Reservation> submitted = new ArrayDeque<>(1);

  boolean isEmpty() {
    return holders.isEmpty() && waiters.isEmpty() && submitted.isEmpty();
  }

  /** Returns whether {@code reservation} starts at once. */
  boolean addReservation(Reservation reservation, long checkCount, int maxWaitCheckCount) {
    if (waiters.isEmpty() && canStart(reservation)) {
      startReservation(reservation, checkCount);
      return true;
    }
    reservation.expiryCheckCount = checkCount + maxWaitCheckCount;
    waiters.add(reservation);
    return false;
  }

  Optional<Reservation> findHolder(long sessionId) {
    return holders.stream()
        .filter(holder -> holder.sessionId == sessionId && holder.write == null)
        .findFirst();
  }

  /** Records the write of {@code holder}, which keeps the row until {@link #removeHolders}. */
  void addSubmittedWrite(Reservation holder, RowWrite write) {
    holder.write = write;
    submitted.add(holder);
  }

  /** Returns the latest writes in progress, oldest first. */
  List<RowWrite> listSubmittedWrites() {
    return submitted.stream()
        .skip(Math.max(0, submitted.size() - MAX_PREDICTED_WRITE_COUNT))
        .flatMap(reservation -> Optional.ofNullable(reservation.write).stream())
        .toList();
  }

  List<Reservation> removeHolders(Predicate<Reservation> condition, long checkCount) {
    holders.removeIf(condition);
    return startWaiters(checkCount);
  }

  List<Reservation> removeSubmittedWrite(Reservation reservation, long checkCount) {
    submitted.remove(reservation);
    return startWaiters(checkCount);
  }

  /** An expired waiter starts with no reservation. */
  List<Reservation> expireReservations(long checkCount) {
    List<Reservation> started =
        new ArrayList<>(removeHolders(holder -> holder.expiryCheckCount <= checkCount, checkCount));
    while (!waiters.isEmpty() && waiters.element().expiryCheckCount <= checkCount) {
      started.add(waiters.remove());
    }
    started.addAll(startWaiters(checkCount));
    return started;
  }

  private boolean canStart(Reservation reservation) {
    return holders.isEmpty()
        ? reservation.mode != Mode.UPDATE || submitted.isEmpty()
        : reservation.isCompatibleWith(holders.element());
  }

  private void startReservation(Reservation reservation, long checkCount) {
    reservation.expiryCheckCount = checkCount + reservation.holdCheckCount;
    (reservation.mode == Mode.BLIND_WRITE ? submitted : holders).add(reservation);
  }

  private List<Reservation> startWaiters(long checkCount) {
    if (waiters.isEmpty()) {
      return List.of();
    }
    List<Reservation> started = new ArrayList<>();
    while (holders.isEmpty() && !waiters.isEmpty() && canStart(waiters.element())) {
      Reservation first = waiters.element();
      for (Iterator<Reservation> iterator = waiters.iterator(); iterator.hasNext(); ) {
        Reservation waiter = iterator.next();
        if (waiter.equals(first) || waiter.isCompatibleWith(first)) {
          iterator.remove();
          startReservation(waiter, checkCount);
          started.add(waiter);
        }
      }
    }
    return started;
  }
}
