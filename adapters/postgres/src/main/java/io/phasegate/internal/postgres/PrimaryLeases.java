package io.phasegate.internal.postgres;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.postgresql.core.BaseConnection;

/**
 * Remembers until when the server of each application connection is known to be the primary. While
 * the coordinator does not renew a server's lease, its standbys do. Thread-safe.
 */
final class PrimaryLeases {
  /** For a role that may not use the schema {@code phasegate}. */
  private static final long PRIVILEGE_CHECK_INTERVAL_MILLIS = 3_000;

  private final Map<BaseConnection, Long> expiryNanosByConnection =
      Collections.synchronizedMap(new WeakHashMap<>());
  private final LongSupplier clock;

  PrimaryLeases(LongSupplier monotonicNanos) {
    clock = monotonicNanos;
  }

  /** Returns whether the lease is valid, and otherwise advances its renewal. The caller is idle. */
  boolean confirmPrimary(BaseConnection connection) throws SQLException {
    Long expiryNanos = expiryNanosByConnection.get(connection);
    if ((expiryNanos != null && clock.getAsLong() - expiryNanos < 0) || loadLease(connection)) {
      return true;
    }
    probeStandbys(connection);
    return loadLease(connection);
  }

  /** Runs a transaction that can write, whatever the defaults of the idle {@code connection}. */
  static void probeStandbys(BaseConnection connection) throws SQLException {
    try {
      connection.execSQLUpdate(
          "BEGIN ISOLATION LEVEL READ COMMITTED, READ WRITE; SELECT phasegate.probe_standbys(); COMMIT");
    } catch (SQLException e) {
      try {
        connection.execSQLUpdate("ROLLBACK");
      } catch (SQLException rollbackError) {
        e.addSuppressed(rollbackError);
      }
      throw e;
    }
  }

  private boolean loadLease(BaseConnection connection) throws SQLException {
    long startNanos = clock.getAsLong();
    long leaseMillis = PRIVILEGE_CHECK_INTERVAL_MILLIS;
    if (!CheckedConnections.isSchemaForbidden(connection)) {
      try (ResultSet row = connection.execSQLQuery("SELECT phasegate.get_lease_millis()")) {
        row.next();
        leaseMillis = row.getLong(1);
      }
    }
    expiryNanosByConnection.put(
        connection, startNanos + TimeUnit.MILLISECONDS.toNanos(leaseMillis));
    return leaseMillis > 0;
  }
}
