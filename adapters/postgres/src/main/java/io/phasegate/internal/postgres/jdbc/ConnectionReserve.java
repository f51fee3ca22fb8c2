package io.phasegate.internal.postgres.jdbc;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.WorkerPool;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.jdbc.PgConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps link checks and lease renewals from waiting behind the other borrowers of a pool. A waiting
 * check gets the next connection that the pool hands out, and a check that has been delayed keeps
 * its connection for the following ones. A pool's only connection is never kept. See
 * journal/connection-reserve.md. Thread-safe.
 */
public final class ConnectionReserve implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionReserve.class);

  private static final Duration MAX_CHECK_DELAY = Duration.ofMillis(100);

  /**
   * The connection returns to the pool after this time with no check, or with no other borrower
   * served: an application can need all its connections at once.
   */
  private static final Duration RETENTION = Duration.ofSeconds(5);

  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);

  /** One each to wait for the pool, to run {@link #keepConnection} and to release a connection. */
  private static final int THREAD_COUNT = 3;

  /** Borrows from the underlying pool. */
  @FunctionalInterface
  public interface Pool {
    Connection borrowConnection() throws SQLException;
  }

  private final Pool pool;
  private final Consumer<Connection> returnAction;
  private final Environment environment;
  private final WorkerPool executor;
  private final Deque<CompletableFuture<Connection>> waitingChecks = new ArrayDeque<>();
  private @Nullable Connection reservedConnection;

  /** The driver's connection of the latest borrower, until the pool has shown a second one. */
  private @Nullable Connection lastDriverConnection;

  private boolean hasSeveralConnections;
  private boolean isPermanent;
  private boolean wasCheckDelayed;
  private boolean isWaitingForPool;
  private boolean isExpiryScheduled;
  private boolean closed;
  private int runningCheckCount;
  private long lastCheckNanos;
  private long lastBorrowNanos;

  public ConnectionReserve(Pool pool, Consumer<Connection> returnAction, Environment environment) {
    this.returnAction = returnAction;
    this.pool = pool;
    this.environment = environment;
    this.executor = environment.createWorkerPool("postgres-reserve", THREAD_COUNT);
  }

  /** Borrows for anything but a check. The caller returns the connection to the pool itself. */
  public Connection borrowConnection() throws SQLException {
    Connection connection = takeFromPool();
    synchronized (this) {
      if (runningCheckCount > 0 || !offerConnection(connection)) {
        return connection;
      }
    }
    return takeFromPool();
  }

  /** Borrows a connection, which {@link #returnAfterCheck} must get. */
  public Connection borrowForCheck() throws SQLException {
    long startNanos = environment.getMonotonicNanos();
    CompletableFuture<Connection> result = new CompletableFuture<>();
    synchronized (this) {
      if (closed) {
        throw createClosedError();
      }
      waitingChecks.add(result);
      Connection reserved = reservedConnection;
      reservedConnection = null;
      if (reserved == null || !offerConnection(reserved)) {
        requestConnection();
      }
    }
    Connection connection;
    try {
      connection = result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof SQLException error ? error : new SQLException(e.getCause());
    }
    synchronized (this) {
      lastCheckNanos = environment.getMonotonicNanos();
      wasCheckDelayed |= lastCheckNanos - startNanos > MAX_CHECK_DELAY.toNanos();
    }
    return connection;
  }

  public void returnAfterCheck(Connection connection) {
    synchronized (this) {
      runningCheckCount--;
      if (findDriverConnection(connection) != null && offerConnection(connection)) {
        return;
      }
      wasCheckDelayed &= isKeepingConnection();
    }
    returnAction.accept(connection);
  }

  /**
   * Keeps one connection until {@link #close}, because the holders of all the others can be waiting
   * for a check. Does not block.
   */
  public synchronized void keepConnection() {
    isPermanent = true;
    executor.execute(
        () -> {
          try {
            Connection first = takeFromPool();
            synchronized (this) {
              if (!closed && reservedConnection == null) {
                reserveConnection(first);
              } else {
                returnAction.accept(first);
              }
            }
            // Unless this shows a second connection, the first expires.
            offerOrReturn(takeFromPool());
          } catch (SQLException e) {
            LOGGER.debug("The next borrower's connection is reserved instead", e);
          }
        });
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      waitingChecks.forEach(check -> check.completeExceptionally(createClosedError()));
      waitingChecks.clear();
    }
    expireConnection();
    executor.close();
  }

  private static SQLException createClosedError() {
    return new SQLException("the PostgreSQL store is closed", "08003");
  }

  private Connection takeFromPool() throws SQLException {
    Connection connection = pool.borrowConnection();
    synchronized (this) {
      lastBorrowNanos = environment.getMonotonicNanos();
      if (!hasSeveralConnections) {
        Connection current = findDriverConnection(connection);
        Connection previous =
            lastDriverConnection == null ? null : findDriverConnection(lastDriverConnection);
        hasSeveralConnections = current != null && previous != null && !current.equals(previous);
        lastDriverConnection = hasSeveralConnections ? null : current;
      }
    }
    return connection;
  }

  /** Returns null for a closed connection, which the driver refuses to unwrap. */
  private static @Nullable Connection findDriverConnection(Connection connection) {
    try {
      PgConnection driverConnection = connection.unwrap(PgConnection.class);
      return driverConnection.isClosed() ? null : driverConnection;
    } catch (SQLException e) {
      return null;
    }
  }

  private synchronized void requestConnection() {
    if (!isWaitingForPool && !waitingChecks.isEmpty()) {
      isWaitingForPool = true;
      executor.execute(this::waitForPool);
    }
  }

  private void waitForPool() {
    try {
      offerOrReturn(takeFromPool());
    } catch (SQLException | RuntimeException e) {
      failCheck(e);
    } finally {
      synchronized (this) {
        isWaitingForPool = false;
        requestConnection();
      }
    }
  }

  private synchronized void failCheck(Exception error) {
    if (!waitingChecks.isEmpty()) {
      waitingChecks.remove().completeExceptionally(error);
    }
  }

  private void offerOrReturn(Connection connection) {
    if (!offerConnection(connection)) {
      returnAction.accept(connection);
    }
  }

  /** Returns whether a waiting check or the reserve has taken {@code connection}. */
  private synchronized boolean offerConnection(Connection connection) {
    if (!waitingChecks.isEmpty()) {
      runningCheckCount++;
      waitingChecks.remove().complete(connection);
      return true;
    }
    if (reservedConnection == null && runningCheckCount == 0 && isKeepingConnection()) {
      reserveConnection(connection);
      return true;
    }
    return false;
  }

  private synchronized void reserveConnection(Connection connection) {
    reservedConnection = connection;
    scheduleExpiry();
  }

  private synchronized boolean isKeepingConnection() {
    long nowNanos = environment.getMonotonicNanos();
    return !closed
        && hasSeveralConnections
        && (isPermanent
            || (wasCheckDelayed
                && nowNanos - lastCheckNanos < RETENTION.toNanos()
                && nowNanos - lastBorrowNanos < RETENTION.toNanos()));
  }

  private synchronized void scheduleExpiry() {
    if (!isExpiryScheduled && !(isPermanent && hasSeveralConnections)) {
      isExpiryScheduled = true;
      environment.schedule(EXPIRY_INTERVAL, () -> executor.execute(this::expireConnection));
    }
  }

  private void expireConnection() {
    Connection expired;
    synchronized (this) {
      isExpiryScheduled = false;
      if (isKeepingConnection()) {
        scheduleExpiry();
        return;
      }
      expired = reservedConnection;
      reservedConnection = null;
      wasCheckDelayed = false;
    }
    if (expired != null) {
      returnAction.accept(expired);
    }
  }
}
