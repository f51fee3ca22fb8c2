package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.internal.postgres.table.Publications;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;

/**
 * The columns that were dropped while a publication sent them. A subscriber can keep their values,
 * so the backfill of a new column of such a name must also send its NULLs. A mapped column is in
 * use before its backfill, and is refused instead.
 */
public record RemovedPublishedColumns(Pipeline pipeline, TableName table) {
  /** Belongs in the transaction that drops the columns. */
  void addInsertion(List<String> sentColumns) {
    pipeline.addStatement(
        Sql.of(
            "INSERT INTO phasegate.removed_published_columns SELECT $1, unnest($2) ON CONFLICT DO NOTHING",
            table.toString(),
            Sql.bindTexts(sentColumns)));
  }

  /**
   * Like {@link #addInsertion}, unless {@code sentColumn} is NULL in every row. Reads the table.
   */
  public void addInsertionIfFilled(String sentColumn) {
    pipeline.addStatement(
        Sql.of(
            "INSERT INTO phasegate.removed_published_columns SELECT $1, $2 WHERE EXISTS (SELECT FROM $3 WHERE $4 IS DISTINCT FROM NULL) ON CONFLICT DO NOTHING",
            table.toString(),
            sentColumn,
            table.quoteTableName(),
            Sql.quoteIdentifier(sentColumn)));
  }

  /** Returns why the mapped columns {@code added} would show former values on a subscriber. */
  public List<String> listRefusals(Collection<String> added) throws SQLException {
    return listReusedColumns(added).stream()
        .map(
            column ->
                "a subscriber can still have the values of the dropped column=%s; on each, wait until it has caught up and set that column to NULL, and then run on the publisher: DELETE FROM phasegate.removed_published_columns WHERE table_name = %s AND column_name = %s"
                    .formatted(
                        column,
                        SqlNames.quoteLiteral(table.toString()),
                        SqlNames.quoteLiteral(column)))
        .toList();
  }

  /** Returns the columns of {@code added} that have such a name, and are sent again. */
  List<String> listReusedColumns(Collection<String> added) throws SQLException {
    List<String> columns =
        pipeline.commitTextQuery(
            Sql.of(
                "SELECT column_name FROM phasegate.removed_published_columns WHERE table_name = $1 AND column_name = ANY($2)",
                table.toString(),
                Sql.bindTexts(added)));
    return columns.isEmpty()
        ? columns
        : Publications.load(pipeline, table).listSentColumns(columns);
  }
}
