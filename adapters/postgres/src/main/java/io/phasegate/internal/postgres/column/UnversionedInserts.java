package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Finds the functions and rules whose INSERT would be taken for one of their caller's version. */
record UnversionedInserts(Pipeline pipeline, TableName table) {
  /** An INSERT whose target contains a placeholder of format, or the end of a string literal. */
  private static final String DYNAMIC_INSERT = "(insert|merge)\\s+into\\s*[\\w.\"]*(%|')";

  /** A table name that is computed as a whole. */
  private static final String COMPUTED_TARGET =
      "\\s+into\\s*(?:[\\w\"]+[.])?\"?(?:%[\\d$]*[is](?:[.]%[\\d$]*[is])?|'\\s*[|][|][^;']+(?:'[.]'[^;']+)?[|][|]\\s*')\"?";

  /** An INSERT into such a table, and its literal column list. */
  private static final String PARAMETERIZED_INSERT =
      "insert" + COMPUTED_TARGET + "\\s*[(]([\\w\\s,\"]+)[)]";

  /** An INSERT or MERGE into such a table, whose column list is absent or computed too. */
  private static final String GENERIC_INSERT =
      "(?:insert|merge)"
          + COMPUTED_TARGET
          + "(?:\\s+(?:(?:values|select|with|overriding|table|default|as)\\M|(?:\\w+\\s+)?using\\M|[%'])|\\s*[(]\\s*(?:(?:select|with)\\M|[\\w\\s,\"]*[%']))";

  /** A call of format whose first argument, the INSERT's target, is a constant. */
  private static final String CONSTANT_TARGET =
      "format\\s*[(]\\s*'\\s*insert\\s+into\\s+%[is][\\s(][^']*'\\s*,\\s*'[^']*'\\s*[,)]";

  /**
   * The table, a partition, or a view through which rows reach them.
   *
   * @param columns the table's columns that a view reads, perhaps under other names
   */
  private record Target(TableName name, List<String> columns) {}

  List<String> listRefusals(ColumnPlan plan) throws SQLException {
    List<Target> targets = loadTargets();
    List<String> refusals = new ArrayList<>();
    for (ColumnPlan.Column column : plan.dropped()) {
      String prefix = "column=" + column.name() + " is inserted by ";
      String word = ColumnDependent.createWordPattern(column.name());
      refusals.addAll(
          listInserts(
              targets,
              prefix,
              "(\\([^)]*" + word + "|\\(\\s*select|values|select|with|overriding|table|from)"));
      refusals.addAll(
          listInserts(
              targets.stream().filter(view -> view.columns().contains(column.name())).toList(),
              prefix,
              ""));
      refusals.addAll(listDynamicInserts(targets, prefix));
      refusals.addAll(listParameterizedInserts(prefix, word));
    }
    for (ColumnPlan.Column column : plan.added()) {
      if (!plan.isRenamed(column) && !column.isAlwaysNull()) {
        String prefix = "column=" + column.name() + " would not be computed for the rows of ";
        refusals.addAll(listInserts(targets, prefix, ""));
        refusals.addAll(listDynamicInserts(targets, prefix));
        refusals.addAll(listParameterizedInserts(prefix, ""));
      }
    }
    return refusals.stream().distinct().toList();
  }

  /**
   * Names the functions that can insert into any table, with any columns. Nobody can edit those of
   * an extension, which follow the catalog.
   */
  List<String> listGenericFunctions(ColumnPlan plan) throws SQLException {
    if (!plan.convertsValues()) {
      return List.of();
    }
    return pipeline.commitTextQuery(
        Sql.of(
            """
            SELECT 'function=' || oid::regprocedure || ' inserts into a table that its caller names, and would run with '
                || 'the version of its caller; make it set phasegate.versions, or else add the comment `-- phasegate: does not insert into '
                || $4 || '`'
            FROM $1 AND pronargs > 0
              AND CASE WHEN prosrc ~* 'execute' THEN regexp_replace(prosrc, $2, '', 'gi') ~* $3 END
              AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e')
            """,
            selectUnversionedFunctions(),
            CONSTANT_TARGET,
            GENERIC_INSERT,
            table.table()));
  }

  private List<Target> loadTargets() throws SQLException {
    return pipeline.commitQuery(
        Sql.of(
            """
            WITH RECURSIVE targets(id, column_name) AS (
              SELECT oid, NULL::name COLLATE "C" FROM pg_class WHERE oid IN $1
              UNION SELECT ev_class, CASE WHEN id IN $1 THEN attname ELSE column_name END FROM targets
                JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = id
                JOIN pg_rewrite r ON classid = 'pg_rewrite'::regclass AND r.oid = objid AND ev_type = '1'
                LEFT JOIN pg_attribute ON attrelid = id AND attnum = refobjsubid
                WHERE pg_relation_is_updatable(ev_class, false) & 8 <> 0)
            SELECT nspname, relname, array_remove(array_agg(column_name::text), NULL)
            FROM targets JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace
            GROUP BY nspname, relname
            """,
            table.selectTree()),
        row -> new Target(TableName.read(row, 1), ResultColumns.readList(row, 3, String[].class)));
  }

  /** {@code columnList} is the pattern of what follows the target of the INSERT. */
  private List<String> listInserts(List<Target> targets, String prefix, String columnList)
      throws SQLException {
    if (targets.isEmpty()) {
      return List.of();
    }
    return pipeline.commitTextQuery(
        Sql.of(
            """
            SELECT $1 || 'function=' || oid::regprocedure
                || ', which would run with the version of its caller; make it set phasegate.versions'
              FROM $3 AND concat(prosrc, pg_get_function_sqlbody(oid)) ~* $2
            UNION SELECT $1 || 'rule=' || rulename || ', which would run with the version of its caller'
              FROM pg_rewrite WHERE CASE WHEN ev_type <> '1' THEN pg_get_ruledef(oid) ~* $2 END
            """,
            prefix,
            "(insert\\s+into|copy)\\s+%1$s(as\\s+\\w+\\s*)?%2$s|merge\\s+into\\s+%1$s.*insert\\s*%2$s"
                .formatted(formatNamePattern(targets), columnList),
            selectUnversionedFunctions()));
  }

  /**
   * The name of a target must begin a string literal, follow a computed schema, or be a trigger's
   * argument.
   */
  private List<String> listDynamicInserts(List<Target> targets, String prefix) throws SQLException {
    return pipeline.commitTextQuery(
        Sql.of(
            """
            SELECT $1 || 'function=' || oid::regprocedure
                || ', whose dynamic SQL would run with the version of its caller; make it set phasegate.versions'
            FROM $2 AND CASE WHEN prosrc ~* $3 AND prosrc ~* 'execute' THEN concat(prosrc, pg_get_function_arguments(oid),
              (SELECT string_agg(substring(pg_get_triggerdef(t.oid) FROM 'EXECUTE FUNCTION .*'), ' ')
                FROM pg_trigger t WHERE tgfoid = p.oid)) ~* $4 END
            """,
            prefix,
            selectUnversionedFunctions(),
            DYNAMIC_INSERT,
            "('[.]?|%(\\d+[$])?[Is][.])" + formatNamePattern(targets)));
  }

  /**
   * A function whose caller can name the target is affected if it has a column list of its own that
   * fits the table, and in which {@code columnPattern} occurs.
   */
  private List<String> listParameterizedInserts(String prefix, String columnPattern)
      throws SQLException {
    return pipeline.commitTextQuery(
        Sql.of(
            """
            SELECT $1 || 'function=' || oid::regprocedure
                || ', if its caller names the table; make it set phasegate.versions, or else add the comment `-- phasegate: does not insert into '
                || $6 || '`'
            FROM $2 AND proargtypes::oid[] && '{text,varchar,name,regclass,oid}'::regtype[]::oid[] AND prosrc ~* 'execute'
              AND EXISTS (SELECT FROM regexp_matches(prosrc, $3, 'gi') lists WHERE lists[1] ~* $4
                AND NOT EXISTS (SELECT FROM regexp_matches(lists[1], '[^[:space:],"]+', 'g') names WHERE NOT EXISTS (
                  SELECT FROM pg_attribute WHERE attrelid IN $5 AND lower(attname) = lower(names[1]))))
            """,
            prefix,
            selectUnversionedFunctions(),
            PARAMETERIZED_INSERT,
            columnPattern,
            table.selectTree(),
            table.table()));
  }

  private Sql selectUnversionedFunctions() {
    return Sql.of(
        """
        pg_proc p WHERE pronamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema', 'phasegate')
          AND strpos(concat(prosrc, proconfig), 'phasegate.versions') = 0 AND prosrc !~ $1
        """,
        ColumnDependent.createWordPattern("phasegate: does not insert into " + table.table()));
  }

  private static String formatNamePattern(List<Target> targets) {
    return targets.stream()
        .map(
            target ->
                "(?:\"?%s\"?\\.)?\"?%s"
                    .formatted(
                        ColumnDependent.escapeName(target.name().schema()),
                        ColumnDependent.escapeName(target.name().table())))
        .collect(Collectors.joining("|", "(?:", ")(?!\\w)\"?\\s*"));
  }
}
