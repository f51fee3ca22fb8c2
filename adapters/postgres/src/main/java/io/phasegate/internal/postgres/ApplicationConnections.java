package io.phasegate.internal.postgres;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Borrows connections from an application's pool, and returns each with its former settings. */
final class ApplicationConnections implements ConnectionSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationConnections.class);

  private record Settings(boolean autoCommit, int networkTimeoutMillis) {}

  private final DataSource dataSource;
  private final Map<Connection, Settings> formerSettings =
      Collections.synchronizedMap(new IdentityHashMap<>());

  ApplicationConnections(DataSource dataSource) {
    this.dataSource = dataSource;
  }

  @Override
  public Connection borrowConnection() throws SQLException {
    Connection connection = dataSource.getConnection();
    try {
      Settings settings = new Settings(connection.getAutoCommit(), connection.getNetworkTimeout());
      connection.setAutoCommit(true);
      formerSettings.put(connection, settings);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  @Override
  public void returnConnection(Connection connection) {
    Settings settings = requireNonNull(formerSettings.remove(connection));
    try (connection) {
      connection.setNetworkTimeout(Runnable::run, settings.networkTimeoutMillis());
      connection.setAutoCommit(settings.autoCommit());
    } catch (SQLException e) {
      LOGGER.debug("Returned a broken connection to the application's pool", e);
    }
  }

  @Override
  public void reportServerLoss(Connection connection) throws SQLException {
    connection.abort(Runnable::run);
  }

  /** The application closes its pool. */
  @Override
  public void close() {}
}
