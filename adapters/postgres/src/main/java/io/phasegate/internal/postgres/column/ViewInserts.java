package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The part of the {@link ConversionTrigger} for an INSERT through a view whose base columns belong
 * to another version. It fills the writer's columns from those, before the usual conversion.
 */
final class ViewInserts {
  private ViewInserts() {}

  /** Values flow towards the writer's version. {@code groups} are ascending. */
  static String formatConversions(List<ColumnGroup> groups) {
    StringBuilder upCode = new StringBuilder("is_other_view := false;\n");
    StringBuilder downCode = new StringBuilder();
    for (int version : groups.stream().map(ColumnGroup::version).distinct().toList()) {
      List<ColumnGroup> parts =
          groups.stream().filter(group -> group.version() == version).toList();
      upCode.append(formatChange(">= " + version, parts, ColumnGroup::dropped, ColumnGroup::added));
      downCode.insert(
          0, formatChange("< " + version, parts, ColumnGroup::added, ColumnGroup::dropped));
    }
    return upCode + "is_other_view := false;\n" + downCode;
  }

  /** A view that has a column of another version also gets the columns without such an input. */
  private static String formatChange(
      String writerVersions,
      List<ColumnGroup> groups,
      Function<ColumnGroup, List<ColumnPlan.Column>> getHidden,
      Function<ColumnGroup, List<ColumnPlan.Column>> getVisible) {
    StringBuilder code = new StringBuilder("IF writer_version " + writerVersions + " THEN\n");
    List<ColumnPlan.Column> remaining = new ArrayList<>();
    for (ColumnGroup group : groups) {
      List<ColumnPlan.Column> hidden = getHidden.apply(group);
      List<ColumnPlan.Column> visible = getVisible.apply(group);
      List<ColumnPlan.Column> hiddenInputs =
          hidden.stream().filter(column -> column.isInputOf(visible)).toList();
      List<ColumnPlan.Column> visibleInputs =
          visible.stream().filter(column -> column.isInputOf(hidden)).toList();
      if (hiddenInputs.isEmpty()) {
        remaining.addAll(visible);
        continue;
      }
      // The outer condition spares a usual INSERT the search for its target.
      code.append(
          """
          IF %s OR NOT %s THEN
            view_columns := coalesce(view_columns, phasegate.list_view_columns(TG_RELID));
            IF view_columns && %s AND NOT view_columns && %s THEN
              is_other_view := true;
              has_view_values := true;
              %s
            END IF;
          END IF;
          """
              .formatted(
                  formatHaveDefaults(visibleInputs),
                  formatHaveDefaults(hiddenInputs),
                  ColumnPlan.formatNameArray(hiddenInputs),
                  ColumnPlan.formatNameArray(visibleInputs),
                  formatAssignments(visible)));
    }
    return code + "IF is_other_view THEN " + formatAssignments(remaining) + " END IF; END IF;\n";
  }

  /**
   * Keeps a value that a function of the statement has inserted directly. The next change counts
   * the columns among those of the view.
   */
  private static String formatAssignments(List<ColumnPlan.Column> columns) {
    return columns.stream()
            .map(
                column ->
                    "IF %s <> ALL(view_columns) AND %s THEN %s END IF;\n"
                        .formatted(
                            SqlNames.quoteLiteral(column.name()),
                            formatHaveDefaults(List.of(column)),
                            column.formatAssignment()))
            .collect(Collectors.joining())
        + "view_columns := view_columns || %s;".formatted(ColumnPlan.formatNameArray(columns));
  }

  private static String formatHaveDefaults(List<ColumnPlan.Column> columns) {
    return columns.stream()
        .map(
            column ->
                " AND NEW.%s::text IS NOT DISTINCT FROM %s::text"
                    .formatted(
                        SqlNames.quoteName(column.name()), column.definition().castDefault()))
        .collect(Collectors.joining("", "(true", ")"));
  }
}
