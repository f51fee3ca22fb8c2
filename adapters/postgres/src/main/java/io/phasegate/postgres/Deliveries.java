package io.phasegate.postgres;

import io.phasegate.core.Limits;
import io.phasegate.core.store.QueueRules;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ReceiveRequest;
import io.phasegate.protocol.ReceiveResponse;
import io.phasegate.protocol.ReceivedMessage;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.Settlement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Leases and settles messages. */
final class Deliveries {
  /**
   * A message gets its sequence in its first delivery. A sequence taken at the enqueue could commit
   * after a higher one, and the watermark would declare it settled before it became visible. The
   * update of a delivered message is {@link QueueRules#recordDelivery} in SQL.
   */
  private static final String RECEIVE_TEMPLATE =
      """
      WITH ready AS (
        SELECT producer_id, producer_sequence, sequence, ready_at, insertion_index,
          attempt_count >= $4 AS exhausted, $8 AS byte_count
        FROM phasegate.messages WHERE $1 AND ready_at <= now() AND phasegate_version = ANY($2)
        ORDER BY ready_at, insertion_index LIMIT $3 FOR UPDATE SKIP LOCKED),
      dead_letters AS (
        UPDATE phasegate.messages t SET ready_at = NULL, lease = NULL, reason = $5 FROM ready r
        WHERE r.exhausted
          AND (t.producer_id, t.producer_sequence) = (r.producer_id, r.producer_sequence)),
      selected AS (
        SELECT * FROM (
          SELECT producer_id, producer_sequence, row_number() OVER delivery_order AS delivery_index,
            count(*) FILTER (WHERE sequence IS NULL) OVER delivery_order AS sequence_offset,
            sum(byte_count) OVER delivery_order AS cumulative_bytes
          FROM ready WHERE NOT exhausted
          WINDOW delivery_order AS (ORDER BY ready_at, insertion_index)) numbered
        WHERE cumulative_bytes <= $9),
      counter AS (
        UPDATE phasegate.partitions SET last_sequence = last_sequence + assigned_count
        FROM (SELECT max(sequence_offset) AS assigned_count FROM selected) assigned
        WHERE $1 AND assigned_count > 0
        RETURNING last_sequence - assigned_count AS previous_sequence),
      delivered AS (
        UPDATE phasegate.messages t SET
          sequence = coalesce(sequence, (SELECT previous_sequence FROM counter) + sequence_offset),
          ready_at = now() + $6 * interval '1 millisecond',
          attempt_count = attempt_count + 1,
          delivery_count = delivery_count + 1,
          lease = delivery_count + 1,
          step_fingerprints = CASE WHEN $7 @> step_fingerprints THEN $7 ELSE step_fingerprints END
        FROM selected s
        WHERE (t.producer_id, t.producer_sequence) = (s.producer_id, s.producer_sequence)
        RETURNING t.*, delivery_index)
      """;

  private Deliveries() {}

  static boolean hasReadyMessage(Pipeline pipeline, AwaitMessagesRequest request)
      throws SQLException {
    QueueRules.checkRequest(request);
    Sql query =
        Sql.of(
            "SELECT EXISTS (SELECT FROM phasegate.messages WHERE $1 AND ready_at <= now())",
            Partitions.matchPartition(request.getPartition()));
    return pipeline.commitQuery(query, row -> row.getBoolean(1)).get(0);
  }

  static ReceiveResponse receiveMessages(Pipeline pipeline, ReceiveRequest request)
      throws SQLException {
    QueueRules.checkRequest(request);
    Sql delivery =
        Sql.of(
            RECEIVE_TEMPLATE,
            Partitions.matchPartition(request.getPartition()),
            Sql.bindIntegers(request.getReadableVersionsList()),
            request.getMaxCount(),
            request.getMaxAttempts(),
            QueueRules.ATTEMPTS_EXHAUSTED_REASON,
            request.getVisibilityTimeoutMillis(),
            Sql.bindIntegers(request.getStepFingerprintsList()),
            RecordTable.ENVELOPE_BYTES,
            Limits.MAX_BATCH_BYTES);
    List<ReceivedMessage> messages =
        pipeline.commitQuery(
            Sql.of(
                "$1 SELECT phasegate_version, payload, phasegate_residuals, lease, $2 FROM delivered ORDER BY delivery_index",
                delivery,
                Partitions.MESSAGE_COLUMNS),
            row ->
                ReceivedMessage.newBuilder()
                    .setEnvelope(ResultColumns.readEnvelope(row, 1))
                    .setLease(row.getLong("lease"))
                    .setMessage(Partitions.readMessage(row))
                    .build());
    ReceiveResponse response = ReceiveResponse.newBuilder().addAllMessages(messages).build();
    boolean limitReached =
        messages.size() == request.getMaxCount()
            || response.getSerializedSize() > Limits.MAX_BATCH_BYTES - Limits.MAX_ENVELOPE_BYTES;
    return response.toBuilder().setHasMore(limitReached).build();
  }

  static Empty settleMessages(Pipeline pipeline, SettleRequest request) throws SQLException {
    QueueRules.checkRequest(request);
    Sql partition = Partitions.matchPartition(request.getPartition());
    List<Long> acknowledged = new ArrayList<>();
    for (Settlement settlement : request.getSettlementsList()) {
      if (settlement.getAction() == Settlement.Action.ACKNOWLEDGE) {
        acknowledged.add(settlement.getSequence());
      } else {
        pipeline.addStatement(
            Sql.of(
                "UPDATE phasegate.messages SET lease = NULL, $1 WHERE $2 AND sequence = $3 AND lease = $4",
                createAssignments(settlement),
                partition,
                settlement.getSequence(),
                settlement.getLease()));
      }
    }
    pipeline.addStatement(
        Sql.of(
            "DELETE FROM phasegate.messages WHERE $1 AND sequence = ANY($2) AND sequence IS NOT NULL",
            partition,
            Sql.bindLongs(acknowledged)));
    pipeline.commit();
    return Empty.getDefaultInstance();
  }

  private static Sql createAssignments(Settlement settlement) {
    if (settlement.getAction() == Settlement.Action.DEAD_LETTER) {
      // A text value cannot contain NUL.
      return Sql.of("ready_at = NULL, reason = $1", settlement.getReason().replace('\0', ' '));
    }
    return Sql.of(
        "ready_at = now() + $1 * interval '1 millisecond', attempt_count = attempt_count - $2",
        settlement.getDelayMillis(),
        settlement.getAction() == Settlement.Action.RELEASE ? 1 : 0);
  }
}
