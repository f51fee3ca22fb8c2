package io.phasegate.internal.postgres.table;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The columns that a table has on the server.
 *
 * @param hash changes with any column's name or type
 */
public record TableColumns(Map<String, ColumnType> types, Set<String> notNullNames, long hash) {
  public static final TableColumns NONE = new TableColumns(Map.of(), Set.of(), 0);

  private record ColumnRow(
      String table, String name, ColumnType type, boolean notNull, long hash) {}

  static TableColumns load(Pipeline pipeline, TableMapping mapping) throws SQLException {
    return loadAll(pipeline, Sql.of("SELECT '', $1", mapping.getTableId())).getOrDefault("", NONE);
  }

  /** Commits {@code pipeline}. {@code tableQuery} returns each table's map key and regclass. */
  public static Map<String, TableColumns> loadAll(Pipeline pipeline, Sql tableQuery)
      throws SQLException {
    Sql query =
        Sql.of(
            """
            SELECT label, attname, format_type(atttypid, atttypmod),
              phasegate.get_scalar_type(atttypid, atttypmod), attnotnull, hash
            FROM (SELECT *, phasegate.hash_columns(id) AS hash FROM ($1) listed(label, id) OFFSET 0) tables
              JOIN pg_attribute ON attrelid = id AND attnum > 0 AND NOT attisdropped
            """,
            tableQuery);
    Map<String, TableColumns> tables = new HashMap<>();
    for (ColumnRow column : pipeline.commitQuery(query, TableColumns::readRow)) {
      TableColumns table =
          tables.computeIfAbsent(
              column.table(),
              unused -> new TableColumns(new TreeMap<>(), new TreeSet<>(), column.hash()));
      table.types.put(column.name(), column.type());
      if (column.notNull()) {
        table.notNullNames.add(column.name());
      }
    }
    return tables;
  }

  /** Applies {@link ColumnType#withDefaultNotation} to the columns in {@code names}. */
  TableColumns withDefaultNotation(Set<String> names) {
    Map<String, ColumnType> changedTypes = new TreeMap<>(types);
    names.forEach(
        name -> changedTypes.computeIfPresent(name, (unused, type) -> type.withDefaultNotation()));
    return new TableColumns(changedTypes, notNullNames, hash);
  }

  private static ColumnRow readRow(ResultSet row) throws SQLException {
    return new ColumnRow(
        row.getString(1),
        row.getString(2),
        new ColumnType(row.getString(3), row.getString(4)),
        row.getBoolean(5),
        row.getLong(6));
  }
}
