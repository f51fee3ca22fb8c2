package io.phasegate.store.table;

import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.RequestHeader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the readers that intend to write a row one at a time, in arrival order, so that they do
 * not conflict. Local to one node and advisory: no commit waits for a reservation or depends on
 * one. Thread-safe.
 */
final class RowReservations {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(25);

  /** Bounds the delay that a crashed or paused holder causes. */
  private static final int MAX_HOLD_CHECK_COUNT = 2;

  /** Keeps a wait below the driver's attempt timeout. The waiter then reads with no reservation. */
  private static final int MAX_WAIT_CHECK_COUNT = 10;

  private record RowId(String format, String key) {}

  private record Waiter(long sessionId, long expiryCheckCount, CompletableFuture<Void> ready) {}

  private static final class Reservation {
    final Deque<Waiter> waiters = new ArrayDeque<>(0);
    long holderSessionId;
    long expiryCheckCount;
  }

  private final Environment environment;
  private final Map<RowId, Reservation> reservations = new LinkedHashMap<>();
  private long checkCount;
  private boolean checkScheduled;

  RowReservations(Environment environment) {
    this.environment = environment;
  }

  /** Completes when the request's session holds the row's reservation, or has waited too long. */
  synchronized CompletableFuture<Void> reserveRow(GetRowRequest request) {
    RowId row = new RowId(request.getFormat(), request.getKey());
    Waiter waiter =
        new Waiter(
            request.getHeader().getSessionId(),
            checkCount + MAX_WAIT_CHECK_COUNT,
            new CompletableFuture<>());
    boolean held = reservations.containsKey(row);
    Reservation reservation = reservations.computeIfAbsent(row, unused -> new Reservation());
    if (held) {
      reservation.waiters.add(waiter);
    } else {
      setHolder(reservation, waiter);
      waiter.ready().complete(null);
      scheduleCheck();
    }
    return waiter.ready();
  }

  /** Passes the row's reservation to its next waiter, if the session in {@code header} holds it. */
  void releaseRow(RequestHeader header, String format, String key) {
    RowId row = new RowId(format, key);
    List<Waiter> readyWaiters = new ArrayList<>();
    synchronized (this) {
      Reservation reservation = reservations.get(row);
      if (reservation != null
          && reservation.holderSessionId == header.getSessionId()
          && !replaceHolder(reservation, readyWaiters)) {
        reservations.remove(row);
      }
    }
    readyWaiters.forEach(waiter -> waiter.ready().complete(null));
  }

  private void scheduleCheck() {
    if (!checkScheduled && !reservations.isEmpty()) {
      checkScheduled = true;
      environment.schedule(
          CHECK_INTERVAL,
          () -> expireReservations().forEach(waiter -> waiter.ready().complete(null)));
    }
  }

  /** Returns the waiters that no longer wait. */
  private synchronized List<Waiter> expireReservations() {
    checkCount++;
    List<Waiter> readyWaiters = new ArrayList<>();
    for (Iterator<Reservation> iterator = reservations.values().iterator(); iterator.hasNext(); ) {
      Reservation reservation = iterator.next();
      if (reservation.expiryCheckCount <= checkCount && !replaceHolder(reservation, readyWaiters)) {
        iterator.remove();
      }
      while (!reservation.waiters.isEmpty()
          && reservation.waiters.element().expiryCheckCount() <= checkCount) {
        readyWaiters.add(reservation.waiters.remove());
      }
    }
    checkScheduled = false;
    scheduleCheck();
    return readyWaiters;
  }

  /** Makes the first waiter the holder, and returns whether there was one. */
  private boolean replaceHolder(Reservation reservation, List<Waiter> readyWaiters) {
    Waiter next = reservation.waiters.poll();
    if (next != null) {
      setHolder(reservation, next);
      readyWaiters.add(next);
    }
    return next != null;
  }

  private void setHolder(Reservation reservation, Waiter holder) {
    reservation.holderSessionId = holder.sessionId();
    reservation.expiryCheckCount = checkCount + MAX_HOLD_CHECK_COUNT;
  }
}
