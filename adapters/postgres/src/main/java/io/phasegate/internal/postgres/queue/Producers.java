package io.phasegate.internal.postgres.queue;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.config.ClusterLayouts;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.store.FencedSession;
import io.phasegate.internal.postgres.store.InputRows;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Enqueues messages, and deduplicates them by the sequences that each producer has used.
 *
 * <p>A partition's sequences must commit in order, or the watermark would declare a message settled
 * before it became visible. So assigning one locks the partition, which is left to the first
 * delivery where possible. If the inbox is outside this database, the enqueue assigns it: after a
 * restore of the queue alone, a message with another sequence would run its steps again.
 */
public final class Producers {
  /** The number of latest assigned producer IDs whose history is kept. */
  private static final int HISTORY_CAPACITY = 1_000_000;

  private static final int MAX_QUEUE_COUNT = 1_024;

  private Producers() {}

  static ProducerId openProducer(Pipeline pipeline) throws SQLException {
    Sql insertion =
        Sql.of(
            """
        WITH opened AS (INSERT INTO phasegate.producers DEFAULT VALUES RETURNING id),
        expired AS (
          DELETE FROM phasegate.producers WHERE id > 0 AND id <= (SELECT id FROM opened) - $1
            AND (SELECT id FROM opened) - $1 > phasegate.get_queue_sequence_floor())
        SELECT id FROM opened
        """,
            HISTORY_CAPACITY);
    return pipeline.commitQuery(insertion, row -> decodeId(row.getLong(1))).get(0);
  }

  /** Commits {@code requests}, which differ only in their messages and sequences, at once. */
  static Empty enqueueMessages(FencedSession session, List<EnqueueRequest> requests)
      throws SQLException {
    requests.forEach(QueueRules::checkRequest);
    EnqueueRequest request = requests.get(0);
    QueuePartition partition = request.getPartition();
    SortedMap<Long, Envelope> envelopesBySequence = collectEnvelopes(requests);
    envelopesBySequence
        .values()
        .forEach(envelope -> session.checkWrite(partition.getFormat(), envelope));
    Pipeline pipeline = session.pipeline();
    long producerId = encodeId(request.getProducer());
    if (request.getProducer().hasOutboxId()) {
      pipeline.addStatement(
          Sql.of(
              "INSERT INTO phasegate.producers (id) VALUES ($1) ON CONFLICT DO NOTHING",
              producerId));
    } else {
      // An outbox has acknowledged its messages already, so only this enqueue can be refused.
      pipeline.addStatement(
          Sql.of(
              """
              SELECT phasegate.check_queue_count($1, $2, $3) WHERE NOT EXISTS (
                SELECT FROM phasegate.partitions WHERE $4 AND removed_at_sequence IS DISTINCT FROM last_sequence)
              """,
              partition.getFormat(),
              partition.getQueue(),
              MAX_QUEUE_COUNT,
              Partitions.matchPartition(partition)));
    }
    pipeline.addCondition(
        "producerId=" + producerId + " is not among the latest producerCount=" + HISTORY_CAPACITY,
        Sql.of("EXISTS (SELECT FROM phasegate.producers WHERE id = $1 FOR UPDATE)", producerId));
    // ON CONFLICT alone would wait for each delivery that is updating the partition's row.
    pipeline.addStatement(
        Sql.of(
            """
        INSERT INTO phasegate.partitions (format, queue) SELECT $1, $2
        WHERE NOT EXISTS (SELECT FROM phasegate.partitions WHERE $3) ON CONFLICT DO NOTHING
        """,
            partition.getFormat(),
            partition.getQueue(),
            Partitions.matchPartition(partition)));
    pipeline.addStatement(
        Sql.of(
            """
        WITH added AS (
          SELECT u.*, row_number() OVER (ORDER BY u.ordinality) AS sequence_offset
          FROM phasegate.producers, $6
          WHERE id = $7 AND NOT accepted_sequences @> u.producer_sequence),
        counter AS (
          UPDATE phasegate.partitions SET last_sequence = last_sequence + added_count
          FROM (SELECT count(*) AS added_count FROM added) counted WHERE $8 AND added_count > 0
          RETURNING last_sequence - added_count AS previous_sequence)
        INSERT INTO phasegate.messages
          (producer_id, producer_sequence, sequence, format, queue, ready_at, payload, $1)
        SELECT $7, u.producer_sequence, (TABLE counter) + sequence_offset, $2, $3,
          (SELECT phasegate.get_queue_time()) + $4 * interval '1 millisecond', u.payload, $5
        FROM added u ORDER BY u.ordinality
        """,
            InputRows.METADATA_NAMES,
            partition.getFormat(),
            partition.getQueue(),
            request.getDelayMillis(),
            InputRows.METADATA_VALUES,
            new InputRows<>(List.copyOf(envelopesBySequence.entrySet()), Map.Entry::getValue)
                .addLongs("producer_sequence", Map.Entry::getKey)
                .toRelation(),
            producerId,
            Sql.of(
                "$1 AND $2",
                Partitions.matchPartition(partition),
                createExternalInboxCondition(session.catalog().getFence()))));
    pipeline.addStatement(
        Sql.of(
            """
        UPDATE phasegate.producers SET accepted_sequences = accepted_sequences
          + (SELECT range_agg(int8range(sequence, sequence + 1)) FROM unnest($1) sequence)
        WHERE id = $2
        """,
            Sql.bindLongs(envelopesBySequence.keySet()),
            producerId));
    try {
      pipeline.commit();
    } catch (SQLException e) {
      throw new PhasegateException(
          ErrorCode.HISTORY_EXPIRED, SqlErrors.findFailedCondition(e).orElseThrow(() -> e));
    }
    return Empty.getDefaultInstance();
  }

  /** A sequence occurs twice after a retry, or if the sender and the maintenance both relay it. */
  private static SortedMap<Long, Envelope> collectEnvelopes(List<EnqueueRequest> requests) {
    SortedMap<Long, Envelope> envelopesBySequence = new TreeMap<>();
    for (EnqueueRequest request : requests) {
      for (int index = 0; index < request.getEnvelopesCount(); index++) {
        envelopesBySequence.putIfAbsent(
            request.getFirstProducerSequence() + index, request.getEnvelopes(index));
      }
    }
    return envelopesBySequence;
  }

  /** The coordinator's heartbeats show whether the table store shares this database. */
  static Sql createExternalInboxCondition(FleetState fence) {
    return Sql.of(
        "$1 AND NOT EXISTS (SELECT FROM phasegate.heartbeats WHERE store = 'TABLE' AND run_id = phasegate.get_run_id())",
        ClusterLayouts.containsStore(fence.getCluster().getLayoutMap(), StoreKind.TABLE));
  }

  static ProducerId decodeId(long id) {
    return id < 0
        ? ProducerId.newBuilder().setOutboxId(~id).build()
        : ProducerId.newBuilder().setAssignedId(id).build();
  }

  private static long encodeId(ProducerId producer) {
    if (producer.hasOutboxId()) {
      QueueRules.checkRange("outboxId", producer.getOutboxId(), 0, Long.MAX_VALUE);
      return ~producer.getOutboxId();
    }
    QueueRules.checkRange("producerId", producer.getAssignedId(), 0, Long.MAX_VALUE);
    return producer.getAssignedId();
  }
}
