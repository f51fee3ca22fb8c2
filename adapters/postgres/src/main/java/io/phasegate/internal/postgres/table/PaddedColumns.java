package io.phasegate.internal.postgres.table;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.ShardControlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the unfinished changes of releases up to 0.2.0 whose added columns have padded a number.
 * Those releases recorded no written notation, so a rollback would take a derived 5 that is stored
 * as 5.00 for a written value. Uses only what the schema of each of those releases has.
 */
public final class PaddedColumns {
  private PaddedColumns() {}

  /** Returns one description for each such change. */
  public static List<String> describeChanges(Pipeline pipeline) throws SQLException {
    FleetState fence =
        pipeline
            .commitQuery(
                Sql.of("SELECT state FROM phasegate.control WHERE store = 'TABLE'"),
                row -> ResultColumns.readMessage(row, 1, ShardControlState.parser()).getFence())
            .get(0);
    List<String> descriptions = new ArrayList<>();
    for (String json :
        pipeline.commitTextQuery(Sql.of("SELECT definition FROM phasegate.formats"))) {
      TableMapping mapping = TableDefinition.parseJson(json).mapping();
      List<Integer> liveVersions = Catalog.getLiveVersions(fence, mapping.format());
      if (liveVersions.size() > 1) {
        List<String> columns = listAddedPaddingColumns(pipeline, mapping, liveVersions);
        if (!columns.isEmpty() && hasRowAbove(pipeline, mapping, liveVersions.get(0))) {
          descriptions.add(
              "format=%s adds columns=%s, which pad numbers".formatted(mapping.format(), columns));
        }
      }
    }
    return descriptions;
  }

  /** A modifier of {@code numeric} is 4 plus the precision and, in the low 11 bits, the scale. */
  private static List<String> listAddedPaddingColumns(
      Pipeline pipeline, TableMapping mapping, List<Integer> liveVersions) throws SQLException {
    return pipeline.commitTextQuery(
        Sql.of(
            """
            WITH RECURSIVE types(name, id, modifier) AS (
              SELECT attname, atttypid, atttypmod FROM pg_attribute WHERE attrelid = $1 AND attname = ANY($2)
              UNION SELECT name, parts.* FROM types JOIN pg_type t ON t.oid = id, LATERAL (
                SELECT typbasetype, typtypmod WHERE typtype = 'd'
                UNION ALL SELECT typelem, modifier WHERE typelem <> 0
                UNION ALL SELECT atttypid, atttypmod FROM pg_attribute WHERE attrelid = typrelid) parts)
            SELECT DISTINCT name FROM types
            WHERE id = 'numeric'::regtype AND modifier >= 0 AND (modifier - 4) & 2047 <> 0 ORDER BY 1
            """,
            mapping.getTableId(),
            Sql.bindTexts(
                List.copyOf(
                    mapping.subtractColumns(liveVersions, liveVersions.subList(0, 1)).keySet()))));
  }

  private static boolean hasRowAbove(Pipeline pipeline, TableMapping mapping, int version)
      throws SQLException {
    Sql query =
        Sql.of(
            "SELECT EXISTS (SELECT FROM $1 WHERE phasegate_version > $2)",
            mapping.quoteTableName(),
            version);
    return pipeline.commitQuery(query, row -> row.getBoolean(1)).get(0);
  }
}
