package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The part of a {@link ColumnPlan} that replaces columns of the primary key. Until the contract,
 * the key's index is copied like any unique index. See journal/primary-key-change.md.
 *
 * @param unvalidatedKeys the foreign keys that the contract has added again as NOT VALID
 */
record KeyReplacement(List<Column> columns, List<ForeignKey> unvalidatedKeys) {
  static final KeyReplacement NONE = new KeyReplacement(List.of(), List.of());

  private static final String IDENTITY_TEMPLATE =
      """
      IF NEW.%2$s IS NULL THEN
        NEW.%2$s := NEW.%1$s;
      ELSIF writer_version >= %4$d AND NEW.%2$s <> NEW.%1$s THEN
        RAISE USING ERRCODE = '428C9',
          MESSAGE = 'column=' || %6$s || ' replaces an identity, and accepts no explicit value until the contract';
      END IF;
      """;

  /** The later branches are for a default that a migration has set during the change. */
  private static final String DEFAULT_TEMPLATE =
      """
      IF NEW.%1$s IS NULL AND NEW.%2$s IS NULL THEN
        NEW.%1$s := %3$s;
        NEW.%2$s := NEW.%1$s;
      ELSIF NEW.%2$s IS NULL AND writer_version >= %4$d AND phasegate.get_column_default(TG_RELID, %5$s) <> '' THEN
        NEW.%2$s := NEW.%1$s;
      ELSIF NEW.%1$s IS NULL AND writer_version < %4$d AND phasegate.get_column_default(TG_RELID, %6$s) <> '' THEN
        NEW.%1$s := NEW.%2$s;
      END IF;
      """;

  /**
   * @param volatileDefault empty if it has none. During the change, the trigger evaluates it in
   *     place of the server, so that an INSERT of either version draws at most one value.
   */
  record Column(String name, String successor, String volatileDefault, boolean identity) {}

  record ForeignKey(TableName table, String name) {}

  List<String> listNames() {
    return columns.stream().map(Column::name).toList();
  }

  KeyReplacement withUnvalidatedKeys(List<ForeignKey> keys) {
    return new KeyReplacement(columns, keys);
  }

  /** Returns the successor of {@code name}, or {@code name} if it is not replaced. */
  String translateName(String name) {
    return columns.stream()
        .filter(column -> column.name().equals(name))
        .map(Column::successor)
        .findFirst()
        .orElse(name);
  }

  /**
   * Returns PL/pgSQL that gives both versions of an inserted row the same generated key. An
   * identity stays on its column, where it would draw a value for an explicit key of {@code
   * version} and so falsify currval. That INSERT is refused.
   */
  String formatGeneration(int version) {
    return columns.stream()
        .map(
            column ->
                getTemplate(column)
                    .formatted(
                        SqlNames.quoteName(column.name()),
                        SqlNames.quoteName(column.successor()),
                        column.volatileDefault(),
                        version,
                        SqlNames.quoteLiteral(column.name()),
                        SqlNames.quoteLiteral(column.successor())))
        .collect(Collectors.joining());
  }

  private static String getTemplate(Column column) {
    if (column.identity()) {
      return IDENTITY_TEMPLATE;
    }
    return column.volatileDefault().isEmpty() ? "" : DEFAULT_TEMPLATE;
  }

  List<String> listDefaultRemovals(TableName table) {
    return streamDefaultColumns()
        .map(column -> formatAlteration(table, column.name(), "DROP DEFAULT"))
        .toList();
  }

  /**
   * Gives the defaults to the successors for a contract, or else to the original columns. A column
   * keeps a default that a migration has set during the change.
   */
  List<String> listDefaultRestorations(TableName table, boolean isContract) {
    return streamDefaultColumns()
        .map(
            column ->
                formatRestoration(
                    table,
                    isContract ? column.successor() : column.name(),
                    column.volatileDefault()))
        .toList();
  }

  private static String formatRestoration(TableName table, String column, String expression) {
    return "DO "
        + SqlNames.quoteLiteral(
            "BEGIN IF NOT (SELECT atthasdef FROM pg_attribute WHERE attrelid = %s::regclass AND attname = %s) THEN %s; END IF; END"
                .formatted(
                    SqlNames.quoteLiteral(table.toString()),
                    SqlNames.quoteLiteral(column),
                    formatAlteration(table, column, "SET DEFAULT " + expression)));
  }

  Stream<Column> streamDefaultColumns() {
    return columns.stream().filter(column -> !column.volatileDefault().isEmpty());
  }

  private static String formatAlteration(TableName table, String column, String action) {
    return "ALTER TABLE %s ALTER %s %s".formatted(table, SqlNames.quoteName(column), action);
  }
}
