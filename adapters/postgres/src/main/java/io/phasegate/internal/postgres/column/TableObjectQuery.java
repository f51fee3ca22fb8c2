package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads the indexes and constraints of a table and its partitions, except the inherited ones. The
 * primary key counts as a unique index.
 */
final class TableObjectQuery {

  /**
   * @param valid false for an invalid index and a constraint that is NOT VALID
   */
  record Row(TableObject object, List<String> columns, boolean valid) {}

  private TableObjectQuery() {}

  /** The expressions have no markers. */
  static List<Row> loadRows(Pipeline pipeline, TableName table) throws SQLException {
    return pipeline.commitQuery(createQuery(table), row -> readRow(row, RowExpression::new));
  }

  /** Expressions are printed with the present names of the columns, and under the search path. */
  static Sql createQuery(TableName table) {
    return Sql.of(
        """
        WITH objects(kind, table_id, name, definition, predicate, keys, comparisons, valid, column_numbers) AS (
          SELECT CASE WHEN contype = 'u' THEN 'UNIQUE_CONSTRAINT'
              WHEN indisunique THEN 'UNIQUE_INDEX' ELSE 'INDEX' END,
            indrelid, relname,
            substring(left(text, length(text) - coalesce(length(' WHERE ' || predicate), 0))
                FROM '^(?:"[^"]*"|[^" ]| (?!USING ))* USING (.*)')
              || coalesce((SELECT ' TABLESPACE ' || quote_ident(spcname) FROM pg_tablespace
                WHERE oid = reltablespace), ''),
            coalesce(predicate, ''),
            ARRAY(SELECT pg_get_indexdef(indexrelid, n, false)
              FROM generate_series(1, indnkeyatts) n WHERE indisunique),
            ARRAY(SELECT coalesce('COLLATE ' || nullif(indcollation[n], 0)::regcollation || ' ', '')
                || (SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)
                  FROM pg_opclass c JOIN pg_amop ON amopfamily = opcfamily AND amopstrategy = 3
                    AND amoplefttype = opcintype AND amoprighttype = opcintype
                  JOIN pg_operator o ON o.oid = amopopr WHERE c.oid = indclass[n])
              FROM generate_series(0, indnkeyatts - 1) n WHERE indisunique),
            indisvalid,
            indkey::smallint[] || ARRAY(SELECT refobjsubid::smallint FROM pg_depend
              WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refobjid = indrelid)
          FROM pg_index JOIN pg_class i ON i.oid = indexrelid
            LEFT JOIN pg_constraint k ON conindid = indexrelid AND contype <> 'f',
            pg_get_indexdef(indexrelid) text, pg_get_expr(indpred, indrelid) predicate
          WHERE indrelid = ANY(ARRAY$1) AND NOT relispartition AND coalesce(contype, 'u') IN ('u', 'p')
          UNION ALL
          SELECT CASE contype WHEN 'c' THEN 'CHECK' ELSE 'FOREIGN_KEY' END, conrelid, conname,
            coalesce(pg_get_expr(conbin, conrelid),
              substring(pg_get_constraintdef(oid) FROM '^(?:"[^"]*"|[^")])*[)](.*)')),
            '', '{}', '{}', convalidated, conkey
          FROM pg_constraint
          WHERE conrelid = ANY(ARRAY$1) AND contype IN ('c', 'f') AND coninhcount = 0 AND conparentid = 0
            AND NOT starts_with(conname, $2))
        SELECT kind, nspname, relname, name, definition, predicate, keys, comparisons, valid,
          ARRAY(SELECT attname::text FROM unnest(column_numbers) WITH ORDINALITY u(number, position)
            JOIN pg_attribute ON attrelid = table_id AND attnum = number ORDER BY position)
        FROM objects JOIN pg_class t ON t.oid = table_id JOIN pg_namespace n ON n.oid = relnamespace
        ORDER BY name
        """,
        table.selectTree(), ColumnDdl.ATTACH_CHECK_PREFIX);
  }

  /** {@code parser} finds the columns in an expression. */
  static Row readRow(ResultSet row, Function<String, RowExpression> parser) throws SQLException {
    TableObject.Kind kind = TableObject.Kind.valueOf(row.getString(1));
    List<String> keys = ResultColumns.readList(row, 7, String[].class);
    List<String> comparisons = ResultColumns.readList(row, 8, String[].class);
    List<String> columns = ResultColumns.readList(row, 10, String[].class);
    boolean isForeignKey = kind == TableObject.Kind.FOREIGN_KEY;
    RowExpression definition =
        isForeignKey
            ? new RowExpression(
                columns.stream()
                    .map(column -> RowExpression.ofColumn(column).text())
                    .collect(Collectors.joining(", ", "FOREIGN KEY (", ")" + row.getString(5))))
            : parser.apply(row.getString(5));
    return new Row(
        new TableObject(
            kind,
            TableName.read(row, 2),
            row.getString(4),
            row.getString(4),
            definition,
            parser.apply(row.getString(6)),
            IntStream.range(0, keys.size())
                .mapToObj(
                    index ->
                        new TableObject.UniqueKey(
                            parser.apply(keys.get(index)), comparisons.get(index)))
                .toList()),
        columns,
        row.getBoolean(9));
  }
}
