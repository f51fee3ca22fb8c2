package io.phasegate.internal.client.sql;

import io.phasegate.core.PhasegateException;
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
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.logging.Logger;
import javax.sql.DataSource;

/** Wraps each connection of an application's pool in a {@link FencedConnection}. Thread-safe. */
public final class FencedDataSource implements DataSource {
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
    return wrapConnection(pool.getConnection());
  }

  @Override
  public Connection getConnection(String username, String password) throws SQLException {
    return wrapConnection(pool.getConnection(username, password));
  }

  private Connection wrapConnection(Connection connection) throws SQLException {
    try {
      return FencedConnection.wrapConnection(
          connection, store.openSqlSession(connection, versions), runner, committer);
    } catch (SQLException e) {
      connection.close();
      throw e;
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
