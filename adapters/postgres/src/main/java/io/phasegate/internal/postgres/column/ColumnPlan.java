package io.phasegate.internal.postgres.column;

import static java.util.Objects.requireNonNullElse;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A column change, resolved against the catalog before it alters the table. It is stored as JSON.
 *
 * @param objects the indexes and constraints to create
 * @param replacedObjects those that the contract drops with the old columns, by their final names
 * @param recreatedChecks the validated checks of widened columns, which ALTER TYPE would verify
 *     under its lock
 * @param copiedSettings the statements that gave the added columns their {@link ColumnSettings}
 * @param revision 0 for a plan of release 0.2.0, which {@link PlanUpgrade} corrects
 */
record ColumnPlan(
    int version,
    List<Column> added,
    List<Column> dropped,
    Map<String, String> widenedTypes,
    List<TableObject> objects,
    List<TableObject> replacedObjects,
    List<TableObject> recreatedChecks,
    List<String> copiedSettings,
    int revision,
    Rebuild rebuild,
    KeyReplacement key) {
  static final int CURRENT_REVISION = 1;

  /** The copies that are being replaced while builds already use the columns. */
  record Rebuild(List<TableObject> created, List<TableObject> obsolete) {
    static final Rebuild NONE = new Rebuild(List.of(), List.of());

    boolean isNeeded() {
      return !equals(NONE);
    }
  }

  ColumnPlan {
    // The JSON of revision 0 lacks it.
    rebuild = requireNonNullElse(rebuild, Rebuild.NONE);
    // The JSON of release 0.3.0 lacks these.
    copiedSettings = requireNonNullElse(copiedSettings, List.of());
    key = requireNonNullElse(key, KeyReplacement.NONE);
  }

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
      return formatDiffersFrom(expected, "");
    }

    String formatDiffersFrom(RowExpression expected, String prefix) {
      return "%s%s::text COLLATE \"C\" IS DISTINCT FROM %s::text COLLATE \"C\""
          .formatted(prefix, SqlNames.quoteName(name), expected.toSql(prefix));
    }

    /** Replaces this column in {@code expression} by NULL. */
    RowExpression substituteNull(RowExpression expression) {
      return substituteValues(
          expression, List.of(new Column(name, definition, new RowExpression("NULL"))));
    }

    boolean isInputOf(List<Column> others) {
      return others.stream().anyMatch(other -> other.value().usesAny(List.of(name)));
    }

    boolean isAlwaysNull() {
      return value.text().matches("NULL(::.*)?");
    }

    /** Returns the PL/pgSQL statement that converts this column of NEW. */
    String formatAssignment() {
      return "NEW.%s := %s;".formatted(SqlNames.quoteName(name), value.toSql("NEW."));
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

  /** Returns the names of {@code columns} as an SQL expression of type text[]. */
  static String formatNameArray(Collection<Column> columns) {
    return columns.stream()
        .map(column -> SqlNames.quoteLiteral(column.name()))
        .collect(Collectors.joining(", ", "ARRAY[", "]::text[]"));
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
            .toList(),
        copiedSettings,
        revision,
        rebuild,
        key);
  }

  ColumnPlan withObjects(List<TableObject> newObjects, List<TableObject> newReplacedObjects) {
    return new ColumnPlan(
        version,
        added,
        dropped,
        widenedTypes,
        newObjects,
        newReplacedObjects,
        recreatedChecks,
        copiedSettings,
        CURRENT_REVISION,
        rebuild,
        key);
  }

  ColumnPlan withRebuild(Rebuild newRebuild) {
    return new ColumnPlan(
        version,
        added,
        dropped,
        widenedTypes,
        objects,
        replacedObjects,
        recreatedChecks,
        copiedSettings,
        revision,
        newRebuild,
        key);
  }

  ColumnPlan withCopiedSettings(List<String> statements) {
    return new ColumnPlan(
        version,
        added,
        dropped,
        widenedTypes,
        objects,
        replacedObjects,
        recreatedChecks,
        statements,
        revision,
        rebuild,
        key);
  }

  ColumnPlan withKey(KeyReplacement newKey) {
    return new ColumnPlan(
        version,
        added,
        dropped,
        widenedTypes,
        objects,
        replacedObjects,
        recreatedChecks,
        copiedSettings,
        revision,
        rebuild,
        newKey);
  }

  boolean replacesKey() {
    return !key.columns().isEmpty();
  }

  /** Returns the part of this plan whose objects remain to be created. */
  ColumnPlan selectUnfinishedObjects() {
    return rebuild.isNeeded()
        ? new ColumnPlan(
            version,
            added,
            dropped,
            widenedTypes,
            rebuild.created(),
            replacedObjects,
            List.of(),
            copiedSettings,
            revision,
            rebuild,
            key)
        : this;
  }

  /** The name sorts after the original one, so a violation of both names the original. */
  String createTemporaryName(String finalName) {
    return SqlNames.appendSuffix(finalName, "_phasegate_v" + version);
  }

  Optional<TableObject> findCopy(TableObject original) {
    return objects.stream().filter(original::hasSameFinalName).findFirst();
  }

  Optional<TableObject> findReplacedObject(TableName owner, String name) {
    return replacedObjects.stream()
        .filter(
            object ->
                object.table().equals(owner)
                    && List.of(object.name(), object.finalName()).contains(name))
        .findFirst();
  }

  /** Returns the added columns that {@code down} of a dropped column reads. */
  List<Column> listInputs(Column droppedColumn) {
    return added.stream()
        .filter(column -> droppedColumn.value().usesAny(List.of(column.name())))
        .toList();
  }

  /** Returns, for each dropped column, the columns of the new version that have its value. */
  Map<String, List<String>> getSuccessors() {
    Map<String, List<String>> successors = new TreeMap<>();
    for (Column column : dropped) {
      Set<String> names = new LinkedHashSet<>(column.value().listColumns());
      added.stream()
          .filter(other -> column.isInputOf(List.of(other)))
          .forEach(other -> names.add(other.name()));
      successors.put(column.name(), List.copyOf(names));
    }
    return successors;
  }

  /** Returns false if an INSERT stores the same row whatever its version. */
  boolean convertsValues() {
    return !dropped.isEmpty() || !added.stream().allMatch(Column::isAlwaysNull);
  }

  /** Returns whether the new version has the value of a dropped column, in any form. */
  boolean keepsValue(Column droppedColumn) {
    return !listInputs(droppedColumn).isEmpty()
        || (!droppedColumn.acceptsLoss() && !droppedColumn.value().listColumns().isEmpty());
  }

  /** Returns whether {@code column}, added or dropped, has the same value under another name. */
  boolean isRenamed(Column column) {
    return Stream.concat(added.stream(), dropped.stream())
        .anyMatch(
            other ->
                other.value().equals(RowExpression.ofColumn(column.name()))
                    && column.value().equals(RowExpression.ofColumn(other.name()))
                    && column.definition().type().equals(other.definition().type()));
  }

  /** Returns the SET list that fills the added columns. */
  String formatAssignments() {
    return added.stream()
        .map(column -> SqlNames.quoteName(column.name()) + " = " + column.value().toSql())
        .collect(Collectors.joining(", "));
  }

  /** Returns the added and the widened columns. */
  List<String> listNewTypeColumns() {
    return Stream.concat(listNames(added).stream(), widenedTypes.keySet().stream()).toList();
  }

  List<String> listChangedColumns() {
    return Stream.of(listNames(added), listNames(dropped), widenedTypes.keySet())
        .flatMap(Collection::stream)
        .toList();
  }
}
