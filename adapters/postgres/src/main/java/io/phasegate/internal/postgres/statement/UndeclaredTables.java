package io.phasegate.internal.postgres.statement;

import io.phasegate.internal.postgres.jdbc.SessionQueries;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.statement.TableReferences.Reference;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.postgresql.core.BaseConnection;

/** Remembers the tables that a process's SQL names and its build does not declare. Thread-safe. */
public final class UndeclaredTables {
  /** Beyond this, only the names of registered tables are added. */
  public static final int MAX_NAME_COUNT = 10_000;

  /** {@code schema} is empty for a name that the search path resolves. */
  private record Name(String schema, String table) {
    boolean matchesFormat(String format) {
      return table.equals(SqlTableRules.getTableName(format))
          && (schema.isEmpty() || schema.equals(SqlTableRules.getSchema(format)));
    }
  }

  /** The partitions of each format, as of an epoch and a number of recorded names. */
  private record PartitionNames(long epoch, int nameCount, Map<String, List<Name>> namesByFormat) {}

  private final Set<Name> names = ConcurrentHashMap.newKeySet();
  private final Supplier<FleetState> state;
  private volatile PartitionNames partitions = new PartitionNames(0, 0, Map.of());

  public UndeclaredTables(Supplier<FleetState> state) {
    this.state = state;
  }

  public void recordReferences(List<Reference> references, Set<String> declaredFormats) {
    for (Reference reference : references) {
      Name name = new Name(reference.schema(), reference.table());
      if (!name.schema().isEmpty() || !declaredFormats.contains(name.table())) {
        recordName(name, declaredFormats);
      }
    }
  }

  private void recordName(Name name, Set<String> declaredFormats) {
    if (!names.contains(name)
        && declaredFormats.stream().noneMatch(name::matchesFormat)
        && (names.size() < MAX_NAME_COUNT
            || state.get().getFormatsMap().keySet().stream().anyMatch(name::matchesFormat))) {
      names.add(name);
    }
  }

  /**
   * Loads the partitions of each undeclared table whose contract will drop a column, once for each
   * epoch and each new name. The connection has no open transaction, and this begins none.
   */
  void loadPartitions(BaseConnection connection, Set<String> declaredFormats) throws SQLException {
    FleetState current = state.get();
    int nameCount = names.size();
    PartitionNames known = partitions;
    if (nameCount == 0 || (known.epoch() == current.getEpoch() && known.nameCount() == nameCount)) {
      return;
    }
    Map<String, List<Name>> namesByFormat = new HashMap<>();
    for (Map.Entry<String, FormatState> format : current.getFormatsMap().entrySet()) {
      if (!declaredFormats.contains(format.getKey()) && willDropColumn(format.getValue())) {
        namesByFormat.put(format.getKey(), loadPartitionNames(connection, format.getKey()));
      }
    }
    partitions = new PartitionNames(current.getEpoch(), nameCount, namesByFormat);
  }

  private static boolean willDropColumn(FormatState table) {
    return table.getColumnChangesList().stream()
        .anyMatch(
            change ->
                change.getDroppedColumnsCount() > 0
                    && change.getVersion() > table.getLiveVersions(0));
  }

  /** The query needs no privilege, and locks no table of the application. */
  private static List<Name> loadPartitionNames(BaseConnection connection, String format)
      throws SQLException {
    List<Name> result = new ArrayList<>();
    try (ResultSet row =
        SessionQueries.executeQuery(
            connection,
            """
            WITH RECURSIVE tree(id) AS (
              SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = %s AND relname = %s
              UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id)
            SELECT nspname, relname FROM tree JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relispartition
            """
                .formatted(
                    SqlNames.quoteLiteral(SqlTableRules.getSchema(format)),
                    SqlNames.quoteLiteral(SqlTableRules.getTableName(format))))) {
      while (row.next()) {
        result.add(new Name(row.getString(1), row.getString(2)));
      }
    }
    return result;
  }

  /** Returns the SQL tables of the current state that a recorded name can denote. */
  public List<String> listTables() {
    if (names.isEmpty()) {
      return List.of();
    }
    FleetState current = state.get();
    return current.getFormatsMap().keySet().stream()
        .filter(format -> SqlTableRules.isSqlTable(current, format) && isRecorded(format))
        .toList();
  }

  private boolean isRecorded(String format) {
    return isRecorded(new Name(SqlTableRules.getSchema(format), SqlTableRules.getTableName(format)))
        || partitions.namesByFormat().getOrDefault(format, List.of()).stream()
            .anyMatch(this::isRecorded);
  }

  private boolean isRecorded(Name qualified) {
    return names.contains(qualified) || names.contains(new Name("", qualified.table()));
  }
}
