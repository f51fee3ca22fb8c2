package io.phasegate.internal.store.table;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.store.table.RowQueue.Mode;
import io.phasegate.internal.store.table.RowQueue.Reservation;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.RowWrite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Orders the writers of each row with a {@link RowQueue}, so that they do not conflict. Local to
 * one node and advisory: it only delays requests, for a bounded time. Thread-safe.
 */
final class RowReservations {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(25);

  /** Bounds the delay that a crashed or paused holder causes. */
  private static final int MAX_HOLD_CHECK_COUNT = 2;

  /** Bounds a wait. The request then runs with no reservation. */
  private static final int MAX_WAIT_CHECK_COUNT = 10;

  /**
   * Bounds the delay that the first attempt of a slow put, as in a cold JVM, causes a blind one.
   */
  private static final Duration PREEMPTION_DELAY = Duration.ofMillis(5);

  private record RowId(String format, String key) {}

  private final Environment environment;

  /** An empty queue has no entry. */
  private final Map<RowId, RowQueue> queues = new LinkedHashMap<>();

  private long checkCount;
  private boolean checkScheduled;

  RowReservations(Environment environment) {
    this.environment = environment;
  }

  /** Starts {@code read} when the request's session holds the row, or has waited too long. */
  <R> CompletableFuture<R> reserveRow(GetRowRequest request, Supplier<CompletableFuture<R>> read) {
    Limits.checkKey(request.getKey());
    RowId row = new RowId(request.getFormat(), request.getKey());
    Reservation reservation = createReadReservation(request);
    addReservation(row, reservation);
    return reservation
        .ready
        .thenCompose(unused -> read.get())
        .whenComplete(
            (response, error) -> {
              if (error != null) {
                startRequestsLater(removeHolder(row, reservation));
              }
            });
  }

  void releaseRow(GetRowRequest request) {
    RowId row = new RowId(request.getFormat(), request.getKey());
    findHolder(row, request.getHeader())
        .ifPresent(holder -> startRequests(removeHolder(row, holder)));
  }

  /** Returns the writes of the request's row that are submitted and not yet applied. */
  synchronized List<RowWrite> listSubmittedWrites(GetRowRequest request) {
    RowQueue queue = queues.get(new RowId(request.getFormat(), request.getKey()));
    return queue == null ? List.of() : queue.listSubmittedWrites();
  }

  /**
   * Runs {@code commit}, which waits only if it is a blind write of one row, and ends its
   * reservations.
   */
  <R> CompletableFuture<R> runCommit(CommitRequest request, Supplier<CompletableFuture<R>> commit) {
    if (request.getWritesCount() != 1) {
      return runCommitOfSeveralRows(request, commit);
    }
    RowWrite write = request.getWrites(0);
    RowId row = new RowId(write.getFormat(), write.getKey());
    // A commit that expects an unassigned revision only reads its marker, before the holder's
    // write.
    if (write.getExpectedRevision() == Long.MAX_VALUE) {
      return commit.get();
    }
    Optional<Reservation> holder = submitHeldWrite(row, request.getHeader(), write);
    if (holder.isPresent()) {
      CompletableFuture<R> response = trackWrite(row, holder.get(), commit);
      // Only now, so that the commands of the waiters follow this one in the log.
      startRequests(removeHolder(row, holder.get()));
      return response;
    }
    if (write.hasExpectedRevision()) {
      return commit.get();
    }
    Reservation blind = new Reservation(request.getHeader().getSessionId(), Mode.BLIND_WRITE);
    blind.write = write;
    if (!addReservation(row, blind)) {
      environment.schedule(PREEMPTION_DELAY, () -> preemptHolders(row, blind));
    }
    return trackWrite(row, blind, commit);
  }

  private <R> CompletableFuture<R> runCommitOfSeveralRows(
      CommitRequest request, Supplier<CompletableFuture<R>> commit) {
    Map<RowId, Reservation> holders = new LinkedHashMap<>();
    for (RowWrite write : request.getWritesList()) {
      RowId row = new RowId(write.getFormat(), write.getKey());
      findHolder(row, request.getHeader()).ifPresent(holder -> holders.put(row, holder));
    }
    CompletableFuture<R> response = commit.get();
    response.whenComplete(
        (value, error) ->
            holders.forEach((row, holder) -> startRequests(removeHolder(row, holder))));
    return response;
  }

  private static Reservation createReadReservation(GetRowRequest request) {
    boolean shared = request.getSharedReservation();
    Reservation reservation =
        new Reservation(
            request.getHeader().getSessionId(), shared ? Mode.MERGING_PUT : Mode.UPDATE);
    reservation.writerVersion = request.getReadableVersionsList().stream().reduce(0, Math::max);
    reservation.isPreemptible = shared && !request.getLongReservation();
    reservation.holdCheckCount =
        request.getLongReservation() && !shared ? MAX_WAIT_CHECK_COUNT - 1 : MAX_HOLD_CHECK_COUNT;
    return reservation;
  }

  private <R> CompletableFuture<R> trackWrite(
      RowId row, Reservation reservation, Supplier<CompletableFuture<R>> commit) {
    return reservation
        .ready
        .thenCompose(unused -> commit.get())
        .whenComplete(
            (response, error) -> {
              List<Reservation> started =
                  updateQueue(row, queue -> queue.removeSubmittedWrite(reservation, checkCount));
              if (error == null) {
                startRequests(started);
              } else {
                startRequestsLater(started);
              }
            });
  }

  private synchronized Optional<Reservation> findHolder(RowId row, RequestHeader header) {
    return Optional.ofNullable(queues.get(row))
        .flatMap(queue -> queue.findHolder(header.getSessionId()));
  }

  private synchronized Optional<Reservation> submitHeldWrite(
      RowId row, RequestHeader header, RowWrite write) {
    Optional<Reservation> holder = findHolder(row, header);
    holder.ifPresent(
        reservation -> requireNonNull(queues.get(row)).addSubmittedWrite(reservation, write));
    return holder;
  }

  /** Returns whether {@code reservation} is ready at once. */
  private synchronized boolean addReservation(RowId row, Reservation reservation) {
    boolean started =
        queues
            .computeIfAbsent(row, unused -> new RowQueue())
            .addReservation(reservation, checkCount, MAX_WAIT_CHECK_COUNT);
    if (started) {
      reservation.ready.complete(null);
    }
    scheduleCheck();
    return started;
  }

  private List<Reservation> removeHolder(RowId row, Reservation holder) {
    return updateQueue(row, queue -> queue.removeHolders(holder::equals, checkCount));
  }

  private void preemptHolders(RowId row, Reservation waiter) {
    if (!waiter.ready.isDone()) {
      startRequests(
          updateQueue(
              row, queue -> queue.removeHolders(holder -> holder.isPreemptible, checkCount)));
    }
  }

  private synchronized List<Reservation> updateQueue(
      RowId row, Function<RowQueue, List<Reservation>> update) {
    RowQueue queue = queues.get(row);
    if (queue == null) {
      return List.of();
    }
    List<Reservation> started = update.apply(queue);
    if (queue.isEmpty()) {
      queues.remove(row);
    }
    return started;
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
    queues.values().forEach(queue -> started.addAll(queue.expireReservations(checkCount)));
    queues.values().removeIf(RowQueue::isEmpty);
    checkScheduled = false;
    scheduleCheck();
    return started;
  }

  /** For use after a failure, because a series of immediate failures would otherwise recurse. */
  private void startRequestsLater(List<Reservation> reservations) {
    if (!reservations.isEmpty()) {
      environment.schedule(Duration.ZERO, () -> startRequests(reservations));
    }
  }

  /** Runs outside the lock. */
  private static void startRequests(List<Reservation> reservations) {
    reservations.forEach(reservation -> reservation.ready.complete(null));
  }
}
