package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The parts of the {@link ConversionTrigger} that treat a row which one transaction deletes and
 * inserts again as an updated one, so that it keeps the values that its writer cannot see. A row is
 * identified by its key, or in a table without one by all its visible values. An INSERT that
 * precedes the DELETE cannot get those values, so a transaction that would lose one fails.
 *
 * @param columns those of {@link ConversionTrigger#listColumns}, whose values are stored
 */
record DeletedRows(List<StoredColumnChange> changes, int oldestVersion, List<String> columns) {
  /** Passes the stored values from the first run of the function to the last. */
  private static final String VALUES_SETTING = "'phasegate.row_deleted_' || pg_trigger_depth()";

  /** Is on once the transaction has inserted a row that no earlier DELETE explains. */
  private static final String NEW_ROWS_SETTING =
      "'phasegate.has_new_rows_' || coalesce(pg_partition_root(TG_RELID)::oid, TG_RELID)";

  /**
   * The most rows without a key or a written value that a transaction stores. The insertion of a
   * further one counts as a new row, which can fail the commit but loses nothing.
   */
  private static final int MAX_KEYLESS_ROW_COUNT = 1_000;

  boolean isNeeded() {
    return !formatHasWrittenValue(column -> true).isEmpty();
  }

  /**
   * For a DELETE. With a key, a row whose hidden values all follow from the others needs no
   * storage. Without one, a loss that the declaration accepts must not fail the transaction.
   */
  String formatStorage(String oldValues) {
    if (!isNeeded()) {
      return "";
    }
    String lossCondition = formatHasWrittenValue(column -> !column.acceptsLoss());
    return """
        %s
        IF writer_version IS NULL THEN
          NULL;
        ELSIF key_query IS NOT NULL THEN
          %s
          IF has_written_value THEN
            EXECUTE key_query INTO row_key, is_key_duplicated USING OLD, current_setting(%s, true) = 'on';
            %s
            PERFORM phasegate.store_deleted_row(TG_RELID, writer_version || row_key, %s);
          END IF;
        ELSE
          %s
        END IF;
        """
        .formatted(
            formatKeyLookup(),
            ConversionTrigger.formatWrittenValueTest(formatHasWrittenValue(column -> true)),
            NEW_ROWS_SETTING,
            lossCondition.isEmpty() ? "" : formatDuplicateRefusal(lossCondition),
            oldValues,
            lossCondition.isEmpty() ? "" : formatKeylessStorage(lossCondition, oldValues));
  }

  private static String formatDuplicateRefusal(String hasWrittenValue) {
    return """
        IF is_key_duplicated THEN
          %s
          IF has_written_value THEN
            RAISE 'WRONG_VERSION: the transaction inserts the key of a row of table=%% before it deletes that row, which would lose the values that only another version has',
              TG_RELID::regclass USING ERRCODE = 'PG011', HINT = 'Run the DELETE first, or use UPDATE.';
          END IF;
        END IF;
        """
        .formatted(ConversionTrigger.formatWrittenValueTest(hasWrittenValue));
  }

  private static String formatKeylessStorage(String hasWrittenValue, String oldValues) {
    return """
        %1$s
        keyless_row_count := coalesce(nullif(current_setting('phasegate.keyless_row_count', true), ''), '0');
        IF has_written_value THEN
          PERFORM phasegate.store_keyless_row(TG_RELID, %2$s, %3$s);
        ELSIF keyless_row_count < %4$d THEN
          ignored := set_config('phasegate.keyless_row_count', (keyless_row_count + 1)::text, true);
          PERFORM phasegate.store_keyless_row(TG_RELID, %2$s, '{}');
        END IF;
        """
        .formatted(
            ConversionTrigger.formatWrittenValueTest(hasWrittenValue),
            formatVisibleValues("OLD"),
            oldValues,
            MAX_KEYLESS_ROW_COUNT);
  }

  /** For the last run, which converts the changes of the application's triggers. */
  String formatOldRowLoad() {
    if (!isNeeded()) {
      return "";
    }
    return """
        IF TG_OP = 'INSERT' AND current_setting('phasegate.has_deleted_rows', true) = 'on' THEN
          deleted_values := nullif(current_setting(%s, true), '');
          IF deleted_values <> '{}' THEN %s END IF;
        END IF;
        """
        .formatted(VALUES_SETTING, formatOldAssignments());
  }

  /**
   * For a converted INSERT. The application's triggers can complete the row, so both runs try.
   *
   * @param updateConversion converts the columns whose inputs differ from {@code previous}
   */
  String formatRestoration(String updateConversion) {
    if (!isNeeded()) {
      return "";
    }
    return """
        IF TG_OP = 'INSERT' AND deleted_values IS NULL AND current_setting('phasegate.has_deleted_rows', true) = 'on' THEN
          %s
          IF key_query IS NOT NULL THEN
            EXECUTE key_query INTO row_key, is_key_duplicated USING NEW, false;
          END IF;
          deleted_values := CASE WHEN is_moved THEN '{}' ELSE phasegate.take_deleted_row(TG_RELID,
            CASE WHEN key_query IS NULL THEN %s ELSE writer_version || row_key END) END;
          ignored := set_config(%s, coalesce(deleted_values::text, ''), true);
          IF deleted_values <> '{}' THEN
            %s
            %s
            previous := deleted_values;
            direction := NULL;
            %s
            %s
          END IF;
        END IF;
        IF TG_OP = 'INSERT' AND deleted_values IS NULL AND TG_ARGV[0] = 'last'
            AND (TG_NARGS = 1 OR current_setting('phasegate.row_is_moved_' || pg_trigger_depth(), true) = 'false') THEN
          ignored := set_config(%s, 'on', true);
        ELSIF TG_NARGS > 1 AND TG_ARGV[0] = 'first' THEN
          ignored := set_config('phasegate.row_is_moved_' || pg_trigger_depth(), is_moved::text, true);
        END IF;
        """
        .formatted(
            formatKeyLookup(),
            formatVisibleValues("NEW"),
            VALUES_SETTING,
            formatOldAssignments(),
            formatHiddenAssignments(),
            updateConversion,
            formatFencedAssignments(),
            NEW_ROWS_SETTING);
  }

  private String formatKeyLookup() {
    return """
        writer_version := phasegate.find_writer_version(%s);
        hidden_names := %s;
        key_query := phasegate.find_key_query(TG_RELID, hidden_names);
        """
        .formatted(
            SqlNames.quoteLiteral(changes.get(0).format()),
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

  private String formatOldAssignments() {
    return columns.stream()
        .map(
            name ->
                "OLD.%s := deleted_values[%d];"
                    .formatted(SqlNames.quoteName(name), columns.indexOf(name) + 1))
        .collect(Collectors.joining("\n"));
  }

  /** A view of another version's columns has supplied the values of those. */
  private String formatHiddenAssignments() {
    return streamBackfilledPlans()
        .flatMap(plan -> Stream.concat(plan.added().stream(), plan.dropped().stream()))
        .map(ColumnPlan.Column::name)
        .distinct()
        .map(
            name ->
                "IF %1$s = ANY(hidden_names) AND NOT (has_view_values AND %1$s = ANY(view_columns)) THEN NEW.%2$s := OLD.%2$s; END IF;"
                    .formatted(SqlNames.quoteLiteral(name), SqlNames.quoteName(name)))
        .collect(Collectors.joining("\n"));
  }

  /** The columns that await their contract must not get a value that it would lose. */
  private String formatFencedAssignments() {
    List<String> assignments = new ArrayList<>();
    streamBackfilledPlans()
        .filter(plan -> plan.version() <= oldestVersion)
        .forEach(
            plan ->
                assignments.addAll(
                    0, plan.dropped().stream().map(ColumnPlan.Column::formatAssignment).toList()));
    return String.join("\n", assignments);
  }

  /** Returns the condition that a selected hidden column of OLD is not the conversion's result. */
  private String formatHasWrittenValue(Predicate<ColumnPlan.Column> selector) {
    return streamBackfilledPlans()
        .flatMap(
            plan ->
                Stream.concat(plan.added().stream(), plan.dropped().stream())
                    .filter(selector.and(column -> !plan.isRenamed(column)))
                    .map(
                        column ->
                            "writer_version %s %d AND %s"
                                .formatted(
                                    plan.added().contains(column) ? "<" : ">=",
                                    plan.version(),
                                    column.formatDiffersFrom(column.castValue(), "OLD."))))
        .collect(Collectors.joining(" OR "));
  }

  private Stream<ColumnPlan> streamBackfilledPlans() {
    return changes.stream().filter(StoredColumnChange::isBackfilled).map(StoredColumnChange::plan);
  }

  /** Returns the text of the writer's version, and of {@code row} without its hidden columns. */
  private static String formatVisibleValues(String row) {
    return "writer_version::text || jsonb_populate_record(%s, phasegate.create_null_values(TG_RELID, hidden_names))::text"
        .formatted(row);
  }
}
