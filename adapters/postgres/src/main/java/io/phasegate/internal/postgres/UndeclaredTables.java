package io.phasegate.internal.postgres;

import io.phasegate.internal.postgres.TableReferences.Reference;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.FleetState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Remembers the tables that a process's SQL names and its build does not declare. Thread-safe. */
final class UndeclaredTables {
  /** Beyond this, only the names of registered tables are added. */
  static final int MAX_NAME_COUNT = 10_000;

  /** {@code schema} is empty for a name that the search path resolves. */
  private record Name(String schema, String table) {
    boolean matchesFormat(String format) {
      return table.equals(SqlTableRules.getTableName(format))
          && (schema.isEmpty() || schema.equals(SqlTableRules.getSchema(format)));
    }
  }

  private final Set<Name> names = ConcurrentHashMap.newKeySet();
  private final Supplier<FleetState> state;

  UndeclaredTables(Supplier<FleetState> state) {
    this.state = state;
  }

  void recordReferences(List<Reference> references, Set<String> declaredFormats) {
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

  /** Returns the SQL tables of the current state that a recorded name can denote. */
  List<String> listTables() {
    if (names.isEmpty()) {
      return List.of();
    }
    FleetState current = state.get();
    return current.getFormatsMap().keySet().stream()
        .filter(format -> SqlTableRules.isSqlTable(current, format) && isRecorded(format))
        .toList();
  }

  private boolean isRecorded(String format) {
    String table = SqlTableRules.getTableName(format);
    return names.contains(new Name("", table))
        || names.contains(new Name(SqlTableRules.getSchema(format), table));
  }
}
