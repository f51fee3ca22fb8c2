package io.phasegate.internal.postgres.jdbc;

import static java.util.Objects.requireNonNull;

import java.sql.ResultSet;
import java.sql.SQLException;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.BaseStatement;
import org.postgresql.core.QueryExecutor;

/** Runs the library's own queries on an application's connection. */
public final class SessionQueries {
  private SessionQueries() {}

  /**
   * Fetches every row, and begins no transaction. {@code execSQLQuery} would use the connection's
   * {@code defaultRowFetchSize}, whose cursor does not outlive a query outside a transaction.
   */
  public static ResultSet executeQuery(BaseConnection connection, String sql) throws SQLException {
    BaseStatement statement = connection.createStatement().unwrap(BaseStatement.class);
    statement.setFetchSize(0);
    statement.executeWithFlags(sql, QueryExecutor.QUERY_SUPPRESS_BEGIN);
    return requireNonNull(statement.getResultSet());
  }
}
