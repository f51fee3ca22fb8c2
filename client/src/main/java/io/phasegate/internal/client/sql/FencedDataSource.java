package io.phasegate.internal.client.sql;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.SqlSession;
import io.phasegate.core.store.SqlStore;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.table.RowCommitter;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatCapability;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.logging.Logger;
import javax.sql.DataSource;

/** Wraps each connection of an application's pool in a {@link FencedConnection}. Thread-safe. */
public final class FencedDataSource implements DataSource {
  private static final Duration FENCE_WAIT = Duration.ofMillis(200);

  private final DataSource pool;
  private final SqlStore store;
  private final OperationRunner runner;
  private final RowCommitter committer;
  private final SortedMap<String, Integer> versions = new TreeMap<>();

  /** The application's SQL uses the columns of the newest version of each of {@code formats}. */
  public FencedDataSource(
      DataSource pool,
      TableStore table,
      OperationRunner runner,
      RowCommitter committer,
      List<FormatCapability> formats) {
    if (!(table instanceof SqlStore sqlStore)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "dataSource is set, but the cluster's table is not in a SQL database");
    }
    this.pool = pool;
    this.store = sqlStore;
    this.runner = runner;
    this.committer = committer;
    for (FormatCapability format : formats) {
      format
          .getVersionsList()
          .forEach(layout -> versions.merge(format.getFormat(), layout.getVersion(), Math::max));
    }
  }

  @Override
  public Connection getConnection() throws SQLException {
    return borrowConnection(() -> store.borrowConnection(pool));
  }

  @Override
  public Connection getConnection(String username, String password) throws SQLException {
    return borrowConnection(() -> pool.getConnection(username, password));
  }

  @FunctionalInterface
  private interface ConnectionSupplier {
    Connection getConnection() throws SQLException;
  }

  /** Passes over the pool's connections to a former primary. */
  private Connection borrowConnection(ConnectionSupplier supplier) throws SQLException {
    long startNanos = runner.getEnvironment().getMonotonicNanos();
    while (true) {
      Connection connection = supplier.getConnection();
      SQLException refusal;
      try {
        SqlSession session = store.openSqlSession(connection, versions);
        refusal = DatabaseCheck.abortIfWrong(connection, session, runner, FENCE_WAIT).orElse(null);
        if (refusal == null) {
          return FencedConnection.wrapConnection(connection, session, runner, committer);
        }
      } catch (SQLException e) {
        connection.close();
        throw e;
      }
      try {
        connection.close();
      } catch (SQLException e) {
        refusal.addSuppressed(e);
      }
      if (runner.getEnvironment().getMonotonicNanos() - startNanos
          > DatabaseCheck.TIMEOUT.toNanos()) {
        throw refusal;
      }
    }
  }

  @Override
  public <T> T unwrap(Class<T> type) throws SQLException {
    return type.isInstance(this) ? type.cast(this) : pool.unwrap(type);
  }

  @Override
  public boolean isWrapperFor(Class<?> type) throws SQLException {
    return type.isInstance(this) || pool.isWrapperFor(type);
  }

  @Override
  public PrintWriter getLogWriter() throws SQLException {
    return pool.getLogWriter();
  }

  @Override
  public void setLogWriter(PrintWriter writer) throws SQLException {
    pool.setLogWriter(writer);
  }

  @Override
  public int getLoginTimeout() throws SQLException {
    return pool.getLoginTimeout();
  }

  @Override
  public void setLoginTimeout(int seconds) throws SQLException {
    pool.setLoginTimeout(seconds);
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    return pool.getParentLogger();
  }
}
