package io.phasegate.internal.postgres.table;

import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.InboxWatermarks;
import io.phasegate.core.store.TableRules;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.queue.RetainedMessages;
import io.phasegate.internal.postgres.store.InputRows;
import io.phasegate.internal.postgres.store.RecordTable;
import io.phasegate.internal.postgres.table.KeyColumns.KeyType;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.AdvanceWatermarksResponse;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.FenceDeliveriesResponse;
import io.phasegate.protocol.InboxMarker;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.SettledRange;
import io.phasegate.protocol.StoredMarker;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** The markers of handled messages, and the settled ranges that replace them. */
final class Inbox {
  /** Fails if the marker exists, its message is settled or its delivery is fenced. */
  static final String MARKER_CONDITION = "marker";

  /** The high 32 bits of lock IDs, which separate them from an application's advisory locks. */
  private static final long MESSAGE_LOCK_PREFIX = 0x5047_4D53L << Integer.SIZE;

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

  static void addMarker(Pipeline pipeline, CommitRequest request) {
    InboxMarker marker = request.getMarker();
    InboxMarkerId id = marker.getId();
    pipeline.addStatement(
        Sql.of(
            "SELECT pg_advisory_xact_lock_shared($1)",
            computeLockId(id.getSource(), id.getSequence())));
    StoredMarker stored =
        StoredMarker.newBuilder()
            .setMarker(marker.toBuilder().clearResult())
            .addAllInvalidations(request.getInvalidationsList())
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
    // snapshot contains the settled range that removed it.
    pipeline.addCondition(
        MARKER_CONDITION,
        Sql.of(
            "NOT $1",
            createSupersededCondition(
                id.getSource(), id.getSequence(), request.getDeliveryCount())));
  }

  /** Returns whether {@link #MARKER_CONDITION} would fail for {@code request} now. */
  static boolean isMarkerRefused(Pipeline pipeline, CommitRequest request) throws SQLException {
    InboxMarkerId id = request.getMarker().getId();
    Sql query =
        Sql.of(
            "SELECT EXISTS (SELECT FROM phasegate.markers WHERE (source, sequence, step) = ($1)) OR $2",
            bindId(id),
            createSupersededCondition(
                id.getSource(), id.getSequence(), request.getDeliveryCount()));
    return pipeline.commitQuery(query, row -> row.getBoolean(1)).get(0);
  }

  /** A delivery fence is the marker of the empty step name, so it is removed like any marker. */
  static FenceDeliveriesResponse fenceDeliveries(Pipeline pipeline, FenceDeliveriesRequest request)
      throws SQLException {
    TableRules.checkRequest(request);
    String source = request.getSource();
    long sequence = request.getSequence();
    if (Generations.isAboveLostDeliveries(request.getDeliveryCount())) {
      RetainedMessages.reopenMessage(pipeline, source, sequence, computeLockId(source, 0));
    }
    // The lock waits for the message's commits in progress, and later ones see the fence.
    pipeline.addStatement(
        Sql.of("SELECT pg_advisory_xact_lock($1)", computeLockId(source, sequence)));
    pipeline.addStatement(
        Sql.of(
            """
        INSERT INTO phasegate.markers AS t
          (source, sequence, step, marker, payload, phasegate_version, min_delivery_count)
        VALUES ($1, $2, '', '', '', 0, $3) ON CONFLICT (source, sequence, step)
        DO UPDATE SET min_delivery_count = greatest(t.min_delivery_count, $3)
        """,
            source,
            sequence,
            request.getDeliveryCount()));
    List<String> steps =
        pipeline.addQuery(
            Sql.of(
                "SELECT step FROM phasegate.markers WHERE source = $1 AND sequence = $2 AND step <> ''",
                source,
                sequence),
            row -> row.getString(1));
    pipeline.addCondition(
        MARKER_CONDITION,
        Sql.of("NOT $1", createSupersededCondition(source, sequence, request.getDeliveryCount())));
    try {
      pipeline.commit();
    } catch (SQLException e) {
      if (SqlErrors.findFailedCondition(e).filter(MARKER_CONDITION::equals).isEmpty()) {
        throw e;
      }
      return FenceDeliveriesResponse.newBuilder().setSuperseded(true).build();
    }
    return FenceDeliveriesResponse.newBuilder().addAllCommittedSteps(steps).build();
  }

  /** Returns DUPLICATE or SETTLED, for a {@code request} whose {@link #MARKER_CONDITION} failed. */
  static CommitResponse describeRefusedMarker(Pipeline pipeline, CommitRequest request)
      throws SQLException {
    InboxMarkerId id = request.getMarker().getId();
    List<StoredMarker> markers =
        pipeline.commitQuery(
            Sql.of(
                """
        SELECT marker, format IS NOT DISTINCT FROM $3, phasegate_version, payload, phasegate_residuals
        FROM phasegate.markers WHERE (source, sequence, step) = ($1) AND NOT $2
        """,
                bindId(id),
                createSupersededCondition(
                    id.getSource(), id.getSequence(), request.getDeliveryCount()),
                request.getMarker().getResultFormat()),
            Inbox::readMarker);
    if (markers.isEmpty()) {
      return CommitResponse.newBuilder().setOutcome(CommitResponse.Outcome.SETTLED).build();
    }
    InboxMarker marker = markers.get(0).getMarker();
    if (marker.hasResult()) {
      FenceRules.checkReadable(
          marker.getResultFormat(),
          marker.getResult().getVersion(),
          request.getReadableResultVersionsList());
    }
    return CommitResponse.newBuilder()
        .setOutcome(CommitResponse.Outcome.DUPLICATE)
        .setStoredMarker(markers.get(0))
        .build();
  }

  private static Sql createSupersededCondition(String source, long sequence, int deliveryCount) {
    return Sql.of(
        """
        (coalesce((SELECT start_sequence <= $2 FROM phasegate.settled_ranges
          WHERE source = $1 AND end_sequence > $2 ORDER BY end_sequence LIMIT 1), false)
        OR EXISTS (SELECT FROM phasegate.markers
          WHERE source = $1 AND sequence = $2 AND step = '' AND min_delivery_count > $3))
        """,
        source,
        sequence,
        deliveryCount);
  }

  private static long computeLockId(String source, long sequence) {
    return MESSAGE_LOCK_PREFIX | Integer.toUnsignedLong((source + "/" + sequence).hashCode());
  }

  static AdvanceWatermarksResponse advanceWatermarks(
      Pipeline pipeline, AdvanceWatermarksRequest request) throws SQLException {
    int removedCount = 0;
    for (InboxWatermark reported : request.getWatermarksList()) {
      String source = reported.getSource();
      List<SettledRange> ranges = InboxWatermarks.listRanges(reported);
      // No message has sequence 0, so its lock orders the changes of the source's ranges.
      pipeline.addStatement(Sql.of("SELECT pg_advisory_xact_lock($1)", computeLockId(source, 0)));
      RetainedMessages.addRanges(pipeline, source, ranges, reported.getReadingEnd());
      ranges.forEach(range -> pipeline.addStatement(createRangeUnion(source, range)));
      Sql removal =
          Sql.of(
              """
          WITH removed AS (
            DELETE FROM phasegate.markers WHERE ctid = ANY(ARRAY(
              SELECT found.ctid FROM unnest($2, $3) settled(start_sequence, end_sequence), LATERAL (
                SELECT ctid FROM phasegate.markers WHERE source = $1
                  AND sequence >= start_sequence AND sequence < end_sequence AND NOT $5 LIMIT $4) found
              LIMIT $4))
            RETURNING 1)
          SELECT count(*) FROM removed
          """,
              source,
              Sql.bindLongs(ranges.stream().map(SettledRange::getStart).toList()),
              Sql.bindLongs(ranges.stream().map(SettledRange::getEnd).toList()),
              MAX_REMOVED_MARKER_COUNT - removedCount,
              RetainedMessages.createRetainedCondition(source, Sql.of("markers.sequence")));
      removedCount += pipeline.commitQuery(removal, row -> row.getInt(1)).get(0);
    }
    // The removal skips a marker that a concurrent conversion moves, so any removal asks for
    // another.
    return AdvanceWatermarksResponse.newBuilder()
        .setRemovedMarkerCount(removedCount)
        .setTruncated(removedCount > 0)
        .build();
  }

  /** Returns a statement that replaces the ranges which touch {@code range} with their union. */
  private static Sql createRangeUnion(String source, SettledRange range) {
    return Sql.of(
        """
        WITH touching AS (
          DELETE FROM phasegate.settled_ranges WHERE source = $1 AND start_sequence <= $3
            AND end_sequence BETWEEN $2 AND coalesce((SELECT min(end_sequence)
              FROM phasegate.settled_ranges WHERE source = $1 AND end_sequence >= $3), $3)
          RETURNING start_sequence, end_sequence)
        INSERT INTO phasegate.settled_ranges
        SELECT $1, least(min(start_sequence), $2), greatest(max(end_sequence), $3) FROM touching
        """,
        source,
        range.getStart(),
        range.getEnd());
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
