package io.phasegate.internal.postgres.application;

import io.phasegate.internal.postgres.jdbc.ProbeSchedule;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.postgresql.core.BaseConnection;

/**
 * Remembers until when the server of each application connection is known to be the primary. While
 * the coordinator does not renew a server's lease, its standbys do. Thread-safe.
 */
public final class PrimaryLeases {
  /** For a role that may not use the schema {@code phasegate}. */
  private static final long PRIVILEGE_CHECK_INTERVAL_MILLIS = 3_000;

  private static final Duration POOLER_POLL_INTERVAL = Duration.ofMillis(50);

  /** The caller then replaces the connection, which may lead to a former primary. */
  private static final int MAX_POOLER_POLL_COUNT = 40;

  /** {@code isWithheld} means that {@link PoolerSlots} admits no transaction yet. */
  private record Lease(
      long startNanos,
      long durationMillis,
      boolean isStandby,
      boolean isWithheld,
      boolean usesSchema) {
    boolean isGranted() {
      return durationMillis > 0 && !isWithheld;
    }

    boolean isValid(long nowNanos) {
      return isGranted() && nowNanos - startNanos < TimeUnit.MILLISECONDS.toNanos(durationMillis);
    }
  }

  private final Map<BaseConnection, Lease> leasesByConnection =
      Collections.synchronizedMap(new WeakHashMap<>());
  private final ProbeSchedule<Lease> probeSchedule = new ProbeSchedule<>();
  private final LongSupplier clock;

  public PrimaryLeases(LongSupplier monotonicNanos) {
    clock = monotonicNanos;
  }

  /** Returns whether the lease is valid, and otherwise advances its renewal. The caller is idle. */
  boolean confirmPrimary(BaseConnection connection) throws SQLException {
    Lease lease = leasesByConnection.get(connection);
    if (lease != null && lease.isValid(clock.getAsLong())) {
      return true;
    }
    lease = loadLeaseUnlessWithheld(connection);
    for (int count = 0; lease.isWithheld() && count < MAX_POOLER_POLL_COUNT; count++) {
      LockSupport.parkNanos(POOLER_POLL_INTERVAL.toNanos());
      lease = loadLeaseUnlessWithheld(connection);
    }
    if (!lease.isGranted() && !lease.isWithheld()) {
      probeStandbys(connection);
      lease = loadLease(connection);
    }
    return lease.isGranted();
  }

  /** Returns whether the server was a standby when its lease was last read. */
  boolean isStandby(BaseConnection connection) {
    Lease lease = leasesByConnection.get(connection);
    return lease != null && lease.isStandby();
  }

  /** Runs a transaction that can write, whatever the defaults of the idle {@code connection}. */
  public static void probeStandbys(BaseConnection connection) throws SQLException {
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

  /** While a pooler's server awaits the coordinator, one connection at a time asks it. */
  private Lease loadLeaseUnlessWithheld(BaseConnection connection) throws SQLException {
    Optional<Lease> withheld = probeSchedule.findRefusal(clock.getAsLong());
    if (withheld.isPresent()) {
      return withheld.get();
    }
    Lease lease = loadLease(connection);
    if (lease.isWithheld()) {
      probeSchedule.recordRefusal(lease, clock.getAsLong());
    } else {
      probeSchedule.recordAnswer();
    }
    return lease;
  }

  /** A renewal takes one round trip, unless the role lacks the schema or has lost it. */
  private Lease loadLease(BaseConnection connection) throws SQLException {
    Lease previous = leasesByConnection.get(connection);
    if (previous != null && previous.usesSchema()) {
      try {
        return queryLease(connection, /* usesSchema= */ true);
      } catch (SQLException e) {
        if (!SqlErrors.isPermissionDenied(e)) {
          throw e;
        }
      }
    }
    return queryLease(connection, !CheckedConnections.isSchemaForbidden(connection));
  }

  private Lease queryLease(BaseConnection connection, boolean usesSchema) throws SQLException {
    long startNanos = clock.getAsLong();
    String columns =
        usesSchema
            ? "phasegate.get_lease_millis(), " + PoolerSlots.formatBeginRefusal(connection)
            : PRIVILEGE_CHECK_INTERVAL_MILLIS + ", false";
    try (ResultSet row = connection.execSQLQuery("SELECT pg_is_in_recovery(), " + columns)) {
      row.next();
      Lease lease =
          new Lease(startNanos, row.getLong(2), row.getBoolean(1), row.getBoolean(3), usesSchema);
      leasesByConnection.put(connection, lease);
      return lease;
    }
  }
}
