package io.phasegate.internal.postgres.queue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.FencedSession;
import io.phasegate.internal.postgres.store.RecordTable;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.protocol.ConsumerProfile;
import io.phasegate.protocol.ConsumerRequirement;
import io.phasegate.protocol.ReceiveRequest;
import io.phasegate.protocol.ReceiveResponse;
import io.phasegate.protocol.ReceivedMessage;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.SettleResponse;
import io.phasegate.protocol.Settlement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.postgresql.PGConnection;

/** Leases and settles messages. */
final class Deliveries {
  /**
   * A message without a sequence gets it in its first delivery; see {@link Producers}. The update
   * of a delivered message is {@link QueueRules#recordDelivery} in SQL, and the column suspect is
   * {@link QueueRules#isSuspect}. earlier_delivery_count includes the deliveries that a restore may
   * have lost, so that the consumer fences them and learns their steps.
   */
  private static final String RECEIVE_TEMPLATE =
      """
      WITH ready AS (
        SELECT producer_id, producer_sequence, sequence, ready_at, insertion_index,
          attempt_count >= $4 AS exhausted, attempt_count = $4 - 1 AS is_last_attempt, $8,
          greatest(delivery_count, (SELECT delivery_count_floor FROM phasegate.heartbeats
            WHERE store = 'QUEUE' AND sequence < sequence_floor)) AS earlier_delivery_count,
          delivery_count = 0 AS is_first_delivery,
          unsettled_delivery_count >= CASE WHEN attempt_count < $4 - 1 THEN 2 ELSE 1 END AS suspect
        FROM phasegate.messages WHERE $1 AND ready_at <= (SELECT phasegate.get_queue_time()) AND $2
          AND (SELECT current_setting('phasegate.receive_refused', true) IS DISTINCT FROM 'on')
        ORDER BY ready_at, insertion_index LIMIT $3 FOR UPDATE SKIP LOCKED),
      dead_letters AS (
        UPDATE phasegate.messages t SET ready_at = NULL, lease = NULL, reason = coalesce(reason, $5)
        FROM ready r
        WHERE r.exhausted AND r.version_requirement IS NULL
          AND (t.producer_id, t.producer_sequence) = (r.producer_id, r.producer_sequence)),
      unreadable AS (
        UPDATE phasegate.messages t SET requirement = r.version_requirement FROM ready r
        WHERE r.version_requirement IS NOT NULL
          AND (t.producer_id, t.producer_sequence) = (r.producer_id, r.producer_sequence)),
      selected AS (
        SELECT * FROM (
          SELECT producer_id, producer_sequence, earlier_delivery_count, is_first_delivery,
            defers_attempts AND (suspect OR is_last_attempt) AS is_deferred,
            row_number() OVER delivery_order AS delivery_index,
            count(*) FILTER (WHERE sequence IS NULL) OVER delivery_order AS sequence_offset,
            sum(byte_count) OVER delivery_order AS cumulative_bytes,
            count(*) FILTER (WHERE suspect) OVER delivery_order - suspect::integer AS earlier_suspect_count
          FROM ready WHERE NOT exhausted AND version_requirement IS NULL
          WINDOW delivery_order AS (ORDER BY ready_at, insertion_index)) numbered
        WHERE cumulative_bytes <= $9 AND earlier_suspect_count = 0),
      counter AS (
        UPDATE phasegate.partitions SET last_sequence = last_sequence + assigned_count
        FROM (SELECT max(sequence_offset) AS assigned_count FROM selected) assigned
        WHERE $1 AND assigned_count > 0
        RETURNING last_sequence - assigned_count AS previous_sequence),
      delivered AS (
        UPDATE phasegate.messages t SET
          sequence = coalesce(sequence, (SELECT previous_sequence FROM counter) + sequence_offset),
          ready_at = (SELECT phasegate.get_queue_time()) + $6 * interval '1 millisecond',
          attempt_count = attempt_count + (NOT is_deferred)::integer,
          delivery_count = earlier_delivery_count + 1,
          lease = earlier_delivery_count + 1,
          requirement = '',
          unsettled_delivery_count = unsettled_delivery_count + 1,
          recorded_delivery_count =
            recorded_delivery_count + ($7 AND recorded_delivery_count = earlier_delivery_count)::integer
        FROM selected s
        WHERE (t.producer_id, t.producer_sequence) = (s.producer_id, s.producer_sequence)
        RETURNING t.*, delivery_index, is_first_delivery, is_deferred),
      delivered_sequence AS (
        INSERT INTO phasegate.delivered_sequences AS t
        SELECT format, queue, max(sequence) FROM delivered WHERE is_first_delivery GROUP BY format, queue
        ON CONFLICT (format, queue)
        DO UPDATE SET max_sequence = greatest(t.max_sequence, excluded.max_sequence))
      """;

  private Deliveries() {}

  private static Optional<ConsumerRequirement> findMetRequirement(
      ConsumerProfile consumer, List<ConsumerRequirement> requirements) {
    return requirements.stream()
        .filter(requirement -> QueueRules.meetsRequirement(consumer, requirement))
        .findFirst();
  }

  static ReceiveResponse receiveMessages(FencedSession session, ReceiveRequest request)
      throws SQLException {
    Pipeline pipeline = session.pipeline();
    QueueRules.checkRequest(request);
    List<ConsumerRequirement> requirements =
        WaitingGroups.addRequirementQuery(pipeline, request.getPartition());
    pipeline.commit();
    Optional<Sql> waitingGroup =
        findMetRequirement(QueueRules.getConsumer(request), requirements)
            .map(WaitingGroups::matchRequirement);
    // These messages are selected only to move them to a waiting group, out of later receives.
    List<Integer> unreadableVersions =
        ExemptMessages.listExemptVersions(
                session.catalog().getFence(), request.getPartition().getFormat())
            .stream()
            .filter(version -> !request.getReadableVersionsList().contains(version))
            .toList();
    Sql delivery =
        Sql.of(
            RECEIVE_TEMPLATE,
            Partitions.matchPartition(request.getPartition()),
            Sql.of(
                "$1 AND (phasegate_version = ANY($2) OR (phasegate_version = ANY($3) AND $4 = ANY(phasegate_residual_versions)))",
                waitingGroup.orElse(WaitingGroups.NO_REQUIREMENT),
                Sql.bindIntegers(request.getReadableVersionsList()),
                Sql.bindIntegers(unreadableVersions),
                ExemptMessages.MIN_VERSION_MARKER),
            request.getMaxCount(),
            request.getMaxAttempts(),
            QueueRules.ATTEMPTS_EXHAUSTED_REASON,
            request.getVisibilityTimeoutMillis(),
            request.getRecordsStepShards(),
            Sql.of(
                "$1 AS byte_count, $2 AS version_requirement, $3 AS defers_attempts",
                RecordTable.ENVELOPE_BYTES,
                WaitingGroups.selectVersionRequirement(unreadableVersions),
                request.getDefersAttempts()),
            Limits.MAX_BATCH_BYTES);
    // Receives that assign sequences commit in turn. One that selected its messages before that
    // wait
    // would leave the later ones to further receives, each with a commit of its own.
    pipeline.addStatement(
        Sql.of(
            "SELECT phasegate.await_receive_turn($1) WHERE NOT ($2)",
            createLockId(
                Sql.of(
                    "$1::text, $2::text",
                    request.getPartition().getFormat(),
                    request.getPartition().getQueue())),
            Producers.createExternalInboxCondition(session.catalog().getFence())));
    List<ReceivedMessage> messages =
        pipeline.commitQuery(
            Sql.of(
                "$1 SELECT phasegate_version, payload, phasegate_residuals, lease, is_deferred, $2 FROM delivered ORDER BY delivery_index",
                delivery,
                Partitions.MESSAGE_COLUMNS),
            row ->
                ReceivedMessage.newBuilder()
                    .setEnvelope(ResultColumns.readEnvelope(row, 1))
                    .setLease(row.getLong("lease"))
                    .setMessage(
                        Partitions.readMessage(row).toBuilder()
                            .setAttemptCount(
                                row.getInt("attempt_count")
                                    + (row.getBoolean("is_deferred") ? 1 : 0)))
                    .build());
    ReceiveResponse response = ReceiveResponse.newBuilder().addAllMessages(messages).build();
    boolean limitReached =
        waitingGroup.isPresent()
            || messages.stream()
                .anyMatch(
                    received ->
                        QueueRules.isSuspect(received.getMessage(), request.getMaxAttempts()))
            || messages.size() == request.getMaxCount()
            || response.getSerializedSize() > Limits.MAX_BATCH_BYTES - Limits.MAX_ENVELOPE_BYTES;
    return response.toBuilder().setHasMore(limitReached).build();
  }

  /** Returns the ID of the lock that a partition's receives hold in turn. */
  static Sql createLockId(Sql formatAndQueue) {
    return Sql.of("hashtextextended(concat_ws('/', 'phasegate.receive', $1), 0)", formatAndQueue);
  }

  static SettleResponse settleMessages(Pipeline pipeline, SettleRequest request)
      throws SQLException {
    QueueRules.checkRequest(request);
    Sql partition = Partitions.matchPartition(request.getPartition());
    // An extension and an acknowledgement of the same messages would otherwise deadlock.
    List<Boolean> lockedRows =
        pipeline.addQuery(
            Sql.of(
                "SELECT FROM phasegate.messages WHERE $1 AND sequence = ANY($2) AND sequence IS NOT NULL ORDER BY sequence FOR UPDATE",
                partition,
                Sql.bindLongs(
                    request.getSettlementsList().stream().map(Settlement::getSequence).toList())),
            row -> true);
    boolean isUnicode =
        "UTF8"
            .equals(
                pipeline
                    .getConnection()
                    .unwrap(PGConnection.class)
                    .getParameterStatus("server_encoding"));
    List<Settlement> acknowledged = new ArrayList<>();
    Map<Long, List<Boolean>> extendedRowsBySequence = new TreeMap<>();
    for (Settlement settlement : request.getSettlementsList()) {
      if (settlement.getAction() == Settlement.Action.ACKNOWLEDGE) {
        acknowledged.add(settlement);
        continue;
      }
      List<Boolean> updatedRows =
          pipeline.addQuery(createUpdate(partition, settlement, isUnicode), row -> true);
      if (settlement.getAction() == Settlement.Action.EXTEND) {
        extendedRowsBySequence.put(settlement.getSequence(), updatedRows);
      }
    }
    pipeline.addStatement(
        Sql.of(
            """
        DELETE FROM phasegate.messages WHERE $1 AND sequence = ANY($2) AND sequence IS NOT NULL
          AND EXISTS (SELECT FROM unnest(array_positions($2, sequence)) found(index)
            WHERE ($3)[index] IN (0, delivery_count))
        """,
            partition,
            Sql.bindLongs(acknowledged.stream().map(Settlement::getSequence).toList()),
            Sql.bindIntegers(acknowledged.stream().map(Settlement::getDeliveryCount).toList())));
    pipeline.commit();
    if (lockedRows.isEmpty()) {
      pipeline.awaitReplication();
    }
    extendedRowsBySequence.values().removeIf(rows -> !rows.isEmpty());
    return SettleResponse.newBuilder().addAllLostSequences(extendedRowsBySequence.keySet()).build();
  }

  /** Returns {@link QueueRules#recordSettlement} in SQL. */
  private static Sql createUpdate(Sql partition, Settlement settlement, boolean isUnicode) {
    return Sql.of(
        """
        UPDATE phasegate.messages SET $1,
          attempt_count = coalesce(nullif($8, 0), attempt_count) - $9,
          step_shards = ARRAY(SELECT DISTINCT unnest(step_shards || $6) ORDER BY 1),
          recorded_delivery_count = CASE WHEN $7 THEN $5 ELSE recorded_delivery_count END
        WHERE $2 AND sequence = $3 AND lease = $4 AND $5 IN (0, delivery_count) RETURNING true
        """,
        createAssignments(settlement, isUnicode),
        partition,
        settlement.getSequence(),
        settlement.getLease(),
        settlement.getDeliveryCount(),
        Sql.bindIntegers(settlement.getStepShardsList()),
        settlement.getStepShardsComplete(),
        settlement.getAttemptCount(),
        settlement.getAction() == Settlement.Action.RELEASE ? 1 : 0);
  }

  /** One character that the database cannot store would fail every settlement of the request. */
  private static String encodeReason(String reason, boolean isUnicode) {
    String text = reason.replace('\0', ' ');
    return isUnicode ? text : new String(text.getBytes(US_ASCII), US_ASCII);
  }

  private static Sql createAssignments(Settlement settlement, boolean isUnicode) {
    Sql delay =
        Sql.of(
            "ready_at = (SELECT phasegate.get_queue_time()) + $1 * interval '1 millisecond'",
            settlement.getDelayMillis());
    return switch (settlement.getAction()) {
      case EXTEND -> delay;
      case RELEASE ->
          Sql.of(
              """
              $1, lease = NULL, requirement = $2,
              unsettled_delivery_count = unsettled_delivery_count - 1
              """,
              delay,
              settlement.getRequirement().toByteArray());
      case DEAD_LETTER ->
          Sql.of(
              "ready_at = NULL, lease = NULL, unsettled_delivery_count = 0, reason = $1",
              encodeReason(settlement.getReason(), isUnicode));
      default -> Sql.of("$1, lease = NULL, unsettled_delivery_count = 0", delay);
    };
  }
}
