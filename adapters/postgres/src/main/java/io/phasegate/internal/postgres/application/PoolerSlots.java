package io.phasegate.internal.postgres.application;

import java.sql.ResultSet;
import java.sql.SQLException;
import org.postgresql.core.BaseConnection;

/**
 * Keeps an application's transactions from waiting for the coordinator behind a pooler. Each holds
 * one of the pooler's server connections, and the coordinator needs one to end the wait.
 */
final class PoolerSlots {
  private PoolerSlots() {}

  /** Returns the SQL condition under which {@code connection} must not begin a transaction yet. */
  static String formatBeginRefusal(BaseConnection connection) {
    return formatIsPooled(connection) + " AND phasegate.is_awaiting_coordinator()";
  }

  /**
   * Returns whether an open transaction that awaits the coordinator must end. The first seconds of
   * a server suffice for the check after a clean restart.
   */
  static boolean mustEndTransaction(BaseConnection connection) throws SQLException {
    try (ResultSet row =
        connection.execSQLQuery(
            "SELECT "
                + formatIsPooled(connection)
                + " AND clock_timestamp() > pg_postmaster_start_time() + interval '2 seconds'")) {
      return row.next() && row.getBoolean(1);
    }
  }

  /** A pooler reports a process ID of its own at the login. */
  private static String formatIsPooled(BaseConnection connection) {
    return "pg_backend_pid() <> " + connection.getBackendPID();
  }
}
