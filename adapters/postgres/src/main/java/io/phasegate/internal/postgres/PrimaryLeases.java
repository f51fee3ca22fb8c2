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

  private record Lease(long expiryNanos, boolean isStandby) {}

  private final Map<BaseConnection, Lease> leasesByConnection =
      Collections.synchronizedMap(new WeakHashMap<>());
  private final LongSupplier clock;

  PrimaryLeases(LongSupplier monotonicNanos) {
    clock = monotonicNanos;
  }

  /** Returns whether the lease is valid, and otherwise advances its renewal. The caller is idle. */
  boolean confirmPrimary(BaseConnection connection) throws SQLException {
    Lease lease = leasesByConnection.get(connection);
    if ((lease != null && clock.getAsLong() - lease.expiryNanos() < 0) || loadLease(connection)) {
      return true;
    }
    probeStandbys(connection);
    return loadLease(connection);
  }

  /** Returns whether the server was a standby when its lease was last read. */
  boolean isStandby(BaseConnection connection) {
    Lease lease = leasesByConnection.get(connection);
    return lease != null && lease.isStandby();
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
    String leaseExpression =
        CheckedConnections.isSchemaForbidden(connection)
            ? Long.toString(PRIVILEGE_CHECK_INTERVAL_MILLIS)
            : "phasegate.get_lease_millis()";
    try (ResultSet row =
        connection.execSQLQuery("SELECT " + leaseExpression + ", pg_is_in_recovery()")) {
      row.next();
      long leaseMillis = row.getLong(1);
      leasesByConnection.put(
          connection,
          new Lease(startNanos + TimeUnit.MILLISECONDS.toNanos(leaseMillis), row.getBoolean(2)));
      return leaseMillis > 0;
    }
  }
}
