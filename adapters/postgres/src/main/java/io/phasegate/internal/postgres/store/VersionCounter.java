package io.phasegate.internal.postgres.store;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.VersionCounts;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Counts a format's records by a scan that starts after {@code catalog} was read. */
record VersionCounter(Pipeline pipeline, Catalog catalog, List<RecordTable> tables) {
  private static final int SAMPLE_PAGE_COUNT = 1_000;

  private record Group(int version, List<Integer> residualVersions, long recordCount) {}

  /** Returns an estimate while a sample contains every live version, and exact counts otherwise. */
  VersionCounts countVersions(String format) throws SQLException {
    List<Integer> liveVersions = Catalog.getLiveVersions(catalog.drainedFence(), format);
    if (liveVersions.size() > 1) {
      List<Long> pageCounts = RecordTable.addPageCountQuery(pipeline, tables);
      pipeline.commit();
      long scale = Collections.max(pageCounts) / SAMPLE_PAGE_COUNT;
      if (scale > 1) {
        VersionCounts estimate =
            scanTables(format, Sql.of("TABLESAMPLE SYSTEM (100.0 / $1)", scale), scale);
        if (estimate.getRecordCountsMap().keySet().containsAll(liveVersions)) {
          return estimate;
        }
      }
    }
    return scanTables(format, Sql.of(""), 1);
  }

  private VersionCounts scanTables(String format, Sql sampleClause, long scale)
      throws SQLException {
    Stream<Sql> queries =
        tables.stream()
            .map(
                table ->
                    Sql.of(
                        """
        SELECT phasegate_version, coalesce(phasegate_residual_versions, '{}'), count(*)
        FROM $1 t $2 WHERE $3 GROUP BY phasegate_version, phasegate_residual_versions
        """,
                        table.name(),
                        sampleClause,
                        table.filter()));
    pipeline.addSetting("enable_seqscan", "on");
    // A row security policy then causes an error instead of a count that omits rows.
    pipeline.addSetting("row_security", "off");
    List<Group> groups =
        pipeline.addQuery(
            Sql.join(" UNION ALL ", queries),
            row ->
                new Group(
                    row.getInt(1),
                    ResultColumns.readList(row, 2, Integer[].class),
                    row.getLong(3) * scale));
    // The scan sees conversions that are not yet durable. A crash must not undo one after a zero.
    new EpochFence(catalog.kind()).addLogFlush(pipeline);
    pipeline.commit();
    FleetState fence = catalog.drainedFence();
    int writeVersion =
        fence.getFormatsOrDefault(format, FormatState.getDefaultInstance()).getWriteVersion();
    VersionCounts.Builder counts = VersionCounts.newBuilder().setFenceEpoch(fence.getEpoch());
    for (Group group : groups) {
      ExemptMessages.addToCounts(
          counts, group.version(), group.residualVersions(), writeVersion, group.recordCount());
    }
    return counts.build();
  }
}
