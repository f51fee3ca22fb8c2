package io.phasegate.internal.postgres;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The parts of the {@link ConversionTrigger} that keep the hidden values of a row which one
 * transaction deletes and inserts again. The primary key and every other value that the writer sees
 * must be the same, because any other row may be a new entity.
 */
record DeletedRows(List<StoredColumnChange> changes, int oldestVersion) {

  boolean isNeeded() {
    return !listWrittenValueConditions().isEmpty();
  }

  /** For a DELETE. A row whose hidden values all follow from the others needs no storage. */
  String formatStorage() {
    if (!isNeeded()) {
      return "";
    }
    return """
        writer_version := %s;
        IF writer_version IS NOT NULL THEN
          %s
          IF has_written_value THEN
            PERFORM phasegate.store_deleted_row(TG_RELID, %s, ARRAY[%s]::text[]);
          END IF;
        END IF;
        """
        .formatted(
            formatWriterVersion(),
            ConversionTrigger.formatWrittenValueTest(
                String.join(" OR ", listWrittenValueConditions())),
            formatVisibleValues("OLD"),
            listStoredColumns().stream()
                .map(column -> "OLD." + SqlNames.quoteName(column.name()) + "::text COLLATE \"C\"")
                .collect(Collectors.joining(", ")));
  }

  /** For a converted INSERT. The application's triggers can complete the row, so both runs try. */
  String formatRestoration() {
    if (!isNeeded()) {
      return "";
    }
    StringBuilder assignments = new StringBuilder();
    List<ColumnPlan.Column> columns = listStoredColumns();
    for (int index = 0; index < columns.size(); index++) {
      assignments.append(
          "NEW.%s := deleted_values[%d];\n"
              .formatted(SqlNames.quoteName(columns.get(index).name()), index + 1));
    }
    // The columns that await their contract must not get a value that it would lose.
    for (int index = changes.size() - 1; index >= 0; index--) {
      if (changes.get(index).isBackfilled() && changes.get(index).getVersion() <= oldestVersion) {
        changes.get(index).plan().dropped().stream()
            .map(ColumnPlan.Column::formatAssignment)
            .forEach(assignments::append);
      }
    }
    return """
        IF TG_OP = 'INSERT' AND current_setting('phasegate.has_deleted_rows', true) = 'on' THEN
          writer_version := %s;
          deleted_values := phasegate.take_deleted_row(TG_RELID, %s);
          IF deleted_values IS NOT NULL AND NOT is_moved THEN
            %s
          END IF;
        END IF;
        """
        .formatted(formatWriterVersion(), formatVisibleValues("NEW"), assignments);
  }

  private List<String> listWrittenValueConditions() {
    return streamBackfilledPlans()
        .flatMap(
            plan ->
                Stream.concat(plan.added().stream(), plan.dropped().stream())
                    .filter(column -> !plan.isRenamed(column))
                    .map(
                        column ->
                            "writer_version %s %d AND %s"
                                .formatted(
                                    plan.added().contains(column) ? "<" : ">=",
                                    plan.version(),
                                    column.formatDiffersFrom(column.castValue(), "OLD."))))
        .toList();
  }

  private List<ColumnPlan.Column> listStoredColumns() {
    return streamBackfilledPlans()
        .flatMap(plan -> Stream.concat(plan.added().stream(), plan.dropped().stream()))
        .toList();
  }

  private Stream<ColumnPlan> streamBackfilledPlans() {
    return changes.stream().filter(StoredColumnChange::isBackfilled).map(StoredColumnChange::plan);
  }

  /** Returns the text of the writer's version, and of {@code row} without its hidden columns. */
  private String formatVisibleValues(String row) {
    return "writer_version::text || jsonb_populate_record(%s, phasegate.create_null_values(TG_RELID, %s))::text"
        .formatted(
            row,
            changes.stream()
                .map(
                    change ->
                        "(CASE WHEN writer_version < %d THEN %s ELSE %s END)"
                            .formatted(
                                change.getVersion(),
                                ColumnPlan.formatNameArray(change.plan().added()),
                                ColumnPlan.formatNameArray(change.plan().dropped())))
                .collect(Collectors.joining(" || ")));
  }

  private String formatWriterVersion() {
    return "phasegate.find_writer_version(" + SqlNames.quoteLiteral(changes.get(0).format()) + ")";
  }
}
