package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.SQLException;
import java.util.List;

/**
 * The identities of the constraints, indexes, triggers and statistics objects of a table and its
 * partitions. Dropping a column removes some of these without an error.
 */
record TableInventory(TableName table, List<Entry> entries) {

  /**
   * @param kind object for an index or a constraint, column for NOT NULL, and otherwise other
   */
  record Entry(String id, String kind, TableName owner, String name) {}

  static TableInventory load(Pipeline pipeline, TableName table) throws SQLException {
    return new TableInventory(
        table,
        pipeline.commitQuery(
            Sql.of(
                """
                SELECT id, kind, nspname, relname, name
                FROM $1 JOIN pg_class t ON t.oid = owner JOIN pg_namespace n ON n.oid = relnamespace ORDER BY id
                """,
                selectEntries(table)),
            row ->
                new Entry(
                    row.getString(1), row.getString(2), TableName.read(row, 3), row.getString(5))));
  }

  /** Returns what must remain after the contract of {@code plan}. */
  TableInventory removeContracted(ColumnPlan plan) {
    return new TableInventory(
        table, entries.stream().filter(entry -> !isContracted(entry, plan)).toList());
  }

  TableInventory removeConstraints(List<Long> constraintIds) {
    List<String> ids = constraintIds.stream().map(id -> "constraint " + id).toList();
    return new TableInventory(
        table, entries.stream().filter(entry -> !ids.contains(entry.id())).toList());
  }

  private static boolean isContracted(Entry entry, ColumnPlan plan) {
    return switch (entry.kind()) {
      case "column" -> ColumnPlan.findColumn(plan.dropped(), entry.name()).isPresent();
      case "object" -> plan.findReplacedObject(entry.owner(), entry.name()).isPresent();
      default -> false;
    };
  }

  /** Returns the condition that the table has exactly these entries. */
  Sql createCondition() {
    return Sql.of(
        "ARRAY(SELECT id FROM $1 ORDER BY id) = $2",
        selectEntries(table),
        Sql.bindTexts(entries.stream().map(Entry::id).toList()));
  }

  private static Sql selectEntries(TableName table) {
    return Sql.of(
        """
        (WITH tree(id) AS MATERIALIZED $1
        SELECT 'constraint ' || oid, 'object', conrelid, conname FROM pg_constraint
          WHERE (conrelid IN (TABLE tree) OR confrelid = $2) AND conparentid = 0 AND coninhcount = 0
            AND contype NOT IN ('n', 't') AND NOT starts_with(conname, $3)
        UNION ALL SELECT 'index ' || oid, 'object', indrelid, relname
          FROM tree JOIN pg_index ON indrelid = id JOIN pg_class ON oid = indexrelid WHERE NOT relispartition
        UNION ALL SELECT 'not null ' || attnum, 'column', attrelid, attname FROM pg_attribute
          WHERE attrelid = $2 AND attnum > 0 AND attnotnull
        UNION ALL SELECT 'trigger ' || oid, 'other', tgrelid, tgname FROM tree JOIN pg_trigger ON tgrelid = id
          WHERE NOT tgisinternal AND tgparentid = 0 AND tgname !~ '^.?phasegate_'
        UNION ALL SELECT 'statistics ' || oid, 'other', stxrelid, stxname
          FROM tree JOIN pg_statistic_ext ON stxrelid = id) entries(id, kind, owner, name)
        """,
        table.selectTree(),
        table.getTableId(),
        ColumnDdl.ATTACH_CHECK_PREFIX);
  }
}
