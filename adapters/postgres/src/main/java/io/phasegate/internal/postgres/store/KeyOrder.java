package io.phasegate.internal.postgres.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.table.KeyColumns;
import io.phasegate.internal.postgres.table.Outbox;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The order in which a unique index returns the keys of a table. In any other, each page of a scan
 * would sort the whole table.
 *
 * @param id tells a scan that another index has replaced its own; never 0
 */
record KeyOrder(byte id, KeyColumns keys, List<Column> columns) {
  /** The mapping's columns, each ascending by its own collation and operators. */
  private static final byte DEFAULT_ID = 1;

  /**
   * @param type the operand type of the operators, with the index's collation
   * @param precedes the operator that is true if its left operand is earlier in the index
   */
  record Column(String name, String type, String equality, String precedes, boolean nullsFirst) {
    Sql castValue(Sql value) {
      return Sql.of("$1::$2", value, Sql.ofVerbatim(type));
    }

    Sql selectValue() {
      return castValue(Sql.of("t.$1", Sql.quoteIdentifier(name)));
    }
  }

  private record IndexColumn(boolean isDefaultIndex, Column column) {}

  /** Prefers the default order. Throws FAILED_PRECONDITION if the table has lost its index. */
  static KeyOrder load(Pipeline pipeline, RecordTable table) throws SQLException {
    List<String> names = new ArrayList<>(table.keys().names());
    if (Outbox.isOutbox(table)) {
      names.add(0, "format");
    }
    Sql query =
        Sql.of(
            """
            WITH columns AS (SELECT indexrelid, n, attname::text COLLATE "default", opcfamily, opcintype,
                nullif(indcollation[n], 0) AS collation_id, indoption[n] AS flags,
                opcdefault AND indcollation[n] = attcollation AND indoption[n] = 0 AND attname = ($2)[n + 1] AS is_default
              FROM pg_index CROSS JOIN generate_series(0, indnkeyatts - 1) n
                JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[n] JOIN pg_opclass c ON c.oid = indclass[n]
              WHERE indrelid = $1::text::regclass AND indisunique AND indisvalid AND indpred IS NULL
                AND indnkeyatts = cardinality($2)),
            operators AS NOT MATERIALIZED (SELECT amopfamily, amoplefttype, amopstrategy,
                format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) AS name
              FROM pg_amop JOIN pg_operator o ON o.oid = amopopr WHERE amoplefttype = amoprighttype)
            SELECT is_default_index, attname, format_type(opcintype, -1) || coalesce(' COLLATE ' || collation_id::regcollation, ''),
              (SELECT name FROM operators WHERE (amopfamily, amoplefttype, amopstrategy) = (opcfamily, opcintype, 3)),
              (SELECT name FROM operators WHERE (amopfamily, amoplefttype, amopstrategy) = (opcfamily, opcintype, 1 + 4 * (flags & 1))),
              flags & 2 <> 0
            FROM columns JOIN (SELECT indexrelid, bool_and(is_default) AS is_default_index FROM columns
              GROUP BY 1 HAVING array_agg(attname) @> $2 ORDER BY 2 DESC, 1 LIMIT 1) selected USING (indexrelid)
            ORDER BY n
            """,
            table.name().text(), Sql.bindTexts(names));
    List<IndexColumn> rows =
        pipeline.commitQuery(
            query,
            row ->
                new IndexColumn(
                    row.getBoolean(1),
                    new Column(
                        row.getString(2),
                        row.getString(3),
                        row.getString(4),
                        row.getString(5),
                        row.getBoolean(6))));
    if (rows.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "table=%s has no valid unique index on exactly keyColumns=%s; create one"
              .formatted(table.name().text(), names));
    }
    List<Column> columns =
        rows.stream()
            .map(IndexColumn::column)
            .filter(column -> table.keys().names().contains(column.name()))
            .toList();
    return new KeyOrder(
        rows.get(0).isDefaultIndex()
            ? DEFAULT_ID
            : (byte) (2 + Math.floorMod(columns.toString().hashCode(), 254)),
        table.keys(),
        columns);
  }

  /** Returns the list of an ORDER BY clause on the table with alias {@code t}. */
  Sql listSortKeys() {
    return Sql.join(
        ", ",
        columns.stream()
            .map(
                column ->
                    Sql.of(
                        column.nullsFirst() ? "$1 USING $2 NULLS FIRST" : "$1 USING $2 NULLS LAST",
                        column.selectValue(),
                        Sql.ofVerbatim(column.precedes()))));
  }

  /**
   * Returns, in order, conditions that together select the keys after {@code key}. Each is one
   * range of the index. A row comparison needs the same operator for every column.
   */
  List<Sql> listRangesAfter(String key) {
    return IntStream.iterate(columns.size() - 1, index -> index >= 0, index -> index - 1)
        .mapToObj(
            index ->
                Sql.join(
                    " AND ",
                    Stream.concat(
                        columns.subList(0, index).stream()
                            .map(column -> compareKey(key, column, column.equality())),
                        Stream.of(
                            compareKey(key, columns.get(index), columns.get(index).precedes())))))
        .toList();
  }

  private Sql compareKey(String key, Column column, String operator) {
    String value = keys.parseKey(key).get(keys.names().indexOf(column.name()));
    return Sql.of(
        "$1 $2 $3",
        column.castValue(Sql.of("$1", value)),
        Sql.ofVerbatim(operator),
        column.selectValue());
  }
}
