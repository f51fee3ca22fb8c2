package io.phasegate.internal.postgres;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A column change, resolved against the catalog before it alters the table. It is stored as JSON.
 *
 * @param objects the indexes and constraints to create
 * @param replacedObjects those that the contract drops with the old columns, by their final names
 * @param recreatedChecks the validated checks of widened columns, which ALTER TYPE would verify
 *     under its lock
 */
record ColumnPlan(
    int version,
    List<Column> added,
    List<Column> dropped,
    Map<String, String> widenedTypes,
    List<TableObject> objects,
    List<TableObject> replacedObjects,
    List<TableObject> recreatedChecks) {

  /**
   * A column that only one of the two versions has.
   *
   * @param value its value from the columns of the other version
   * @param acceptsLoss whether the contract may drop values that {@code value} does not restore
   */
  record Column(
      String name, ColumnDefinition definition, RowExpression value, boolean acceptsLoss) {
    Column(String name, ColumnDefinition definition, RowExpression value) {
      this(name, definition, value, false);
    }

    /** Returns the condition that the text of the stored value is not that of {@code expected}. */
    String formatDiffersFrom(RowExpression expected) {
      return "%s::text COLLATE \"C\" IS DISTINCT FROM %s::text COLLATE \"C\""
          .formatted(SqlNames.quoteName(name), expected.toSql());
    }

    RowExpression castValue() {
      return new RowExpression(
          "(CAST(%s AS %s)%s)"
              .formatted(value.text(), definition.type(), definition.collateClause()));
    }
  }

  static List<String> listNames(Collection<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }

  static Optional<Column> findColumn(Collection<Column> columns, String name) {
    return columns.stream().filter(column -> column.name().equals(name)).findFirst();
  }

  /** Replaces each of {@code columns} in {@code expression} by its value. */
  static RowExpression substituteValues(RowExpression expression, Collection<Column> columns) {
    return expression.replaceColumns(
        name ->
            findColumn(columns, name)
                .map(Column::castValue)
                .orElseGet(() -> RowExpression.ofColumn(name)));
  }

  /** Returns this plan after the contract of {@code earlier} has renamed that plan's copies. */
  ColumnPlan withFinalNamesOf(ColumnPlan earlier) {
    List<String> renamed = earlier.objects().stream().map(TableObject::name).toList();
    return new ColumnPlan(
        version,
        added,
        dropped,
        widenedTypes,
        objects,
        replacedObjects,
        recreatedChecks.stream()
            .map(
                check ->
                    renamed.contains(check.name())
                        ? check.withIdentity(
                            check.kind(), check.table(), check.finalName(), check.finalName())
                        : check)
            .toList());
  }

  /** Returns the SET list that fills the added columns. */
  String formatAssignments() {
    return added.stream()
        .map(column -> SqlNames.quoteName(column.name()) + " = " + column.value().toSql())
        .collect(Collectors.joining(", "));
  }

  List<String> listChangedColumns() {
    return Stream.of(listNames(added), listNames(dropped), widenedTypes.keySet())
        .flatMap(Collection::stream)
        .toList();
  }
}
