package io.phasegate.internal.postgres.table;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Finds the cached tables whose rows may have changed without an invalidation. A table's stamp
 * changes when it is replaced or rewritten, with its primary key, its triggers and its
 * subscriptions, and when a name passes to another column.
 */
public final class TableStamps {
  private static final String UPSERT_TEMPLATE =
      "INSERT INTO phasegate.table_stamps $1 ON CONFLICT (format) DO UPDATE SET stamp = excluded.stamp";

  private TableStamps() {}

  /**
   * Returns a query of {@code name} and {@code current_stamp} for each of {@code formats}. The
   * value under the empty name begins with the table's ID.
   */
  private static Sql selectStamps(List<String> formats) {
    return Sql.of(
        """
        SELECT name, computed || jsonb_build_object('', array_to_string((computed ->> '') || ARRAY$2::text[], ' ')) AS current_stamp
        FROM unnest($1) name, phasegate.compute_table_stamp(name) computed
        """,
        Sql.bindTexts(formats),
        Subscriptions.selectIds(Sql.of("nullif(split_part(computed ->> '', ' ', 1), '')")));
  }

  /** Returns the current stamp of each of {@code formats} whose stored one differs or is absent. */
  static Map<String, String> findAlteredTables(Pipeline pipeline, List<String> formats)
      throws SQLException {
    Map<String, String> stamps = new TreeMap<>();
    // The stored stamp learns of new columns, and keeps the dropped ones, whose names can return.
    pipeline.addStatement(
        Sql.of(
            """
            UPDATE phasegate.table_stamps SET stamp = current_stamp || stamp
            FROM ($1) stamps
            WHERE format = name AND stamp <> current_stamp || stamp
            """,
            selectStamps(formats)));
    pipeline
        .commitQuery(
            Sql.of(
                """
                SELECT name, current_stamp FROM ($1) stamps
                WHERE NOT EXISTS (SELECT FROM phasegate.table_stamps
                  WHERE format = name AND phasegate.are_stamps_compatible(stamp, current_stamp))
                """,
                selectStamps(formats)),
            row -> Map.entry(row.getString(1), row.getString(2)))
        .forEach(row -> stamps.put(row.getKey(), row.getValue()));
    return stamps;
  }

  /** Returns the current stamp of each cached table. */
  static Map<String, String> computeStamps(Pipeline pipeline) throws SQLException {
    Sql query = selectStamps(listBoundFormats(Catalog.load(pipeline, StoreKind.TABLE).getFence()));
    return pipeline
        .commitQuery(query, row -> Map.entry(row.getString(1), row.getString(2)))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  static Empty recordStamp(Pipeline pipeline, String format, String stamp) throws SQLException {
    pipeline.addStatement(Sql.of(UPSERT_TEMPLATE, Sql.of("VALUES ($1, $2::jsonb)", format, stamp)));
    pipeline.commit();
    return Empty.getDefaultInstance();
  }

  /** Makes the coordinator drop the entries of {@code format}. */
  static void deleteStamp(Pipeline pipeline, String format) throws SQLException {
    pipeline.addStatement(Sql.of("DELETE FROM phasegate.table_stamps WHERE format = $1", format));
    pipeline.commit();
  }

  /** Stores the stamps of the tables that get their first binding, and so have no entry yet. */
  public static void addInitialStamps(
      Pipeline pipeline, FleetState previousFence, FleetState nextFence) {
    List<String> boundFormats = listBoundFormats(previousFence);
    pipeline.addStatement(
        Sql.of(
            UPSERT_TEMPLATE,
            selectStamps(
                listBoundFormats(nextFence).stream()
                    .filter(format -> !boundFormats.contains(format))
                    .toList())));
  }

  /**
   * Adds the statements of {@code alteration}, which must keep the table's valid entries valid. If
   * the stamp was current before them, it is afterwards.
   */
  public static void addHarmlessAlteration(Pipeline pipeline, String format, Runnable alteration) {
    pipeline.addStatement(
        Sql.of(
            "DELETE FROM phasegate.table_stamps USING ($1) stamps WHERE format = name AND NOT phasegate.are_stamps_compatible(stamp, current_stamp)",
            selectStamps(List.of(format))));
    alteration.run();
    pipeline.addStatement(
        Sql.of(
            "UPDATE phasegate.table_stamps SET stamp = stamp || current_stamp FROM ($1) stamps WHERE format = name",
            selectStamps(List.of(format))));
  }

  private static List<String> listBoundFormats(FleetState fence) {
    return fence.getCacheBindingsList().stream()
        .map(CacheBinding::getTableFormat)
        .distinct()
        .toList();
  }
}
