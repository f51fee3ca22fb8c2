package io.phasegate.internal.postgres.application;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.postgres.jdbc.ConnectionReserve;
import io.phasegate.internal.postgres.jdbc.ConnectionSource;
import io.phasegate.internal.postgres.jdbc.ForcedDescribe;
import io.phasegate.internal.postgres.jdbc.HostStatuses;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.postgresql.jdbc.PgConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Borrows connections from an application's pool, and returns each with its former settings. */
public final class ApplicationConnections implements ConnectionSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationConnections.class);

  private static final ThreadLocal<Connection> CALLER_CONNECTION = new ThreadLocal<>();

  private record Settings(boolean autoCommit, int networkTimeoutMillis, Runnable restoreDescribe) {}

  private final ConnectionReserve reserve;
  private final Map<Connection, Settings> formerSettings =
      Collections.synchronizedMap(new IdentityHashMap<>());

  public ApplicationConnections(DataSource dataSource, Environment environment) {
    reserve =
        new ConnectionReserve(
            dataSource::getConnection, ApplicationConnections::closeConnection, environment);
  }

  /** Borrows a connection for the application's own SQL, which the application closes. */
  public Connection borrowForApplication() throws SQLException {
    return reserve.borrowConnection();
  }

  /** Makes this thread's store calls within {@code action} use {@code connection}. */
  static <R> R lendConnection(Connection connection, Supplier<R> action) {
    CALLER_CONNECTION.set(connection);
    try {
      return action.get();
    } finally {
      CALLER_CONNECTION.remove();
    }
  }

  @Override
  public boolean hasCallerConnection() {
    return CALLER_CONNECTION.get() != null;
  }

  @Override
  public Connection borrowConnection() throws SQLException {
    return prepareConnection(reserve::borrowConnection, ApplicationConnections::closeConnection);
  }

  @Override
  public void returnConnection(Connection connection) {
    restoreConnection(connection, ApplicationConnections::closeConnection);
  }

  @Override
  public Connection borrowForCheck() throws SQLException {
    return prepareConnection(reserve::borrowForCheck, reserve::returnAfterCheck);
  }

  @Override
  public void returnAfterCheck(Connection connection) {
    restoreConnection(connection, reserve::returnAfterCheck);
  }

  @Override
  public void keepCheckConnection() {
    reserve.keepConnection();
  }

  private Connection prepareConnection(
      ConnectionReserve.Pool pool, Consumer<Connection> returnAction) throws SQLException {
    Connection connection =
        hasCallerConnection() ? CALLER_CONNECTION.get() : pool.borrowConnection();
    try {
      Settings settings =
          new Settings(
              connection.getAutoCommit(),
              connection.getNetworkTimeout(),
              ForcedDescribe.suspendMode(connection.unwrap(PgConnection.class)));
      connection.setAutoCommit(true);
      formerSettings.put(connection, settings);
      return connection;
    } catch (SQLException e) {
      releaseConnection(connection, returnAction);
      throw e;
    }
  }

  private void restoreConnection(Connection connection, Consumer<Connection> returnAction) {
    Settings settings = requireNonNull(formerSettings.remove(connection));
    settings.restoreDescribe().run();
    try {
      connection.setNetworkTimeout(Runnable::run, settings.networkTimeoutMillis());
      connection.setAutoCommit(settings.autoCommit());
    } catch (SQLException e) {
      LOGGER.debug("Returning a broken connection to the application's pool", e);
    } finally {
      releaseConnection(connection, returnAction);
    }
  }

  private void releaseConnection(Connection connection, Consumer<Connection> returnAction) {
    if (!hasCallerConnection()) {
      returnAction.accept(connection);
    }
  }

  private static void closeConnection(Connection connection) {
    try {
      connection.close();
    } catch (SQLException e) {
      LOGGER.debug("The application's pool failed to take a connection back", e);
    }
  }

  @Override
  public void reportServerLoss(Connection connection) throws SQLException {
    connection.abort(Runnable::run);
  }

  @Override
  public void reportWrongServer(Connection connection) throws SQLException {
    HostStatuses.reportHost(connection.unwrap(PgConnection.class), /* isPrimary= */ false);
    reportServerLoss(connection);
  }

  /** The application closes its pool. */
  @Override
  public void close() {
    reserve.close();
  }
}
