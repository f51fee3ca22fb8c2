package io.phasegate.postgres;

import io.phasegate.protocol.VersionCounts;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
            scanTables(Sql.of("TABLESAMPLE SYSTEM (100.0 / $1)", scale), scale);
        if (estimate.getRecordCountsMap().keySet().containsAll(liveVersions)) {
          return estimate;
        }
      }
    }
    return scanTables(Sql.of(""), 1);
  }

  private VersionCounts scanTables(Sql sampleClause, long scale) throws SQLException {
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
    Map<Integer, Long> recordCounts = new TreeMap<>();
    Map<Integer, Long> residualCounts = new TreeMap<>();
    for (Group group : groups) {
      recordCounts.merge(group.version(), group.recordCount(), Long::sum);
      group
          .residualVersions()
          .forEach(version -> residualCounts.merge(version, group.recordCount(), Long::sum));
    }
    return VersionCounts.newBuilder()
        .setFenceEpoch(catalog.drainedFence().getEpoch())
        .putAllRecordCounts(recordCounts)
        .putAllResidualCounts(residualCounts)
        .build();
  }
}
