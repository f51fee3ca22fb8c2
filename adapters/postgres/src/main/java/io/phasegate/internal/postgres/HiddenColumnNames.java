package io.phasegate.internal.postgres;

import io.phasegate.protocol.ColumnChange;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.postgresql.core.BaseConnection;

/** Knows which columns of a table belong to other versions than a build's. Thread-safe. */
final class HiddenColumnNames {
  private record Attempt(String format, long startEpoch) {}

  /** The changes whose dropped columns are known to be gone, which stay in the state. */
  private final Set<Attempt> contractedAttempts = ConcurrentHashMap.newKeySet();

  /** Returns the names that {@code state} gives to other versions of a table than the build's. */
  Set<String> listHiddenNames(FleetState state, String format, int version) {
    FormatState table = state.getFormatsOrDefault(format, FormatState.getDefaultInstance());
    if (table.getColumnChangesCount() == 0) {
      return Set.of();
    }
    Set<String> names = new HashSet<>();
    // A change can add a name that an earlier one has dropped.
    Set<String> laterDroppedNames = new HashSet<>();
    for (ColumnChange change : table.getColumnChangesList()) {
      List<String> addedNames =
          change.getAddedColumnsList().stream().map(ColumnChange.AddedColumn::getName).toList();
      if (change.getVersion() > version) {
        addedNames.stream().filter(name -> !laterDroppedNames.contains(name)).forEach(names::add);
        laterDroppedNames.addAll(ColumnRefusals.listDroppedNames(change));
        continue;
      }
      addedNames.forEach(names::remove);
      if (!contractedAttempts.contains(new Attempt(format, change.getStartEpoch()))) {
        names.addAll(ColumnRefusals.listDroppedNames(change));
      }
    }
    return names;
  }

  /** Like {@link #hasDroppedColumns}, but with no query, and for every role. */
  boolean mayHaveDroppedColumns(FleetState state, Map<String, Integer> versions) {
    if (lacksState(state, versions)) {
      return true;
    }
    for (Map.Entry<String, Integer> build : versions.entrySet()) {
      FormatState table =
          state.getFormatsOrDefault(build.getKey(), FormatState.getDefaultInstance());
      for (ColumnChange change : table.getColumnChangesList()) {
        if (mayHaveDroppedColumns(build, change)) {
          return true;
        }
      }
    }
    return false;
  }

  /** A command of the operator names versions, but has no session that adopts a state. */
  private static boolean lacksState(FleetState state, Map<String, Integer> versions) {
    return state.getEpoch() == 0 && !versions.isEmpty();
  }

  private boolean mayHaveDroppedColumns(Map.Entry<String, Integer> build, ColumnChange change) {
    return change.getVersion() <= build.getValue()
        && change.getDroppedColumnsCount() > 0
        && !contractedAttempts.contains(new Attempt(build.getKey(), change.getStartEpoch()));
  }

  /**
   * Returns whether a table may still have a column that the build's version has dropped, and the
   * role can read the plans.
   */
  boolean hasDroppedColumns(
      BaseConnection connection, FleetState state, Map<String, Integer> versions)
      throws SQLException {
    if (lacksState(state, versions)) {
      return ColumnReadiness.canReadChanges(connection);
    }
    for (Map.Entry<String, Integer> build : versions.entrySet()) {
      FormatState table =
          state.getFormatsOrDefault(build.getKey(), FormatState.getDefaultInstance());
      for (ColumnChange change : table.getColumnChangesList()) {
        if (!mayHaveDroppedColumns(build, change)) {
          continue;
        }
        boolean canReadChanges = ColumnReadiness.canReadChanges(connection);
        if (change.getVersion() > table.getLiveVersions(0)) {
          return canReadChanges;
        }
        try (ResultSet row =
            connection.execSQLQuery(
                "SELECT 1 FROM %s stored WHERE format = %s AND version = %d AND stage <> 'CONTRACTED'"
                    .formatted(
                        canReadChanges
                            ? "phasegate.column_changes"
                            : ColumnReadiness.PUBLISHED_CHANGES,
                        SqlNames.quoteLiteral(build.getKey()),
                        change.getVersion()))) {
          if (row.next()) {
            return canReadChanges;
          }
        }
        contractedAttempts.add(new Attempt(build.getKey(), change.getStartEpoch()));
      }
    }
    return false;
  }
}
