package io.phasegate.internal.postgres.column;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Converts rows without storing the result. It precedes the triggers, because they would make every
 * write of a row that does not convert fail.
 */
final class RowCheck {
  static final String CONTRACT_REFUSAL_PREFIX = "the old columns cannot be dropped: ";

  private RowCheck() {}

  /**
   * Returns, for each dropped column, how many of {@code rows} have a value that up and down do not
   * restore.
   */
  static Map<String, Long> countLossyRows(Pipeline pipeline, ColumnPlan plan, Sql rows)
      throws SQLException {
    Sql counts =
        Sql.join(
            ", ",
            plan.dropped().stream()
                .map(
                    column ->
                        Sql.ofVerbatim(
                            "count(*) FILTER (WHERE " + formatIsLossy(plan, column) + ")")));
    List<Long> rowCounts =
        pipeline
            .commitQuery(
                Sql.of("SELECT ARRAY[$1]::bigint[], count(*) FROM $2", counts, rows),
                row -> ResultColumns.readList(row, 1, Long[].class))
            .get(0);
    Map<String, Long> lossyRowCounts = new TreeMap<>();
    for (int index = 0; index < rowCounts.size(); index++) {
      if (rowCounts.get(index) > 0) {
        lossyRowCounts.put(plan.dropped().get(index).name(), rowCounts.get(index));
      }
    }
    return lossyRowCounts;
  }

  private static String formatIsLossy(ColumnPlan plan, ColumnPlan.Column dropped) {
    return dropped.formatDiffersFrom(
        ColumnPlan.substituteValues(dropped.castValue(), plan.added()));
  }

  /**
   * Fails the transaction if a dropped column has a value that the remaining columns lack. The lock
   * blocks no reader or writer, but prevents ATTACH PARTITION until the transaction ends.
   */
  static void addContractCondition(Pipeline pipeline, ColumnPlan plan, TableName table) {
    if (plan.dropped().isEmpty()) {
      return;
    }
    StringBuilder cases = new StringBuilder("CASE");
    for (ColumnPlan.Column column : plan.dropped()) {
      cases.append(" WHEN ").append(column.formatDiffersFrom(column.castValue()));
      if (column.acceptsLoss()) {
        // The declaration accepts the loss in up, but not a row that was never converted.
        cases.append(
            plan.added().stream()
                .filter(added -> added.value().usesAny(List.of(column.name())))
                .map(added -> " OR " + added.formatDiffersFrom(added.castValue()))
                .collect(Collectors.joining("", " AND (false", ")")));
      }
      cases.append(" THEN ").append(SqlNames.quoteLiteral(column.name()));
    }
    pipeline.addStatement(Sql.of("LOCK $1 IN SHARE UPDATE EXCLUSIVE MODE", table.quoteTableName()));
    pipeline.addSetting("enable_seqscan", "on");
    pipeline.addStatement(
        Sql.of(
            """
            SELECT phasegate.require_condition(false, format(
              '%scolumn=%s of table=%s has a value at ctid=%s that down does not restore; update such rows',
              $1::text, column_name, leaf, row_id))
            FROM (SELECT $2, tableoid::regclass, ctid FROM $3 WHERE $2 IS NOT NULL LIMIT 1)
              lossy_rows(column_name, leaf, row_id)
            """,
            CONTRACT_REFUSAL_PREFIX, Sql.ofVerbatim(cases + " END"), table.quoteTableName()));
  }

  static Sql createKeyQuery(TableName table) {
    return Sql.of(
        """
        SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey)
        WHERE indrelid = $1 AND indisprimary ORDER BY array_position(indkey, attnum)
        """,
        table.getTableId());
  }

  /**
   * Returns false if {@code plan} only copies columns, whose rows satisfy the copied constraints.
   */
  static boolean isNeeded(ColumnPlan plan) {
    return !plan.added().stream()
            .allMatch(
                column ->
                    plan.dropped().stream()
                        .anyMatch(
                            old ->
                                column.value().equals(RowExpression.ofColumn(old.name()))
                                    && column.definition().equals(old.definition())))
        || plan.dropped().stream().anyMatch(old -> !old.acceptsLoss() && !plan.isRenamed(old))
        || plan.objects().stream().anyMatch(object -> object.kind() == TableObject.Kind.CHECK);
  }

  /**
   * Returns the number of {@code rows}. Throws FAILED_PRECONDITION, or the server's error, if one
   * of them fails to convert, would violate a check, or would lose a value without acceptsLoss.
   */
  static long checkRows(
      Pipeline pipeline, ColumnPlan plan, TableName table, List<String> keyColumns, Sql rows)
      throws SQLException {
    StringBuilder cases = new StringBuilder("CASE WHEN false THEN ''");
    for (ColumnPlan.Column column : plan.added()) {
      // A cast truncates the text that an assignment refuses. Any other value is only evaluated,
      // which raises its error.
      String failure =
          column.definition().type().startsWith("character")
              ? "rtrim(%s::text) <> rtrim((%s)::text)"
                  .formatted(column.castValue().toSql(), column.value().toSql())
              : "num_nulls(%s) > 1".formatted(column.castValue().toSql());
      cases.append(
          " WHEN %s THEN %s"
              .formatted(failure, SqlNames.quoteLiteral("the type of column=" + column.name())));
    }
    for (TableObject object : plan.objects()) {
      if (object.table().equals(table)
          && (object.kind() == TableObject.Kind.CHECK
              || object.kind() == TableObject.Kind.NOT_NULL)) {
        cases.append(
            " WHEN NOT (%s) THEN %s"
                .formatted(
                    ColumnPlan.substituteValues(object.createCondition(), plan.added()).toSql(),
                    SqlNames.quoteLiteral(object.describeObject())));
      }
    }
    for (ColumnPlan.Column column : plan.dropped()) {
      if (!column.acceptsLoss()) {
        cases.append(
            " WHEN %s THEN %s"
                .formatted(
                    formatIsLossy(plan, column),
                    SqlNames.quoteLiteral(
                        "column=%s is not declared with dropColumnAcceptingLoss, and restoring its value"
                            .formatted(column.name()))));
      }
    }
    String key =
        keyColumns.isEmpty()
            ? "ctid"
            : keyColumns.stream().map(SqlNames::quoteName).collect(Collectors.joining(", "));
    Map.Entry<Long, String> result =
        pipeline
            .commitQuery(
                Sql.of(
                    "SELECT count(*), coalesce(min($1 END || ' fails for the converted row with key=' || CASE WHEN $1 END IS NOT NULL THEN ROW($2)::text END), '') FROM $3",
                    Sql.ofVerbatim(cases.toString()),
                    Sql.ofVerbatim(key),
                    rows),
                row -> Map.entry(row.getLong(1), row.getString(2)))
            .get(0);
    if (!result.getValue().isEmpty()) {
      throw new PhasegateException(ErrorCode.FAILED_PRECONDITION, result.getValue());
    }
    return result.getKey();
  }
}
