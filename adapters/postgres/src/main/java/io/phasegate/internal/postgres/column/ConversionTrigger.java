package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.internal.postgres.table.ApplicationTriggers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The PL/pgSQL function that keeps the columns of all versions of one table consistent. It runs
 * twice for a row: before the application's BEFORE triggers, which therefore can read the columns
 * of any version, and after them, to convert what they have changed.
 *
 * @param changes the changes whose columns exist, ascending
 * @param oldestVersion the oldest live one. The changes up to it await their contract.
 */
record ConversionTrigger(TableName table, List<StoredColumnChange> changes, int oldestVersion) {
  /** Triggers run in the byte order of their names. */
  static final String FIRST_NAME = "!phasegate_convert";

  static final String LAST_NAME = "~phasegate_convert";

  /**
   * The first run leaves the values in a setting for the second. A row that an UPDATE moves to
   * another partition also fires DELETE and INSERT, and is already converted then.
   */
  private static final String FUNCTION_TEMPLATE =
      """
      DECLARE
        values_setting text := 'phasegate.row_values_' || pg_trigger_depth();
        move_setting text := 'phasegate.row_move_' || pg_trigger_depth();
        writer_version integer;
        previous text[];
        direction text[];
        current_default text;
        default_value text;
        has_written_value boolean;
        is_moved boolean := false;
        is_consistent boolean;
        is_other_view boolean;
        may_be_removed boolean;
        view_columns text[];
        has_view_values boolean := false;
        hidden_names text[];
        key_query text;
        row_key text;
        is_key_duplicated boolean;
        keyless_row_count integer;
        deleted_values text[];
        ignored text;
      BEGIN
        IF TG_OP = 'DELETE' THEN
      %10$s
          IF current_setting(move_setting, true) = TG_RELID || OLD.ctid::text THEN
            ignored := set_config(move_setting, 'moving', true);
          ELSE
      %8$s
          END IF;
          RETURN OLD;
        ELSIF current_setting('session_replication_role') = 'replica' THEN
          IF phasegate.is_replication_worker() THEN RETURN NEW; END IF;
        END IF;
        IF TG_ARGV[0] = 'last' THEN
          previous := current_setting(values_setting)::text[];
      %11$s
        ELSIF TG_OP = 'UPDATE' THEN
          previous := %1$s;
        ELSIF current_setting(move_setting, true) = 'moving'
            AND current_setting(values_setting, true) = %2$s::text THEN
          ignored := set_config(move_setting, '', true);
          is_moved := true;
        ELSE
          writer_version := %3$s;
      %4$s
        END IF;
        IF previous <> %2$s THEN
      %5$s
        END IF;
      %9$s
      %6$s
        IF TG_ARGV[0] = 'first' THEN
          ignored := set_config(values_setting, %2$s::text, true);
        ELSE
          IF TG_NARGS > 1 AND TG_OP = 'UPDATE' THEN
            ignored := set_config(move_setting, TG_RELID || OLD.ctid::text, true)
              || set_config(values_setting, %2$s::text, true);
          END IF;
      %7$s
        END IF;
        RETURN NEW;
      END
      """;

  static String formatFunctionName(TableName table) {
    return "phasegate."
        + SqlNames.quoteName(
            SqlNames.appendSuffix("convert_" + table.schema() + "." + table.table(), ""));
  }

  /**
   * Returns the statement that replaces the function, or drops it and its triggers. Its settings
   * give different values different texts, and the same as in the backfill.
   */
  String formatFunctionUpdate() {
    return listColumns().isEmpty()
        ? "DROP FUNCTION IF EXISTS " + formatFunctionName(table) + " CASCADE"
        : "CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql SET extra_float_digits = 3 SET bytea_output = hex AS %s"
            .formatted(formatFunctionName(table), SqlNames.quoteLiteral(formatBody()));
  }

  /** Returns the condition that the function exists with another body. */
  Sql createOutdatedCondition() {
    return Sql.of(
        "EXISTS (SELECT FROM pg_proc WHERE oid = to_regprocedure($1) AND prosrc <> $2)",
        formatFunctionName(table) + "()",
        listColumns().isEmpty() ? "" : formatBody());
  }

  /**
   * With a BEFORE UPDATE trigger, an UPDATE that names a unique column locks its row as if that
   * value changed. So the triggers fire only for the events that need them.
   */
  List<String> listTriggerCreations(boolean partitioned) {
    if (listColumns().isEmpty()) {
      return List.of();
    }
    String template =
        "CREATE OR REPLACE TRIGGER \"%s\" BEFORE %s ON %s FOR EACH ROW WHEN %s EXECUTE FUNCTION %s(%s)";
    String events = partitioned || convertsUpdates() ? "INSERT OR UPDATE" : "INSERT";
    String function = formatFunctionName(table);
    String moreArguments = partitioned ? ", 'partitioned'" : "";
    return List.of(
        template.formatted(
            FIRST_NAME,
            partitioned || createDeletedRows().isNeeded() || !formatDeleteLocks().isEmpty()
                ? events + " OR DELETE"
                : events,
            table,
            ApplicationTriggers.GUARD,
            function,
            "'first'" + moreArguments),
        template.formatted(
            LAST_NAME,
            events,
            table,
            ApplicationTriggers.GUARD,
            function,
            "'last'" + moreArguments),
        "ALTER TABLE %s ENABLE ALWAYS TRIGGER \"%s\", ENABLE ALWAYS TRIGGER \"%s\""
            .formatted(table, FIRST_NAME, LAST_NAME));
  }

  private boolean convertsUpdates() {
    for (StoredColumnChange change : changes) {
      ColumnPlan plan = change.plan();
      if (Stream.concat(plan.added().stream(), plan.dropped().stream())
              .anyMatch(column -> !column.value().listColumns().isEmpty())
          || streamLossChecks(plan).findAny().isPresent()
          || (!change.isBackfilled()
              && !plan.added().stream().allMatch(ColumnPlan.Column::isAlwaysNull))) {
        return true;
      }
    }
    return false;
  }

  private DeletedRows createDeletedRows() {
    return new DeletedRows(changes, oldestVersion, listColumns());
  }

  private String formatBody() {
    List<ColumnGroup> groups =
        changes.stream()
            .filter(StoredColumnChange::isBackfilled)
            .flatMap(change -> ColumnGroup.splitGroups(change.plan()).stream())
            .toList();
    // Values flow away from the writer's version: down in descending order, and then up.
    Deque<String> insertStatements = new ArrayDeque<>();
    Deque<String> updateStatements = new ArrayDeque<>();
    for (int index = 0; index < groups.size(); index++) {
      ColumnGroup group = groups.get(index);
      insertStatements.addFirst(
          formatInsertConversion("writer_version >= " + group.version(), group.dropped()));
      insertStatements.addLast(
          formatInsertConversion("writer_version < " + group.version(), group.added()));
      updateStatements.addFirst(formatDirection(group, index) + formatUpdateDown(group, index));
      updateStatements.addLast(formatUpdateUp(group, index));
    }
    // Until the backfill ends, every write converts its row, which it may move to a finished page.
    List<ColumnPlan.Column> unfilledColumns =
        changes.stream()
            .filter(change -> !change.isBackfilled())
            .flatMap(change -> change.plan().added().stream())
            .toList();
    return FUNCTION_TEMPLATE.formatted(
        formatValues("OLD."),
        formatValues("NEW."),
        formatWriterVersion(),
        changes.stream()
                .map(change -> change.plan().key().formatGeneration(change.getVersion()))
                .collect(Collectors.joining())
            + formatPositionCheck(groups)
            + ViewInserts.formatConversions(groups)
            + String.join("\n", insertStatements),
        String.join("\n", updateStatements),
        unfilledColumns.stream()
            .map(ColumnPlan.Column::formatAssignment)
            .collect(Collectors.joining("\n")),
        changes.stream()
            .filter(StoredColumnChange::isBackfilled)
            .map(StoredColumnChange::plan)
            .flatMap(
                plan ->
                    Stream.concat(
                        streamLossChecks(plan), UniqueValueLocks.listStatements(plan).stream()))
            .collect(Collectors.joining("\n")),
        createDeletedRows().formatStorage(formatValues("OLD.")),
        createDeletedRows().formatRestoration(String.join("\n", updateStatements)),
        formatDeleteLocks(),
        createDeletedRows().formatOldRowLoad());
  }

  /** Checks the INSERTs that {@link PositionalInserts} describes in the statement's comment. */
  private static String formatPositionCheck(List<ColumnGroup> groups) {
    if (groups.stream().allMatch(group -> group.dropped().isEmpty())) {
      return "";
    }
    return groups.stream()
        .map(
            group ->
                "CASE WHEN writer_version >= %d THEN %s ELSE %s END"
                    .formatted(
                        group.version(),
                        ColumnPlan.formatNameArray(group.dropped()),
                        ColumnPlan.formatNameArray(group.added())))
        .collect(
            Collectors.joining(
                " || ",
                "ignored := phasegate.check_positional_inserts(TG_RELID, writer_version, ",
                ");\n"));
  }

  private String formatDeleteLocks() {
    return changes.stream()
        .filter(StoredColumnChange::isBackfilled)
        .flatMap(change -> UniqueValueLocks.listDeleteStatements(change.plan()).stream())
        .collect(Collectors.joining());
  }

  /** The contract scans the rows without blocking writers, so these must not add a loss. */
  private Stream<String> streamLossChecks(ColumnPlan plan) {
    return plan.dropped().stream()
        .filter(
            column ->
                plan.version() <= oldestVersion && !column.acceptsLoss() && !plan.isRenamed(column))
        .map(
            column ->
                """
                IF %1$s THEN
                  IF TG_OP = 'INSERT' OR NOT (%2$s) OR NEW.%3$s::text COLLATE "C" IS DISTINCT FROM OLD.%3$s::text THEN
                    RAISE USING ERRCODE = 'PG011', MESSAGE = %4$s;
                  END IF;
                END IF;
                """
                    .formatted(
                        column.formatDiffersFrom(column.castValue(), "NEW."),
                        column.formatDiffersFrom(column.castValue(), "OLD."),
                        SqlNames.quoteName(column.name()),
                        SqlNames.quoteLiteral(
                            "column=%s of table=%s is being dropped, and down does not restore the written value"
                                .formatted(column.name(), table.table()))));
  }

  /** Refuses to overwrite a value that the statement supplied for a column of another version. */
  private static String formatInsertConversion(String condition, List<ColumnPlan.Column> columns) {
    StringBuilder code = new StringBuilder("IF " + condition + " THEN\n");
    for (ColumnPlan.Column column : columns) {
      // The default may have been altered since the plan, or be a partition's own.
      code.append(
          """
          IF NEW.%1$s::text IS NOT NULL AND NEW.%1$s::text IS DISTINCT FROM %2$s::text AND NOT %3$s THEN
            current_default := phasegate.get_column_default(TG_RELID, %4$s);
            IF phasegate.has_volatile_default_value(TG_RELID, %4$s) THEN
              %6$s
            ELSE
              EXECUTE format('SELECT CAST(%%s AS %%s)::text', coalesce(nullif(current_default, ''), 'NULL'), %5$s)
                INTO default_value;
              IF NEW.%1$s::text IS DISTINCT FROM default_value THEN
                PERFORM phasegate.refuse_inserted_column(TG_RELID, %4$s, current_default, writer_version);
              END IF;
            END IF;
          END IF;
          """
              .formatted(
                  SqlNames.quoteName(column.name()),
                  column.definition().castDefault(),
                  ColumnGroup.formatAreCurrent(List.of(column)),
                  SqlNames.quoteLiteral(column.name()),
                  SqlNames.quoteLiteral(column.definition().type()),
                  UnusedSequenceValues.formatInvalidation(column)));
      code.append(column.formatAssignment()).append('\n');
    }
    return code.append("END IF;").toString();
  }

  /**
   * Sets {@code direction[index]}, unless it is up. That is also the direction of an input that a
   * lower version's conversion changes later. Only a change of inputs that both versions have needs
   * the writer's version.
   */
  private String formatDirection(ColumnGroup group, int index) {
    List<String> addedNames = ColumnPlan.listNames(group.added());
    List<String> droppedNames = ColumnPlan.listNames(group.dropped());
    return """
        IF %2$s AND %3$s THEN
          IF NOT (%4$s OR %5$s) THEN
            RAISE USING ERRCODE = 'PG011', MESSAGE = %6$s;
          END IF;
          direction[%1$d] := 'none';
        ELSIF %2$s THEN
          direction[%1$d] := 'down';
        ELSIF NOT %3$s AND %7$s THEN
          direction[%1$d] := CASE WHEN %8$s >= %9$d THEN 'down' END;
        END IF;
        """
        .formatted(
            index,
            formatAnyChanged(addedNames),
            formatAnyChanged(droppedNames),
            ColumnGroup.formatAreCurrent(group.added()),
            ColumnGroup.formatAreCurrent(group.dropped()),
            SqlNames.quoteLiteral(
                "a write of table=%s set columns=%s and columns=%s to inconsistent values"
                    .formatted(table.table(), droppedNames, addedNames)),
            formatAnyChanged(group.listColumns()),
            formatWriterVersion(),
            group.version());
  }

  /**
   * Converts only the columns whose inputs changed, and so keeps what the writer cannot see. If the
   * writer's version has a column that no up reads, code for another version has changed the input.
   * A BEFORE trigger then never replaces the writer's value. A function's statement replaces only a
   * value that was the result of the conversion.
   */
  private String formatUpdateDown(ColumnGroup group, int index) {
    StringBuilder code = new StringBuilder("IF direction[" + index + "] = 'down' THEN\n");
    for (ColumnPlan.Column column : group.dropped()) {
      String assignment = column.formatAssignment();
      if (group.hasOwnValue(column)) {
        assignment =
            """
            IF (CASE WHEN TG_ARGV[0] = 'last' THEN %1$s >= %2$d
              WHEN (phasegate.find_writer_version(%3$s) >= %2$d) IS NOT FALSE THEN true
              ELSE NOT (%4$s) END) THEN %5$s END IF;"""
                .formatted(
                    formatWriterVersion(),
                    group.version(),
                    SqlNames.quoteLiteral(changes.get(0).format()),
                    column.formatDiffersFrom(column.castValue(), "OLD."),
                    assignment);
      }
      code.append(formatIfChanged(column.value().listColumns(), assignment));
    }
    return code + formatInputResets(group, group.added(), group.dropped()) + "END IF;";
  }

  /**
   * Like {@link #formatUpdateDown}, but a column that no down reads follows its inputs only while
   * it has the result of the conversion. No declaration accepts the loss of another value.
   */
  private String formatUpdateUp(ColumnGroup group, int index) {
    StringBuilder code =
        new StringBuilder("IF coalesce(direction[" + index + "], 'up') = 'up' THEN\n");
    for (ColumnPlan.Column column : group.added()) {
      String assignment = column.formatAssignment();
      if (group.hasOwnValue(column)) {
        assignment =
            """
            %s
            IF NOT has_written_value AND (TG_ARGV[0] = 'first' OR %s < %d) THEN %s END IF;"""
                .formatted(
                    formatWrittenValueTest(column),
                    formatWriterVersion(),
                    group.version(),
                    assignment);
      }
      code.append(formatIfChanged(column.value().listColumns(), assignment));
    }
    code.append(formatInputResets(group, group.dropped(), group.added())).append("ELSE\n");
    // A trigger, a view or a function that has been rewritten sets new columns for an old writer.
    for (ColumnPlan.Column column : group.added()) {
      if (group.hasOwnValue(column)) {
        code.append(
            formatIfChanged(
                column.value().listColumns(),
                "IF NOT %s AND phasegate.find_writer_version(%s) < %d THEN %s IF NOT has_written_value THEN %s END IF; END IF;"
                    .formatted(
                        formatAnyChanged(List.of(column.name())),
                        SqlNames.quoteLiteral(changes.get(0).format()),
                        group.version(),
                        formatWrittenValueTest(column),
                        column.formatAssignment())));
      }
    }
    return code + "END IF;";
  }

  private static String formatWrittenValueTest(ColumnPlan.Column column) {
    return formatWrittenValueTest(
        "(TG_OP = 'UPDATE' OR (deleted_values <> '{}') IS TRUE) AND "
            + column.formatDiffersFrom(column.castValue(), "OLD."));
  }

  /** Sets has_written_value. A value whose conversion fails cannot be the result of one. */
  static String formatWrittenValueTest(String condition) {
    return "BEGIN has_written_value := %s; EXCEPTION WHEN OTHERS THEN has_written_value := true; END;"
        .formatted(condition);
  }

  /**
   * A hidden column that keeps its value can make the other version read something else than the
   * writer wrote. This converts one such column again if that suffices, and otherwise all.
   */
  private String formatInputResets(
      ColumnGroup group, List<ColumnPlan.Column> written, List<ColumnPlan.Column> hidden) {
    StringBuilder code = new StringBuilder();
    for (ColumnPlan.Column column : written) {
      List<ColumnPlan.Column> inputs =
          hidden.stream().filter(input -> input.isInputOf(List.of(column))).toList();
      RowExpression roundTrip = ColumnPlan.substituteValues(column.castValue(), inputs);
      List<String> sources =
          Stream.concat(Stream.of(column.name()), roundTrip.listColumns().stream())
              .distinct()
              .toList();
      if (group.hasOwnValue(column)
          || inputs.stream().allMatch(input -> input.value().listColumns().containsAll(sources))) {
        continue;
      }
      StringBuilder resets =
          new StringBuilder(
              formatConsistencyTest(
                  "NOT (%s) OR %s"
                      .formatted(
                          column.formatDiffersFrom(column.castValue(), "NEW."),
                          formatAreEqual(column.castValue(), roundTrip))));
      for (ColumnPlan.Column input : inputs) {
        RowExpression result = ColumnPlan.substituteValues(column.castValue(), List.of(input));
        resets.append(
            "IF NOT is_consistent THEN %s IF is_consistent THEN %s END IF; END IF;\n"
                .formatted(
                    formatConsistencyTest(formatAreEqual(result, roundTrip)),
                    input.formatAssignment()));
      }
      resets.append("IF NOT is_consistent THEN ");
      inputs.forEach(input -> resets.append(input.formatAssignment()));
      code.append(formatIfChanged(sources, resets + " END IF;"));
    }
    return code.toString();
  }

  /** Sets is_consistent. An expression can fail for a hidden value that is about to be replaced. */
  private static String formatConsistencyTest(String condition) {
    return "BEGIN is_consistent := %s; EXCEPTION WHEN OTHERS THEN is_consistent := false; END;\n"
        .formatted(condition);
  }

  private static String formatAreEqual(RowExpression first, RowExpression second) {
    return "%s::text COLLATE \"C\" IS NOT DISTINCT FROM %s::text COLLATE \"C\""
        .formatted(first.toSql("NEW."), second.toSql("NEW."));
  }

  private String formatIfChanged(List<String> names, String statements) {
    return "IF %s THEN %s END IF;\n".formatted(formatAnyChanged(names), statements);
  }

  /**
   * Values are compared as text, because a type's equality may be absent or ignore a difference.
   */
  private String formatAnyChanged(List<String> names) {
    List<String> columns = listColumns();
    return names.stream()
        .map(
            name ->
                " OR NEW.%s::text COLLATE \"C\" IS DISTINCT FROM previous[%d]"
                    .formatted(SqlNames.quoteName(name), columns.indexOf(name) + 1))
        .collect(Collectors.joining("", "(false", ")"));
  }

  private String formatValues(String prefix) {
    return listColumns().stream()
        .map(name -> prefix + SqlNames.quoteName(name) + "::text COLLATE \"C\"")
        .collect(Collectors.joining(", ", "ARRAY[", "]"));
  }

  private String formatWriterVersion() {
    return "phasegate.get_writer_version(" + SqlNames.quoteLiteral(changes.get(0).format()) + ")";
  }

  List<String> listColumns() {
    return changes.stream()
        .flatMap(change -> ColumnGroup.splitGroups(change.plan()).stream())
        .flatMap(group -> group.listColumns().stream())
        .distinct()
        .toList();
  }
}
