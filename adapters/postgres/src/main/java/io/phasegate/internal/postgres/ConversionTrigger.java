package io.phasegate.internal.postgres;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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
        ignored text;
      BEGIN
        IF TG_OP = 'DELETE' THEN
          IF current_setting(move_setting, true) = TG_RELID || OLD.ctid::text THEN
            ignored := set_config(move_setting, 'moving', true);
          END IF;
          RETURN OLD;
        ELSIF current_setting('session_replication_role') = 'replica' THEN
          IF phasegate.is_replication_worker() THEN RETURN NEW; END IF;
        END IF;
        IF TG_ARGV[0] = 'last' THEN
          previous := current_setting(values_setting)::text[];
        ELSIF TG_OP = 'UPDATE' THEN
          previous := %1$s;
        ELSIF current_setting(move_setting, true) = 'moving'
            AND current_setting(values_setting, true) = %2$s::text THEN
          ignored := set_config(move_setting, '', true);
        ELSE
          writer_version := %3$s;
      %4$s
        END IF;
        IF previous <> %2$s THEN
      %5$s
        END IF;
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

  /**
   * Columns of one change that are computed from each other. A write converts them in one
   * direction.
   */
  private record Group(
      int version, List<ColumnPlan.Column> added, List<ColumnPlan.Column> dropped) {
    List<String> listColumns() {
      return Stream.concat(added.stream(), dropped.stream())
          .flatMap(
              column ->
                  Stream.concat(Stream.of(column.name()), column.value().listColumns().stream()))
          .distinct()
          .toList();
    }
  }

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

  static List<String> listTriggerCreations(TableName table, boolean partitioned) {
    String template =
        "CREATE OR REPLACE TRIGGER \"%s\" BEFORE INSERT OR UPDATE%s ON %s FOR EACH ROW WHEN %s EXECUTE FUNCTION %s(%s)";
    String function = formatFunctionName(table);
    String moreArguments = partitioned ? ", 'partitioned'" : "";
    return List.of(
        template.formatted(
            FIRST_NAME,
            partitioned ? " OR DELETE" : "",
            table,
            ApplicationTriggers.GUARD,
            function,
            "'first'" + moreArguments),
        template.formatted(
            LAST_NAME, "", table, ApplicationTriggers.GUARD, function, "'last'" + moreArguments),
        "ALTER TABLE %s ENABLE ALWAYS TRIGGER \"%s\", ENABLE ALWAYS TRIGGER \"%s\""
            .formatted(table, FIRST_NAME, LAST_NAME));
  }

  private String formatBody() {
    List<Group> groups =
        changes.stream()
            .filter(StoredColumnChange::isBackfilled)
            .flatMap(change -> splitGroups(change.plan()).stream())
            .toList();
    // Values flow away from the writer's version: down in descending order, and then up.
    Deque<String> insertStatements = new ArrayDeque<>();
    Deque<String> updateStatements = new ArrayDeque<>();
    for (int index = 0; index < groups.size(); index++) {
      Group group = groups.get(index);
      insertStatements.addFirst(
          formatInsertConversion("writer_version >= " + group.version(), group.dropped()));
      insertStatements.addLast(
          formatInsertConversion("writer_version < " + group.version(), group.added()));
      updateStatements.addFirst(
          formatDirection(group, index)
              + formatUpdateConversion(
                  "direction[" + index + "] = 'down'",
                  group.dropped(),
                  column -> column.acceptsLoss() && !isInput(column, group.added()),
                  ">= " + group.version()));
      updateStatements.addLast(
          formatUpdateConversion(
              "coalesce(direction[" + index + "], 'up') = 'up'",
              group.added(),
              column -> !isInput(column, group.dropped()),
              "< " + group.version()));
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
        String.join("\n", insertStatements),
        String.join("\n", updateStatements),
        unfilledColumns.stream()
            .map(ConversionTrigger::formatAssignment)
            .collect(Collectors.joining("\n")),
        changes.stream()
            .filter(StoredColumnChange::isBackfilled)
            .map(StoredColumnChange::plan)
            .flatMap(
                plan ->
                    Stream.concat(
                        streamLossChecks(plan), UniqueValueLocks.listStatements(plan).stream()))
            .collect(Collectors.joining("\n")));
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

  private static List<Group> splitGroups(ColumnPlan plan) {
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
                new Group(
                    plan.version(),
                    plan.added().stream().filter(column -> names.contains(column.name())).toList(),
                    plan.dropped().stream()
                        .filter(column -> names.contains(column.name()))
                        .toList()))
        .toList();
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
            EXECUTE format('SELECT CAST(%%s AS %%s)::text', coalesce(nullif(current_default, ''), 'NULL'), %5$s)
              INTO default_value;
            IF NEW.%1$s::text IS DISTINCT FROM default_value THEN
              PERFORM phasegate.refuse_inserted_column(TG_RELID, %4$s, current_default, writer_version);
            END IF;
          END IF;
          """
              .formatted(
                  SqlNames.quoteName(column.name()),
                  column.definition().castDefault(),
                  formatAreCurrent(List.of(column)),
                  SqlNames.quoteLiteral(column.name()),
                  SqlNames.quoteLiteral(column.definition().type())));
      code.append(formatAssignment(column)).append('\n');
    }
    return code.append("END IF;").toString();
  }

  /**
   * Sets {@code direction[index]}, unless it is up. That is also the direction of an input that a
   * lower version's conversion changes later. Only a change of inputs that both versions have needs
   * the writer's version.
   */
  private String formatDirection(Group group, int index) {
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
            formatAreCurrent(group.added()),
            formatAreCurrent(group.dropped()),
            SqlNames.quoteLiteral(
                "a write of table=%s set columns=%s and columns=%s to inconsistent values"
                    .formatted(table.table(), droppedNames, addedNames)),
            formatAnyChanged(group.listColumns()),
            formatWriterVersion(),
            group.version());
  }

  /**
   * Converts only the columns whose inputs changed, and so keeps what the writer cannot see.
   *
   * @param hasOwnValue whether the other version cannot restore a column
   * @param otherVersions the comparison that the versions without {@code columns} satisfy
   */
  private String formatUpdateConversion(
      String condition,
      List<ColumnPlan.Column> columns,
      Predicate<ColumnPlan.Column> hasOwnValue,
      String otherVersions) {
    StringBuilder code = new StringBuilder("IF " + condition + " THEN\n");
    for (ColumnPlan.Column column : columns) {
      String assignment = formatAssignment(column);
      code.append(
          "IF %s THEN %s END IF;\n"
              .formatted(
                  formatAnyChanged(column.value().listColumns()),
                  hasOwnValue.test(column)
                      ? "IF %s THEN %s END IF;"
                          .formatted(formatMayReplace(column, otherVersions), assignment)
                      : assignment));
    }
    return code.append("END IF;").toString();
  }

  /**
   * If the writer's version has {@code column}, code for another version has changed the input. A
   * BEFORE trigger then never replaces the writer's value. A function's statement replaces only a
   * value that was the result of the conversion.
   */
  private String formatMayReplace(ColumnPlan.Column column, String otherVersions) {
    return """
        (CASE WHEN TG_ARGV[0] = 'last' THEN %1$s %2$s
          WHEN (phasegate.find_writer_version(%3$s) %2$s) IS NOT FALSE THEN true
          ELSE NOT (%4$s) END)"""
        .formatted(
            formatWriterVersion(),
            otherVersions,
            SqlNames.quoteLiteral(changes.get(0).format()),
            column.formatDiffersFrom(column.castValue(), "OLD."));
  }

  private static boolean isInput(ColumnPlan.Column column, List<ColumnPlan.Column> others) {
    return others.stream().anyMatch(other -> other.value().usesAny(List.of(column.name())));
  }

  private static String formatAssignment(ColumnPlan.Column column) {
    return "NEW.%s := %s;"
        .formatted(SqlNames.quoteName(column.name()), column.value().toSql("NEW."));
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

  private static String formatAreCurrent(List<ColumnPlan.Column> columns) {
    return columns.stream()
        .map(
            column ->
                " AND NEW.%s::text IS NOT DISTINCT FROM %s::text"
                    .formatted(SqlNames.quoteName(column.name()), column.castValue().toSql("NEW.")))
        .collect(Collectors.joining("", "(true", ")"));
  }

  private String formatValues(String prefix) {
    return listColumns().stream()
        .map(name -> prefix + SqlNames.quoteName(name) + "::text COLLATE \"C\"")
        .collect(Collectors.joining(", ", "ARRAY[", "]"));
  }

  private String formatWriterVersion() {
    return "phasegate.get_writer_version(" + SqlNames.quoteLiteral(changes.get(0).format()) + ")";
  }

  private List<String> listColumns() {
    return changes.stream()
        .flatMap(change -> splitGroups(change.plan()).stream())
        .flatMap(group -> group.listColumns().stream())
        .distinct()
        .toList();
  }
}
