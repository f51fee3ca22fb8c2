package io.phasegate.core.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.SortedMap;

/** A table in a SQL database, on which an application also runs its own transactions. */
public interface SqlStore extends TableStore {
  /**
   * Takes part in the transactions of {@code connection}, which the caller owns.
   *
   * @param versions for each format, the version whose columns the application's SQL uses
   */
  SqlSession openSqlSession(Connection connection, SortedMap<String, Integer> versions)
      throws SQLException;
}
