package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.column.ColumnReadiness;
import io.phasegate.internal.postgres.jdbc.SessionQueries;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.FleetState;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;

/**
 * Asks the database whether it has added or dropped columns of which a process does not know,
 * because that process was evicted. Thread-safe.
 */
public final class NewerColumns {
  /**
   * Needs no privilege. Unlike prosrc, pg_get_functiondef ignores the transaction's snapshot. It
   * reads the catalog cache, which the new lock of pg_relation_size brings up to date.
   */
  private static final String QUERY =
      """
      SELECT pg_is_in_recovery(), format, version, start_epoch, stage = 'CONTRACTED'
      FROM (SELECT) server LEFT JOIN (SELECT changes.*
        FROM pg_proc, json_to_recordset(split_part(
            CASE WHEN pg_relation_size('pg_catalog.pg_am') >= 0 THEN pg_get_functiondef(oid) END, '''', 2)::json)
          changes(format text, version integer, start_epoch bigint, stage text)
        WHERE proname = 'list_column_changes' AND pronamespace = to_regnamespace('phasegate')) stored
        ON stage NOT IN ('CHECK_ROWS', 'ADD_COLUMNS')
      """;

  private record Change(String format, int version, long startEpoch, boolean isContracted) {}

  private record Lease(List<Change> changes, long startNanos) {}

  private final LongSupplier clock;

  /** No standby is ahead of the primary, so this serves every connection. */
  private volatile @Nullable Lease primaryLease;

  private final Map<BaseConnection, Lease> standbyLeases =
      Collections.synchronizedMap(new WeakHashMap<>());

  public NewerColumns(LongSupplier monotonicNanos) {
    clock = monotonicNanos;
  }

  /** Implements {@code SqlSession.findNewerTable}. A command of the operator has no state. */
  public Optional<String> findTable(
      BaseConnection connection, FleetState state, Map<String, Integer> versions)
      throws SQLException {
    if (versions.keySet().stream().noneMatch(format -> SqlTableRules.isSqlTable(state, format))) {
      return Optional.empty();
    }
    for (Change change : getLease(connection).changes()) {
      if (change.version() > versions.getOrDefault(change.format(), Integer.MAX_VALUE)
          && (change.isContracted() || change.startEpoch() > state.getEpoch())) {
        return Optional.of(change.format());
      }
    }
    return Optional.empty();
  }

  private Lease getLease(BaseConnection connection) throws SQLException {
    Lease lease = primaryLease;
    if (lease == null || hasExpired(lease)) {
      lease = standbyLeases.get(connection);
    }
    return lease == null || hasExpired(lease) ? queryLease(connection) : lease;
  }

  private boolean hasExpired(Lease lease) {
    return clock.getAsLong() - lease.startNanos() >= ColumnReadiness.LEASE_DURATION.toNanos();
  }

  private Lease queryLease(BaseConnection connection) throws SQLException {
    long startNanos = clock.getAsLong();
    List<Change> changes = new ArrayList<>();
    boolean isStandby = false;
    try (ResultSet row = SessionQueries.executeQuery(connection, QUERY)) {
      while (row.next()) {
        isStandby = row.getBoolean(1);
        if (row.getString(2) != null) {
          changes.add(
              new Change(row.getString(2), row.getInt(3), row.getLong(4), row.getBoolean(5)));
        }
      }
    }
    Lease lease = new Lease(changes, startNanos);
    if (isStandby) {
      standbyLeases.put(connection, lease);
    } else {
      primaryLease = lease;
    }
    return lease;
  }
}
