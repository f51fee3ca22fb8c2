package io.phasegate.internal.postgres;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ColumnChange;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Finds, in the catalog, what keeps a column change from starting or from dropping columns. */
final class ColumnRefusals {
  private ColumnRefusals() {}

  static List<String> listDroppedNames(ColumnChange change) {
    return change.getDroppedColumnsList().stream()
        .map(ColumnChange.DroppedColumn::getName)
        .toList();
  }

  static List<String> listWidenedNames(ColumnChange change) {
    return change.getWidenedColumnsList().stream()
        .map(ColumnChange.WidenedColumn::getName)
        .toList();
  }

  /** Returns why the triggers could not keep both versions of {@code change} correct. */
  static List<String> listRefusals(Pipeline pipeline, TableName table, ColumnChange change)
      throws SQLException {
    List<String> refusals =
        new ArrayList<>(pipeline.commitTextQuery(createTableQuery(table, change)));
    refusals.addAll(
        TableProperties.listAdditionProblems(pipeline, table, change.getAddedColumnsCount()));
    for (String column : listDroppedNames(change)) {
      refusals.addAll(pipeline.commitTextQuery(createDroppedColumnQuery(table, column)));
    }
    for (String column : listWidenedNames(change)) {
      refusals.addAll(pipeline.commitTextQuery(createWidenedColumnQuery(table, column)));
    }
    return refusals;
  }

  /**
   * Throws FAILED_PRECONDITION if the table can have writers that name no version and that no fence
   * stops.
   */
  static void checkEnforced(Pipeline pipeline, String format) throws SQLException {
    if (pipeline
        .commitTextQuery(
            Sql.of(
                "SELECT tgname FROM pg_trigger WHERE tgrelid = $1 AND tgname = 'phasegate_fence' AND tgenabled = 'A'",
                TableName.ofSqlTable(format).getTableId()))
        .isEmpty()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "the table is not enforced; run `phasegate enforce " + format + "` first");
    }
  }

  private static Sql createTableQuery(TableName table, ColumnChange change) {
    return Sql.of(
        """
        SELECT 'the table does not exist' WHERE $1 IS NULL
        UNION SELECT 'relation=' || oid::regclass || ' ' || problem FROM pg_class, LATERAL (VALUES
            ('is neither a table nor a partitioned table', relkind NOT IN ('r', 'p')),
            ('is a partition; declare its root', relispartition AND oid = $1),
            ('uses inheritance', relkind = 'r' AND NOT relispartition
              AND EXISTS (SELECT FROM pg_inherits WHERE oid IN (inhrelid, inhparent))),
            ('is a typed table', reloftype <> 0),
            ('has row security policies that can hide rows from role=' || current_user,
              row_security_active(oid)),
            ('is not owned by role=' || current_user, NOT pg_has_role(relowner, 'USAGE'))
          ) checks(problem, found) WHERE oid IN $2 AND found
        UNION SELECT 'rule=' || rulename || ' would rewrite the statements of the backfill'
          FROM pg_rewrite WHERE ev_class IN $2 AND ev_type <> '1'
        UNION SELECT 'column=' || attname || ' exists already'
          FROM pg_attribute WHERE attrelid = $1 AND attname = ANY($3)
        UNION SELECT 'trigger=' || tgname || ' would run outside the conversion; start its name with an ASCII letter'
          FROM pg_trigger WHERE tgrelid IN $2 AND tgtype & 3 = 3 AND tgname NOT BETWEEN $4 AND $5
            AND tgname !~ '^.?phasegate_'
        """,
        table.getTableId(),
        table.selectTree(),
        Sql.bindTexts(
            change.getAddedColumnsList().stream().map(ColumnChange.AddedColumn::getName).toList()),
        ConversionTrigger.FIRST_NAME,
        ConversionTrigger.LAST_NAME);
  }

  private static Sql createDroppedColumnQuery(TableName table, String column) {
    String target =
        "into\\s+(\\S+\\.)?\"?" + ColumnDependent.createWordPattern(table.table()) + "\"?\\s*";
    String word = ColumnDependent.createWordPattern(column);
    return Sql.of(
        """
        WITH columns AS (SELECT * FROM pg_attribute WHERE attname = $2 AND attrelid IN $1)
        SELECT 'column=' || $2 || ' ' || problem FROM (
          SELECT 'belongs to constraint=' || conname || ', which is '
              || CASE contype WHEN 'p' THEN 'a primary key' WHEN 'x' THEN 'an exclusion constraint'
                WHEN 'u' THEN 'DEFERRABLE' ELSE 'a foreign key with a column list in its action' END
            FROM columns JOIN pg_constraint k ON conrelid = attrelid AND attnum = ANY(conkey)
            WHERE conparentid = 0 AND (contype IN ('p', 'x') OR contype = 'u' AND condeferrable
              OR to_jsonb(k) ->> 'confdelsetcols' IS NOT NULL)
          UNION SELECT 'is referenced by constraint=' || conname || ' of table=' || conrelid::regclass
            FROM columns JOIN pg_constraint ON confrelid = attrelid AND attnum = ANY(confkey)
            WHERE conparentid = 0
          UNION SELECT 'is in the column list of trigger=' || tgname
              || ', which the writes of a new build would not fire; use a WHEN condition'
            FROM columns JOIN pg_trigger ON tgrelid = attrelid AND attnum = ANY(tgattr)
          UNION SELECT 'is inserted by function=' || oid::regprocedure
              || ', which would run with the version of its caller; make it set phasegate.versions'
            FROM pg_proc WHERE pronamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema', 'phasegate')
              AND concat(prosrc, pg_get_function_sqlbody(oid)) ~* $3
              AND strpos(concat(prosrc, proconfig), 'phasegate.versions') = 0
          UNION SELECT problem FROM columns, LATERAL (VALUES
              ('is generated', attgenerated <> ''),
              ('owns a sequence', pg_get_serial_sequence(attrelid::regclass::text, attname) IS NOT NULL),
              ('has column privileges', attacl IS NOT NULL),
              ('has a domain that refuses NULL', (SELECT typnotnull FROM pg_type WHERE oid = atttypid)),
              ('is in a partition key', EXISTS (SELECT FROM pg_depend
                WHERE classid = 'pg_class'::regclass AND objid = attrelid AND objsubid = attnum
                  AND refobjid = attrelid AND deptype = 'i')),
              ('is in the replica identity', EXISTS (SELECT FROM pg_index
                WHERE indrelid = attrelid AND indisreplident AND attnum = ANY(indkey)))
            ) checks(problem, found) WHERE found
          UNION SELECT 'has another default or NOT NULL in some partition' FROM columns
            HAVING count(DISTINCT attnotnull) > 1
              OR count(DISTINCT nullif(phasegate.get_column_default(attrelid, attname), '')) > 1
        ) problems(problem) ORDER BY 1
        """,
        table.selectTree(),
        column,
        "insert\\s+%1$s(as\\s+\\w+\\s*)?(\\([^)]*%2$s|values|select)|merge\\s+%1$s.*insert\\s*\\([^)]*%2$s"
            .formatted(target, word));
  }

  private static Sql createWidenedColumnQuery(TableName table, String column) {
    return Sql.of(
        """
        SELECT DISTINCT 'column=' || $2 || ' cannot be widened in place while '
            || replace(pg_describe_object(classid, objid, 0), 'rule _RETURN on ', '') || ' uses it'
        FROM pg_attribute JOIN pg_class t ON t.oid = attrelid
          JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = attrelid
            AND (refobjsubid = attnum OR objid = attrelid AND objsubid = attnum)
          LEFT JOIN pg_constraint k ON classid = 'pg_constraint'::regclass AND k.oid = objid
          LEFT JOIN pg_class o ON classid = 'pg_class'::regclass AND o.oid = objid
          LEFT JOIN pg_attrdef d ON classid = 'pg_attrdef'::regclass AND d.oid = objid
        WHERE attname = $2 AND attrelid IN $1 AND (adnum = attnum OR contype IN ('c', 'n')
          OR classid = 'pg_statistic_ext'::regclass
          OR t.relkind = 'r' AND (o.relkind = 'i' OR contype IN ('p', 'u', 'f'))) IS NOT TRUE
        """,
        table.selectTree(),
        column);
  }

  /**
   * Describes the objects that dropping {@code columns} would break, or remove without a copy.
   *
   * @param replacedObjects the indexes and constraints that may be removed
   * @param earlierColumns columns that an earlier contract drops, with their objects
   */
  static List<String> listDropBlockers(
      Pipeline pipeline,
      TableName table,
      List<String> columns,
      List<TableObject> replacedObjects,
      List<String> earlierColumns)
      throws SQLException {
    List<String> blockers = new ArrayList<>(listUsers(pipeline, table, columns));
    for (TableObjectQuery.Row row :
        pipeline.commitQuery(
            TableObjectQuery.createQuery(table),
            result -> TableObjectQuery.readRow(result, RowExpression::new))) {
      TableObject object = row.object();
      if (Collections.disjoint(row.columns(), earlierColumns)
          && replacedObjects.stream()
              .noneMatch(
                  replaced ->
                      replaced.table().equals(object.table())
                          && List.of(replaced.name(), replaced.finalName())
                              .contains(object.name()))) {
        row.columns().stream()
            .filter(columns::contains)
            .findFirst()
            .ifPresent(
                column ->
                    blockers.add(
                        object.describeObject()
                            + " depends on column="
                            + column
                            + " and has no copy"));
      }
    }
    return blockers;
  }

  /**
   * Describes the views, triggers, functions and other objects that name one of {@code columns}.
   */
  static List<String> listUsers(Pipeline pipeline, TableName table, List<String> columns)
      throws SQLException {
    return ColumnDependent.listDependents(pipeline, table, columns).stream()
        .filter(
            dependent ->
                dependent.kind() == ColumnDependent.Kind.TRIGGER
                    || dependent.kind() == ColumnDependent.Kind.OTHER)
        .map(ColumnDependent::describeDependency)
        .toList();
  }
}
