package io.phasegate.core.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import javax.sql.DataSource;

/** A table in a SQL database, on which an application also runs its own transactions. */
public interface SqlStore extends TableStore {
  /**
   * Takes part in the transactions of {@code connection}, which the caller owns.
   *
   * @param versions for each format, the version whose columns the application's SQL uses
   */
  SqlSession openSqlSession(Connection connection, SortedMap<String, Integer> versions)
      throws SQLException;

  /**
   * Borrows from {@code pool} for the application's SQL. A store that was opened with that pool
   * lets its own checks go first.
   */
  default Connection borrowConnection(DataSource pool) throws SQLException {
    return pool.getConnection();
  }

  /** Sets the version of each SQL table for the triggers that the store's own writes fire. */
  default void declareTableVersions(Map<String, Integer> versions) {}

  /**
   * Returns the SQL tables of the adopted state that the statements of a session have named, and
   * that its {@code versions} lack. Does not block.
   */
  default List<String> listUndeclaredTables() {
    return List.of();
  }
}
