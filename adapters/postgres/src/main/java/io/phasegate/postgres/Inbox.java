package io.phasegate.postgres;

import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.InboxWatermarks;
import io.phasegate.postgres.KeyColumns.KeyType;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.AdvanceWatermarksResponse;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.GetMarkerResponse;
import io.phasegate.protocol.InboxMarker;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.StoredMarker;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** The markers of handled messages, and the watermarks behind which they are removed. */
final class Inbox {
  /** Fails if the marker exists or its message is settled. */
  static final String MARKER_CONDITION = "marker";

  private static final int MAX_REMOVED_MARKER_COUNT = 10_000;
  private static final KeyColumns KEYS =
      new KeyColumns(
          List.of("source", "sequence", "step"),
          List.of(KeyType.TEXT, KeyType.BIGINT, KeyType.TEXT));

  private Inbox() {}

  /**
   * Returns the stored results. Discarding one keeps its marker, so the step does not run again.
   */
  static RecordTable getRecordTable(String format) {
    return RecordTable.createShared(Sql.of("phasegate.markers"), KEYS, format)
        .withDiscardStatement(
            Sql.of(
                "UPDATE phasegate.markers t SET format = NULL, payload = '', phasegate_residuals = NULL"));
  }

  static void addMarker(Pipeline pipeline, InboxMarker marker, List<CacheKey> invalidations) {
    InboxMarkerId id = marker.getId();
    StoredMarker stored =
        StoredMarker.newBuilder()
            .setMarker(marker.toBuilder().clearResult())
            .addAllInvalidations(invalidations)
            .build();
    pipeline.addStatement(
        Sql.of(
            """
        WITH inserted AS (
          INSERT INTO phasegate.markers (source, sequence, step, marker, format, payload, $1)
          SELECT $2, $3, CASE WHEN $4 THEN $5 END, u.payload, $6 FROM $7
          ON CONFLICT DO NOTHING RETURNING 1)
        SELECT phasegate.require_condition(count(*) = 1, $8) FROM inserted
        """,
            InputRows.METADATA_NAMES,
            bindId(id),
            stored.toByteArray(),
            marker.hasResult(),
            marker.getResultFormat(),
            InputRows.METADATA_VALUES,
            new InputRows<>(List.of(marker), InboxMarker::getResult).toRelation(),
            MARKER_CONDITION));
    // After the insertion: if that succeeded because the marker was removed, this statement's
    // snapshot contains the watermark that removed it.
    pipeline.addCondition(
        MARKER_CONDITION,
        Sql.of(
            """
        NOT EXISTS (SELECT FROM phasegate.watermarks
          WHERE source = $1 AND $2 < settled_below AND $2 <> ALL(unsettled_sequences))
        """,
            id.getSource(),
            id.getSequence()));
  }

  static GetMarkerResponse getMarker(
      Pipeline pipeline, InboxMarkerId id, List<Integer> readableVersions) throws SQLException {
    // The marker is read first, for the same reason as in addMarker.
    List<StoredMarker> markers =
        pipeline.addQuery(
            Sql.of(
                """
        SELECT marker, format IS NOT NULL, phasegate_version, payload, phasegate_residuals
        FROM phasegate.markers WHERE (source, sequence, step) = ($1)
        """,
                bindId(id)),
            Inbox::readMarker);
    if (InboxWatermarks.isSettled(loadWatermark(pipeline, id.getSource()), id.getSequence())) {
      return GetMarkerResponse.newBuilder().setSettled(true).build();
    }
    if (markers.isEmpty()) {
      return GetMarkerResponse.getDefaultInstance();
    }
    InboxMarker marker = markers.get(0).getMarker();
    if (marker.hasResult()) {
      FenceRules.checkReadable(
          marker.getResultFormat(), marker.getResult().getVersion(), readableVersions);
    }
    return GetMarkerResponse.newBuilder().setStoredMarker(markers.get(0)).build();
  }

  static AdvanceWatermarksResponse advanceWatermarks(
      Pipeline pipeline, AdvanceWatermarksRequest request) throws SQLException {
    int removedCount = 0;
    for (InboxWatermark reported : request.getWatermarksList()) {
      InboxWatermark stored = loadWatermark(pipeline, reported.getSource());
      InboxWatermark merged = InboxWatermarks.merge(stored, reported);
      Sql unsettled = Sql.bindLongs(merged.getUnsettledSequencesList());
      pipeline.addStatement(
          Sql.of(
              """
          INSERT INTO phasegate.watermarks AS t VALUES ($1, $2, $3) ON CONFLICT (source) DO UPDATE
          SET settled_below = excluded.settled_below, unsettled_sequences = excluded.unsettled_sequences
          WHERE phasegate.require_condition(
            t.settled_below = $4 AND t.unsettled_sequences = $5, 'the watermark changed')
          """,
              merged.getSource(),
              merged.getSettledBelow(),
              unsettled,
              stored.getSettledBelow(),
              Sql.bindLongs(stored.getUnsettledSequencesList())));
      Sql removal =
          Sql.of(
              """
          WITH removed AS (
            DELETE FROM phasegate.markers WHERE ctid = ANY(ARRAY(
              SELECT ctid FROM phasegate.markers
              WHERE source = $1 AND sequence < $2 AND sequence <> ALL($3) LIMIT $4))
            RETURNING 1)
          SELECT count(*) FROM removed
          """,
              merged.getSource(),
              merged.getSettledBelow(),
              unsettled,
              MAX_REMOVED_MARKER_COUNT - removedCount);
      removedCount += pipeline.commitQuery(removal, row -> row.getInt(1)).get(0);
    }
    // The removal skips a marker that a concurrent conversion moves, so any removal asks for
    // another.
    return AdvanceWatermarksResponse.newBuilder()
        .setRemovedMarkerCount(removedCount)
        .setTruncated(removedCount > 0)
        .build();
  }

  /** Commits {@code pipeline} with the read of a watermark. */
  private static InboxWatermark loadWatermark(Pipeline pipeline, String source)
      throws SQLException {
    List<InboxWatermark> rows =
        pipeline.commitQuery(
            Sql.of(
                "SELECT settled_below, unsettled_sequences FROM phasegate.watermarks WHERE source = $1",
                source),
            row ->
                InboxWatermark.newBuilder()
                    .setSettledBelow(row.getLong(1))
                    .addAllUnsettledSequences(ResultColumns.readList(row, 2, Long[].class))
                    .build());
    return rows.isEmpty() ? InboxWatermark.getDefaultInstance() : rows.get(0);
  }

  private static StoredMarker readMarker(ResultSet row) throws SQLException {
    StoredMarker.Builder stored =
        ResultColumns.readMessage(row, 1, StoredMarker.parser()).toBuilder();
    if (row.getBoolean(2)) {
      stored.getMarkerBuilder().setResult(ResultColumns.readEnvelope(row, 3));
    }
    return stored.build();
  }

  private static Sql bindId(InboxMarkerId id) {
    return Sql.of("$1, $2, $3", id.getSource(), id.getSequence(), id.getStep());
  }
}
