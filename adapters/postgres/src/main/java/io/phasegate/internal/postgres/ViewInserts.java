package io.phasegate.internal.postgres;

import java.util.List;
import java.util.stream.Collectors;

/**
 * The part of the {@link ConversionTrigger} for an INSERT through a view whose base columns belong
 * to another version. It fills the writer's columns from those, before the usual conversion.
 */
final class ViewInserts {
  private ViewInserts() {}

  /** Values flow towards the writer's version. {@code groups} are ascending. */
  static String formatConversions(List<ColumnGroup> groups) {
    StringBuilder code = new StringBuilder();
    for (ColumnGroup group : groups) {
      code.append(formatConversion(">= " + group.version(), group.dropped(), group.added()));
    }
    for (int index = groups.size() - 1; index >= 0; index--) {
      ColumnGroup group = groups.get(index);
      code.append(formatConversion("< " + group.version(), group.added(), group.dropped()));
    }
    return code.toString();
  }

  /** The outer condition spares a usual INSERT the search for its target. */
  private static String formatConversion(
      String writerVersions, List<ColumnPlan.Column> hidden, List<ColumnPlan.Column> visible) {
    List<ColumnPlan.Column> hiddenInputs =
        hidden.stream().filter(column -> column.isInputOf(visible)).toList();
    if (hiddenInputs.isEmpty()) {
      return "";
    }
    List<ColumnPlan.Column> visibleInputs =
        visible.stream().filter(column -> column.isInputOf(hidden)).toList();
    return """
        IF writer_version %s AND (%s OR NOT %s) THEN
          view_columns := coalesce(view_columns, phasegate.list_view_columns(TG_RELID));
          IF view_columns && %s AND NOT view_columns && %s THEN
            %s
            view_columns := view_columns || %s;
          END IF;
        END IF;
        """
        .formatted(
            writerVersions,
            formatHaveDefaults(visibleInputs),
            formatHaveDefaults(hiddenInputs),
            ColumnPlan.formatNameArray(hiddenInputs),
            ColumnPlan.formatNameArray(visibleInputs),
            visible.stream()
                .map(
                    column ->
                        "IF %s <> ALL(view_columns) THEN %s END IF;"
                            .formatted(
                                SqlNames.quoteLiteral(column.name()), column.formatAssignment()))
                .collect(Collectors.joining("\n")),
            ColumnPlan.formatNameArray(visible));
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
