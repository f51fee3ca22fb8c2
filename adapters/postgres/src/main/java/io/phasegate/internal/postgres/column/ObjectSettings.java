package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.internal.postgres.table.Publications;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Passes to the copies of indexes and constraints what their definitions lack. The contract does
 * that, because a table has only one clustering index and one replica identity.
 */
record ObjectSettings(Pipeline pipeline, TableName table, ColumnPlan plan) {
  /**
   * Returns the statements to run after the originals are dropped, and before the copies' rename.
   */
  List<String> listCopyStatements() throws SQLException {
    List<String> statements = new ArrayList<>();
    for (TableObject original : plan.replacedObjects()) {
      Optional<TableObject> copy = plan.findCopy(original);
      if (copy.isPresent()) {
        if (original.isConstraint()) {
          statements.addAll(pipeline.commitTextQuery(createConstraintQuery(copy.get())));
        }
        if (original.hasIndex()) {
          statements.addAll(pipeline.commitTextQuery(createIndexQuery(copy.get())));
        }
      }
    }
    return statements;
  }

  /**
   * Only the copy of a renamed column's index is certain to qualify as a replica identity. A column
   * list must have the identity's columns, and the contract waits until it lacks the old ones.
   */
  List<String> listRefusals(Publications publications) throws SQLException {
    return pipeline.commitTextQuery(
        Sql.of(
            """
            SELECT DISTINCT 'column=' || attname || ' is in the replica identity, which is kept only for a renamed '
              || 'column of a table without a published column list; select another replica identity'
            FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey)
            WHERE indrelid IN $1 AND indisreplident AND attname = ANY($2)
            """,
            table.selectTree(),
            Sql.bindTexts(
                plan.dropped().stream()
                    .filter(column -> !plan.isRenamed(column) || publications.hasColumnList())
                    .map(ColumnPlan.Column::name)
                    .toList())));
  }

  /** The copy of a unique constraint can be an index. */
  private static Sql createConstraintQuery(TableObject copy) {
    return Sql.of(
        """
        SELECT CASE WHEN k.oid IS NULL THEN format('COMMENT ON INDEX %s IS %L', to_regclass($4), comment)
          ELSE format('COMMENT ON CONSTRAINT %I ON %s IS %L', k.conname, k.conrelid::regclass, comment) END
        FROM pg_constraint o LEFT JOIN pg_constraint k ON k.conrelid = o.conrelid AND k.conname = $3,
          obj_description(o.oid, 'pg_constraint') comment
        WHERE o.conrelid = $1 AND o.conname = $2 AND comment IS NOT NULL
          AND coalesce(k.oid, to_regclass($4)) IS NOT NULL AND obj_description(k.oid, 'pg_constraint') IS NULL
        """,
        copy.table().getTableId(),
        copy.finalName(),
        copy.name(),
        copy.table().qualifyName(copy.name()));
  }

  /** Pairs the original with the copy on the table and on each partition. */
  private static Sql createIndexQuery(TableObject copy) {
    return Sql.of(
        """
        SELECT statement FROM pg_index o JOIN pg_class oc ON oc.oid = o.indexrelid
          JOIN pg_index k ON k.indrelid = o.indrelid JOIN pg_class kc ON kc.oid = k.indexrelid,
          LATERAL (
            SELECT 1, format('COMMENT ON INDEX %s IS %L', kc.oid::regclass, obj_description(oc.oid, 'pg_class'))
              WHERE obj_description(oc.oid, 'pg_class') IS NOT NULL AND obj_description(kc.oid, 'pg_class') IS NULL
            UNION ALL SELECT 1, format('ALTER TABLE ONLY %s CLUSTER ON %I', k.indrelid::regclass, kc.relname)
              WHERE o.indisclustered AND k.indpred IS NULL
            UNION ALL SELECT 1, format('ALTER TABLE ONLY %s REPLICA IDENTITY USING INDEX %I', k.indrelid::regclass, kc.relname)
              WHERE o.indisreplident
            UNION ALL SELECT 1, format('ALTER INDEX %s SET (%s)', kc.oid::regclass, array_to_string(oc.reloptions, ', '))
              WHERE kc.relispartition AND kc.relkind = 'i' AND oc.reloptions IS NOT NULL
            UNION ALL SELECT 1, format('ALTER INDEX %s ALTER %s SET STATISTICS %s', kc.oid::regclass, oa.attnum, oa.attstattarget)
              FROM pg_attribute oa JOIN pg_attribute ka ON ka.attrelid = kc.oid AND ka.attnum = oa.attnum
              WHERE oa.attrelid = oc.oid AND oa.attstattarget >= 0 AND coalesce(ka.attstattarget, -1) < 0
                AND k.indnatts = o.indnatts AND k.indkey[oa.attnum - 1] = 0
            UNION ALL SELECT 2, format('ALTER INDEX %s RENAME TO %I', kc.oid::regclass, oc.relname)
              WHERE kc.relispartition) statements(position, statement)
        WHERE o.indexrelid IN $1 AND k.indexrelid IN $2 AND oc.oid <> kc.oid
        ORDER BY position, kc.relispartition, statement
        """,
        new TableName(copy.table().schema(), copy.finalName()).selectTree(),
        new TableName(copy.table().schema(), copy.name()).selectTree());
  }
}
