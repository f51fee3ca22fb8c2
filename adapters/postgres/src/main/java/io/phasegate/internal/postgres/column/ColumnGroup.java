package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Columns of one change that are computed from each other. A write converts them in one direction.
 */
record ColumnGroup(int version, List<ColumnPlan.Column> added, List<ColumnPlan.Column> dropped) {
  static List<ColumnGroup> splitGroups(ColumnPlan plan) {
    List<String> changedColumns =
        Stream.concat(plan.added().stream(), plan.dropped().stream())
            .map(ColumnPlan.Column::name)
            .toList();
    List<Set<String>> components = new ArrayList<>();
    for (ColumnPlan.Column column :
        Stream.concat(plan.added().stream(), plan.dropped().stream()).toList()) {
      Set<String> component = new HashSet<>(column.value().listColumns());
      component.add(column.name());
      component.retainAll(changedColumns);
      List<Set<String>> connected =
          components.stream().filter(other -> !Collections.disjoint(other, component)).toList();
      components.removeAll(connected);
      connected.forEach(component::addAll);
      components.add(component);
    }
    return components.stream()
        .map(
            names ->
                new ColumnGroup(
                    plan.version(),
                    plan.added().stream().filter(column -> names.contains(column.name())).toList(),
                    plan.dropped().stream()
                        .filter(column -> names.contains(column.name()))
                        .toList()))
        .toList();
  }

  List<String> listColumns() {
    return Stream.concat(added.stream(), dropped.stream())
        .flatMap(
            column ->
                Stream.concat(Stream.of(column.name()), column.value().listColumns().stream()))
        .distinct()
        .toList();
  }

  /** Returns whether the other version cannot restore {@code column}. */
  boolean hasOwnValue(ColumnPlan.Column column) {
    return added.contains(column)
        ? !column.isInputOf(dropped)
        : column.acceptsLoss() && !column.isInputOf(added);
  }

  /** Returns the condition that each of {@code columns} of NEW has the result of its conversion. */
  static String formatAreCurrent(List<ColumnPlan.Column> columns) {
    return columns.stream()
        .map(
            column ->
                " AND NEW.%s::text IS NOT DISTINCT FROM %s::text"
                    .formatted(SqlNames.quoteName(column.name()), column.castValue().toSql("NEW.")))
        .collect(Collectors.joining("", "(true", ")"));
  }
}
