package io.phasegate.internal.postgres.jdbc;

import java.sql.SQLException;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * Saves a round trip between a pooler and the server in each transaction. The driver logs in with
 * {@code DateStyle=ISO}, which a server reports as {@code ISO, MDY}. PgBouncer 1.18 takes those for
 * different values, and sends a SET each time. See journal/postgres-connections.md.
 */
public final class PoolerDateStyle {
  private PoolerDateStyle() {}

  /**
   * Makes the pooler adopt the server's notation, which the server reports only when the value
   * changes. Sends nothing without a pooler, inside a transaction, or a second time.
   */
  public static void normalizeSetting(BaseConnection connection) throws SQLException {
    if ("ISO".equals(connection.getParameterStatus("DateStyle"))
        && connection.getTransactionState() == TransactionState.IDLE) {
      connection.execSQLUpdate("BEGIN; SET LOCAL DateStyle = 'ISO, YMD'");
      connection.execSQLUpdate("ROLLBACK");
    }
  }
}
