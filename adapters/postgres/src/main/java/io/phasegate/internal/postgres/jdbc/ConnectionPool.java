package io.phasegate.internal.postgres.jdbc;

import static java.util.Objects.requireNonNullElseGet;

import io.phasegate.core.runtime.Environment;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.commons.pool2.BasePooledObjectFactory;
import org.apache.commons.pool2.PooledObject;
import org.apache.commons.pool2.impl.DefaultPooledObject;
import org.apache.commons.pool2.impl.GenericObjectPool;
import org.apache.commons.pool2.impl.GenericObjectPoolConfig;

/**
 * The adapter's own connections. A borrower logs in on its own thread, so a stalled login delays no
 * other call. The number of borrowing threads bounds the number of connections, and during an
 * outage the {@link LoginLimiter} does.
 */
public final class ConnectionPool implements ConnectionSource {
  static final String APPLICATION_NAME = "phasegate";
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** A commit on a connection that broke while idle would have an unknown outcome. */
  private static final Duration MAX_UNVALIDATED_IDLE_TIME = Duration.ofMillis(500);

  private static final int VALIDATION_TIMEOUT_SECONDS = 1;
  private static final long LIMIT_POLL_INTERVAL_MILLIS = 20;

  /** The socket timeout, in seconds, limits the login. Each call then sets its own. */
  private static final Map<String, String> DEFAULT_PARAMETERS =
      Map.of(
          "ApplicationName", APPLICATION_NAME,
          "connectTimeout", "2",
          "socketTimeout", "5",
          "targetServerType", "preferPrimary");

  private final Supplier<JdbcUrl> url;
  private final Environment environment;
  private final GenericObjectPool<Connection> pool;
  private final ConnectionReserve reserve;

  /** Also the monitor of {@link #borrowerCount}. */
  private final LoginLimiter limiter;

  private int borrowerCount;
  private volatile boolean isLimited = true;

  /** The open connections, each with the {@link #firstHostIndex} of its login. */
  private final Map<Connection, Integer> openConnections = new ConcurrentHashMap<>();

  private final Map<Connection, Long> returnNanos = new ConcurrentHashMap<>();

  /** The driver takes the first primary of the URL's hosts, which can be a former one. */
  private final AtomicInteger firstHostIndex = new AtomicInteger();

  /** The driver passes over a host that was a standby in the last 10 s, but may be promoted. */
  private final AtomicBoolean areHostStatusesOutdated = new AtomicBoolean();

  /** Each login reads {@code url} again, because its password can be rotated. */
  public ConnectionPool(Supplier<JdbcUrl> url, Environment environment) {
    this.url = url;
    this.environment = environment;
    limiter = new LoginLimiter(environment.getMonotonicNanos(), environment::nextRandomLong);
    GenericObjectPoolConfig<Connection> config = new GenericObjectPoolConfig<>();
    config.setJmxEnabled(false);
    config.setMaxTotal(-1);
    config.setMaxIdle(-1);
    config.setTestOnBorrow(true);
    config.setTestOnReturn(true);
    config.setMinEvictableIdleDuration(IDLE_TIMEOUT);
    config.setTimeBetweenEvictionRuns(IDLE_TIMEOUT);
    config.setNumTestsPerEvictionRun(-1);
    pool = new GenericObjectPool<>(new ConnectionFactory(), config);
    reserve =
        new ConnectionReserve(
            this::borrowUnvalidatedConnection, this::returnConnection, environment);
  }

  @Override
  public Connection borrowConnection() throws SQLException {
    while (true) {
      Connection connection = reserve.borrowConnection();
      long idleNanos = environment.getMonotonicNanos() - getLastUseNanos(connection);
      if (idleNanos <= MAX_UNVALIDATED_IDLE_TIME.toNanos()
          || connection.isValid(VALIDATION_TIMEOUT_SECONDS)) {
        return connection;
      }
      try {
        connection.close();
      } finally {
        returnConnection(connection);
      }
    }
  }

  private long getLastUseNanos(Connection connection) {
    return requireNonNullElseGet(returnNanos.get(connection), environment::getMonotonicNanos);
  }

  @Override
  public Connection borrowForCheck() throws SQLException {
    return reserve.borrowForCheck();
  }

  @Override
  public void returnAfterCheck(Connection connection) {
    reserve.returnAfterCheck(connection);
  }

  private Connection borrowUnvalidatedConnection() throws SQLException {
    addBorrower();
    try {
      return pool.borrowObject();
    } catch (Exception e) {
      SQLException refusal =
          e instanceof SQLException error ? error : new SQLException(e.getMessage(), e);
      recordRefusal(refusal);
      removeBorrower();
      throw refusal;
    }
  }

  /** Waits until a connection is idle, or the limiter permits a login. */
  private void addBorrower() throws SQLException {
    synchronized (limiter) {
      while (isLimited && borrowerCount >= openConnections.size()) {
        long nowNanos = environment.getMonotonicNanos();
        Optional<SQLException> refusal = limiter.findRefusal(nowNanos);
        if (refusal.isPresent() && openConnections.isEmpty()) {
          throw refusal.get();
        }
        if (borrowerCount < limiter.getConnectionLimit(nowNanos)) {
          break;
        }
        try {
          limiter.wait(LIMIT_POLL_INTERVAL_MILLIS);
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new SQLException("the wait for a connection was interrupted", e);
        }
      }
      borrowerCount++;
    }
  }

  private void removeBorrower() {
    synchronized (limiter) {
      borrowerCount--;
      limiter.notifyAll();
    }
  }

  private void recordRefusal(SQLException refusal) {
    synchronized (limiter) {
      limiter.recordRefusal(refusal, environment.getMonotonicNanos());
    }
  }

  @Override
  public void returnConnection(Connection connection) {
    returnNanos.put(connection, environment.getMonotonicNanos());
    try {
      pool.returnObject(connection);
    } finally {
      removeBorrower();
    }
  }

  @Override
  public void reportServerLoss(Connection connection) throws SQLException {
    pool.clear();
    connection.close();
  }

  @Override
  public void reportWrongServer(Connection connection) throws SQLException {
    int hostIndex = openConnections.getOrDefault(connection, -1);
    firstHostIndex.compareAndSet(hostIndex, hostIndex + 1);
    areHostStatusesOutdated.set(true);
    reportServerLoss(connection);
  }

  /** The coordinator may never check this server, if it uses another host of the URL. */
  @Override
  public void reportUncheckedServer(Connection connection, SQLException refusal)
      throws SQLException {
    recordRefusal(refusal);
    reportWrongServer(connection);
  }

  @Override
  public void reportSuspension() {
    synchronized (limiter) {
      limiter.recordSuspension(environment.getMonotonicNanos());
    }
  }

  @Override
  public void removeLoginLimit() {
    isLimited = false;
  }

  @Override
  public void selectHost(int hostIndex) {
    firstHostIndex.set(hostIndex);
    areHostStatusesOutdated.set(true);
    abortConnections(connection -> !url.get().isHost(connection, hostIndex));
  }

  @Override
  public void close() {
    reserve.close();
    pool.close();
    abortConnections(connection -> true);
  }

  private void abortConnections(Database.Work<Connection, Boolean> selector) {
    for (Connection connection : openConnections.keySet()) {
      try {
        if (!connection.isClosed() && selector.run(connection)) {
          connection.abort(Runnable::run);
        }
      } catch (SQLException e) {
        throw SqlErrors.translateError(e);
      }
    }
  }

  private final class ConnectionFactory extends BasePooledObjectFactory<Connection> {
    @Override
    public Connection create() throws SQLException {
      int hostIndex = firstHostIndex.get();
      Map<String, String> parameters = new HashMap<>(DEFAULT_PARAMETERS);
      if (areHostStatusesOutdated.getAndSet(false)) {
        parameters.put("hostRecheckSeconds", "-1");
      }
      Connection connection = url.get().openConnection(parameters, hostIndex);
      openConnections.put(connection, hostIndex);
      return connection;
    }

    @Override
    public PooledObject<Connection> wrap(Connection connection) {
      return new DefaultPooledObject<>(connection);
    }

    @Override
    public boolean validateObject(PooledObject<Connection> pooled) {
      try {
        return !pooled.getObject().isClosed();
      } catch (SQLException e) {
        return false;
      }
    }

    @Override
    public void destroyObject(PooledObject<Connection> pooled) throws SQLException {
      openConnections.remove(pooled.getObject());
      returnNanos.remove(pooled.getObject());
      pooled.getObject().close();
    }
  }
}
