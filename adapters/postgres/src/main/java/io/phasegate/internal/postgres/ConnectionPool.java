package io.phasegate.internal.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.pool2.BasePooledObjectFactory;
import org.apache.commons.pool2.PooledObject;
import org.apache.commons.pool2.PooledObjectState;
import org.apache.commons.pool2.impl.DefaultPooledObject;
import org.apache.commons.pool2.impl.GenericObjectPool;
import org.apache.commons.pool2.impl.GenericObjectPoolConfig;

/**
 * The adapter's own connections. A borrower logs in on its own thread, so a stalled login delays no
 * other call. The number of borrowing threads bounds the number of connections.
 */
final class ConnectionPool implements ConnectionSource {
  static final String APPLICATION_NAME = "phasegate";
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** A commit on a connection that broke while idle would have an unknown outcome. */
  private static final Duration MAX_UNVALIDATED_IDLE_TIME = Duration.ofMillis(500);

  private static final int VALIDATION_TIMEOUT_SECONDS = 1;

  /** The socket timeout, in seconds, limits the login. Each call then sets its own. */
  private static final Map<String, String> DEFAULT_PARAMETERS =
      Map.of(
          "ApplicationName", APPLICATION_NAME,
          "connectTimeout", "2",
          "socketTimeout", "5",
          "targetServerType", "preferPrimary");

  private final GenericObjectPool<Connection> pool;

  /** The open connections, each with the {@link #firstHostIndex} of its login. */
  private final Map<Connection, Integer> openConnections = new ConcurrentHashMap<>();

  /** The driver takes the first primary of the URL's hosts, which can be a former one. */
  private final AtomicInteger firstHostIndex = new AtomicInteger();

  /** The driver passes over a host that was a standby in the last 10 s, but may be promoted. */
  private final AtomicBoolean areHostStatusesOutdated = new AtomicBoolean();

  ConnectionPool(JdbcUrl url) {
    GenericObjectPoolConfig<Connection> config = new GenericObjectPoolConfig<>();
    config.setJmxEnabled(false);
    config.setMaxTotal(-1);
    config.setMaxIdle(-1);
    config.setTestOnBorrow(true);
    config.setTestOnReturn(true);
    config.setMinEvictableIdleDuration(IDLE_TIMEOUT);
    config.setTimeBetweenEvictionRuns(IDLE_TIMEOUT);
    config.setNumTestsPerEvictionRun(-1);
    pool = new GenericObjectPool<>(new ConnectionFactory(url), config);
  }

  @Override
  public Connection borrowConnection() throws SQLException {
    try {
      return pool.borrowObject();
    } catch (SQLException e) {
      throw e;
    } catch (Exception e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  @Override
  public void returnConnection(Connection connection) {
    pool.returnObject(connection);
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

  @Override
  public void close() {
    pool.close();
    for (Connection connection : openConnections.keySet()) {
      try {
        connection.abort(Runnable::run);
      } catch (SQLException e) {
        throw SqlErrors.translateError(e);
      }
    }
  }

  private final class ConnectionFactory extends BasePooledObjectFactory<Connection> {
    private final JdbcUrl url;

    ConnectionFactory(JdbcUrl url) {
      this.url = url;
    }

    @Override
    public Connection create() throws SQLException {
      int hostIndex = firstHostIndex.get();
      Map<String, String> parameters = new HashMap<>(DEFAULT_PARAMETERS);
      if (areHostStatusesOutdated.getAndSet(false)) {
        parameters.put("hostRecheckSeconds", "-1");
      }
      Connection connection = url.openConnection(parameters, hostIndex);
      openConnections.put(connection, hostIndex);
      return connection;
    }

    @Override
    public PooledObject<Connection> wrap(Connection connection) {
      return new DefaultPooledObject<>(connection);
    }

    @Override
    public boolean validateObject(PooledObject<Connection> pooled) {
      Duration idleTime =
          Duration.between(pooled.getLastReturnInstant(), pooled.getLastBorrowInstant());
      boolean needsRoundTrip =
          pooled.getState() == PooledObjectState.ALLOCATED
              && idleTime.compareTo(MAX_UNVALIDATED_IDLE_TIME) > 0;
      try {
        return needsRoundTrip
            ? pooled.getObject().isValid(VALIDATION_TIMEOUT_SECONDS)
            : !pooled.getObject().isClosed();
      } catch (SQLException e) {
        return false;
      }
    }

    @Override
    public void destroyObject(PooledObject<Connection> pooled) throws SQLException {
      openConnections.remove(pooled.getObject());
      pooled.getObject().close();
    }
  }
}
