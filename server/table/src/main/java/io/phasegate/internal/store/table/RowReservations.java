package io.phasegate.internal.store.table;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.RowWrite;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Orders the writers of each row so that they do not conflict. Writers that cannot conflict with
 * each other run together, and such groups run in arrival order. Local to one node and advisory: it
 * only delays requests, for a bounded time. Thread-safe.
 */
final class RowReservations {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(25);

  /** Bounds the delay that a crashed or paused holder causes. */
  private static final int MAX_HOLD_CHECK_COUNT = 2;

  /** Bounds a wait. The request then runs with no reservation. */
  private static final int MAX_WAIT_CHECK_COUNT = 10;

  private enum Mode {
    BLIND_WRITE,
    MERGING_PUT,
    UPDATE
  }

  private record RowId(String format, String key) {}

  private static final class Reservation {
    final RowId row;
    final long sessionId;
    final Mode mode;
    final CompletableFuture<Void> ready = new CompletableFuture<>();
    int holdCheckCount = MAX_HOLD_CHECK_COUNT;
    long expiryCheckCount;

    Reservation(RowId row, RequestHeader header, Mode mode) {
      this.row = row;
      this.sessionId = header.getSessionId();
      this.mode = mode;
    }

    boolean isCompatibleWith(Reservation other) {
      return mode == other.mode && mode != Mode.UPDATE;
    }
  }

  /** Both queues are in the order of expiry. A row with no holder has no entry. */
  private record RowQueue(Deque<Reservation> holders, Deque<Reservation> waiters) {}

  private final Environment environment;
  private final Map<RowId, RowQueue> queues = new LinkedHashMap<>();
  private long checkCount;
  private boolean checkScheduled;

  RowReservations(Environment environment) {
    this.environment = environment;
  }

  /** Starts {@code read} when the request's session holds the row, or has waited too long. */
  <R> CompletableFuture<R> reserveRow(GetRowRequest request, Supplier<CompletableFuture<R>> read) {
    Limits.checkKey(request.getKey());
    Reservation reservation =
        new Reservation(
            new RowId(request.getFormat(), request.getKey()),
            request.getHeader(),
            request.getSharedReservation() ? Mode.MERGING_PUT : Mode.UPDATE);
    if (request.getLongReservation() && reservation.mode == Mode.UPDATE) {
      reservation.holdCheckCount = MAX_WAIT_CHECK_COUNT - 1;
    }
    addReservation(reservation);
    return runWhenReady(reservation, read);
  }

  void releaseRow(GetRowRequest request) {
    findReader(new RowId(request.getFormat(), request.getKey()), request.getHeader())
        .ifPresent(this::releaseReservation);
  }

  /**
   * Runs {@code commit}, which waits only if it is a blind write of one row, and then ends its
   * reservations.
   */
  <R> CompletableFuture<R> runCommit(CommitRequest request, Supplier<CompletableFuture<R>> commit) {
    if (request.getWritesCount() != 1) {
      List<Reservation> held =
          request.getWritesList().stream()
              .flatMap(
                  write ->
                      findReader(new RowId(write.getFormat(), write.getKey()), request.getHeader())
                          .stream())
              .toList();
      CompletableFuture<R> response = commit.get();
      response.whenComplete((value, error) -> held.forEach(this::releaseReservation));
      return response;
    }
    RowWrite write = request.getWrites(0);
    RowId row = new RowId(write.getFormat(), write.getKey());
    Optional<Reservation> held = findReader(row, request.getHeader());
    // A commit that expects an unassigned revision only reads its marker, before the holder's
    // write.
    if (write.hasExpectedRevision()
        && (held.isEmpty() || write.getExpectedRevision() == Long.MAX_VALUE)) {
      return commit.get();
    }
    Reservation reservation =
        held.orElseGet(
            () -> addReservation(new Reservation(row, request.getHeader(), Mode.BLIND_WRITE)));
    CompletableFuture<R> response = runWhenReady(reservation, commit);
    response.thenRun(() -> releaseReservation(reservation));
    return response;
  }

  /** Ends {@code reservation} if {@code request} fails. */
  private <R> CompletableFuture<R> runWhenReady(
      Reservation reservation, Supplier<CompletableFuture<R>> request) {
    return reservation
        .ready
        .thenCompose(unused -> request.get())
        .whenComplete(
            (response, error) -> {
              if (error != null) {
                // Deferred, because a series of immediate failures would otherwise recurse.
                List<Reservation> granted = removeHolder(reservation);
                if (!granted.isEmpty()) {
                  environment.schedule(Duration.ZERO, () -> startRequests(granted));
                }
              }
            });
  }

  private synchronized Optional<Reservation> findReader(RowId row, RequestHeader header) {
    RowQueue queue = queues.get(row);
    return queue == null || queue.holders().element().mode == Mode.BLIND_WRITE
        ? Optional.empty()
        : queue.holders().stream()
            .filter(holder -> holder.sessionId == header.getSessionId())
            .findFirst();
  }

  private synchronized Reservation addReservation(Reservation reservation) {
    RowQueue queue =
        queues.computeIfAbsent(
            reservation.row, unused -> new RowQueue(new ArrayDeque<>(1), new ArrayDeque<>(0)));
    if (queue.holders().isEmpty()
        || (queue.waiters().isEmpty() && reservation.isCompatibleWith(queue.holders().element()))) {
      addHolder(queue, reservation);
      reservation.ready.complete(null);
      scheduleCheck();
    } else {
      reservation.expiryCheckCount = checkCount + MAX_WAIT_CHECK_COUNT;
      queue.waiters().add(reservation);
    }
    return reservation;
  }

  private void releaseReservation(Reservation reservation) {
    startRequests(removeHolder(reservation));
  }

  /** Returns the waiters that become holders. */
  private synchronized List<Reservation> removeHolder(Reservation reservation) {
    RowQueue queue = queues.get(reservation.row);
    if (queue == null || !queue.holders().remove(reservation) || !queue.holders().isEmpty()) {
      return List.of();
    }
    Reservation first = queue.waiters().poll();
    if (first == null) {
      queues.remove(reservation.row);
      return List.of();
    }
    addHolder(queue, first);
    queue.waiters().stream()
        .filter(first::isCompatibleWith)
        .forEach(waiter -> addHolder(queue, waiter));
    queue.waiters().removeIf(first::isCompatibleWith);
    return List.copyOf(queue.holders());
  }

  private void addHolder(RowQueue queue, Reservation reservation) {
    reservation.expiryCheckCount = checkCount + reservation.holdCheckCount;
    queue.holders().add(reservation);
  }

  private void scheduleCheck() {
    if (!checkScheduled && !queues.isEmpty()) {
      checkScheduled = true;
      environment.schedule(CHECK_INTERVAL, () -> startRequests(expireReservations()));
    }
  }

  /** Returns the waiters that no longer wait. */
  private synchronized List<Reservation> expireReservations() {
    checkCount++;
    List<Reservation> started = new ArrayList<>();
    for (RowQueue queue : List.copyOf(queues.values())) {
      while (isFirstExpired(queue.holders())) {
        started.addAll(removeHolder(queue.holders().element()));
      }
      while (isFirstExpired(queue.waiters())) {
        started.add(queue.waiters().remove());
      }
    }
    checkScheduled = false;
    scheduleCheck();
    return started;
  }

  private boolean isFirstExpired(Deque<Reservation> reservations) {
    return !reservations.isEmpty() && reservations.element().expiryCheckCount <= checkCount;
  }

  /** Runs outside the lock. */
  private static void startRequests(List<Reservation> reservations) {
    reservations.forEach(reservation -> reservation.ready.complete(null));
  }
}
