package io.phasegate.internal.postgres.jdbc;

import java.sql.Connection;
import java.sql.SQLException;

/** Lends connections in autocommit mode to a {@link Database}. Thread-safe. */
public interface ConnectionSource extends AutoCloseable {
  /** Returns whether this thread would borrow a connection that it holds, and so without a wait. */
  default boolean hasCallerConnection() {
    return false;
  }

  Connection borrowConnection() throws SQLException;

  void returnConnection(Connection connection);

  /**
   * Borrows from the {@link ConnectionReserve}. Can return a connection that broke while idle,
   * because it spends no round trip on a test.
   */
  Connection borrowForCheck() throws SQLException;

  void returnAfterCheck(Connection connection);

  /** See {@link ConnectionReserve#keepConnection}. A pool that has no size limit needs none. */
  default void keepCheckConnection() {}

  /** Reports that the server of a borrowed connection has stopped. */
  void reportServerLoss(Connection connection) throws SQLException;

  /** Reports that the server of a borrowed connection is not the cluster's primary. */
  default void reportWrongServer(Connection connection) throws SQLException {
    reportServerLoss(connection);
  }

  /** Reports that the server of a borrowed connection waits for the coordinator's first check. */
  default void reportUncheckedServer(Connection connection, SQLException refusal)
      throws SQLException {}

  /** Reports that the server waits for a new generation. */
  default void reportSuspension() {}

  /** Lets the coordinator log in without delay, because a waiting server depends on it. */
  default void removeLoginLimit() {}

  /** Ends the connections to the other hosts of the URL. */
  default void selectHost(int hostIndex) {}

  @Override
  void close();
}
