package io.phasegate.internal.postgres;

import java.sql.Connection;
import java.sql.SQLException;

/** Lends connections in autocommit mode to a {@link Database}. Thread-safe. */
interface ConnectionSource extends AutoCloseable {
  /** Returns whether this thread would borrow a connection that it holds, and so without a wait. */
  default boolean hasCallerConnection() {
    return false;
  }

  Connection borrowConnection() throws SQLException;

  void returnConnection(Connection connection);

  /** Reports that the server of a borrowed connection has stopped. */
  void reportServerLoss(Connection connection) throws SQLException;

  /** Reports that the server of a borrowed connection is not the cluster's primary. */
  default void reportWrongServer(Connection connection) throws SQLException {
    reportServerLoss(connection);
  }

  @Override
  void close();
}
