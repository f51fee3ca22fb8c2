package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.internal.postgres.table.Publications;
import java.sql.SQLException;
import java.util.List;

/**
 * The columns that were dropped while a publication sent them. A subscriber can keep their values,
 * so the backfill of a new column of such a name must also send its NULLs.
 */
record RemovedPublishedColumns(Pipeline pipeline, TableName table) {
  /** Belongs in the transaction that drops the columns. */
  void addInsertion(List<String> sentColumns) {
    pipeline.addStatement(
        Sql.of(
            "INSERT INTO phasegate.removed_published_columns SELECT $1, unnest($2) ON CONFLICT DO NOTHING",
            table.toString(),
            Sql.bindTexts(sentColumns)));
  }

  /** Returns the added columns of {@code plan} that have such a name, and are sent again. */
  List<String> listReusedColumns(ColumnPlan plan) throws SQLException {
    List<String> columns =
        pipeline.commitTextQuery(
            Sql.of(
                "SELECT column_name FROM phasegate.removed_published_columns WHERE table_name = $1 AND column_name = ANY($2)",
                table.toString(),
                Sql.bindTexts(ColumnPlan.listNames(plan.added()))));
    return columns.isEmpty()
        ? columns
        : Publications.load(pipeline, table).listSentColumns(columns);
  }
}
