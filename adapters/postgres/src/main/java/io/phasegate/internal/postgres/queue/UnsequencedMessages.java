package io.phasegate.internal.postgres.queue;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.config.ClusterLayouts;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;

/**
 * The messages that release 0.1.0 enqueued without a sequence, in a queue whose inbox is in another
 * database. After a restore of that queue, a lost delivery may have committed their steps under a
 * sequence that nothing links to them.
 */
public final class UnsequencedMessages {
  private UnsequencedMessages() {}

  /** Throws if a suspended queue has such messages, and no operator has decided on them. */
  public static void checkRestoredQueue(Pipeline pipeline, FleetState fence) throws SQLException {
    Sql query =
        Sql.of(
            """
            SELECT count(*) FROM phasegate.messages WHERE $1
              AND (SELECT unsequenced_message_action IS NULL FROM phasegate.heartbeats WHERE store = 'QUEUE')
            """,
            matchMessages(fence));
    long messageCount = pipeline.commitQuery(query, row -> row.getLong(1)).get(0);
    if (messageCount > 0) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "the restored queue has messageCount=%d of release 0.1.0, whose committed steps would run again; restore a later backup, or run SELECT phasegate.resolve_unsequenced_messages('deliver') or ('dead_letter')"
              .formatted(messageCount));
    }
  }

  /** Applies the operator's decision. The partitions' counters are above every lost sequence. */
  public static void resolveRestoredMessages(Pipeline pipeline, FleetState fence)
      throws SQLException {
    checkRestoredQueue(pipeline, fence);
    Sql query =
        Sql.of("SELECT unsequenced_message_action FROM phasegate.heartbeats WHERE store = 'QUEUE'");
    assignSequences(
        pipeline,
        fence,
        pipeline.commitTextQuery(query).contains("deliver")
            ? Sql.of("")
            : Sql.of(
                ", attempt_count = $1, reason = $2",
                Integer.MAX_VALUE,
                "the queue was restored without its table, and release 0.1.0 enqueued this message; replay it only if its steps have not run"));
  }

  /**
   * Gives each message of release 0.1.0 its sequence if the inbox is outside this database, so that
   * a later crash or restore finds none without one.
   */
  static Empty assignMissingSequences(Pipeline pipeline, FleetState fence) throws SQLException {
    Sql query = Sql.of("SELECT sequences_assigned FROM phasegate.heartbeats WHERE store = 'QUEUE'");
    if (!pipeline.commitQuery(query, row -> row.getBoolean(1)).get(0)) {
      assignSequences(pipeline, fence, Sql.of(""));
      pipeline.addStatement(
          Sql.of(
              "UPDATE phasegate.heartbeats SET sequences_assigned = true WHERE store = 'QUEUE'"));
      pipeline.commit();
    }
    return Empty.getDefaultInstance();
  }

  private static void assignSequences(Pipeline pipeline, FleetState fence, Sql furtherAssignments)
      throws SQLException {
    Sql update =
        Sql.of(
            """
        WITH batch AS (
          SELECT *, row_number() OVER (PARTITION BY format, queue) AS sequence_offset FROM (
            SELECT producer_id, producer_sequence, format, queue FROM phasegate.messages
            WHERE $1
            LIMIT 50000 FOR UPDATE SKIP LOCKED) unsequenced),
        counters AS (
          UPDATE phasegate.partitions p SET last_sequence = last_sequence + message_count
          FROM (SELECT format, queue, count(*) AS message_count FROM batch GROUP BY 1, 2) counted
          WHERE (p.format, p.queue) = (counted.format, counted.queue)
          RETURNING p.format, p.queue, last_sequence - message_count AS previous_sequence),
        assigned AS (
          UPDATE phasegate.messages t
          SET sequence = previous_sequence + sequence_offset $2
          FROM batch JOIN counters USING (format, queue)
          WHERE (t.producer_id, t.producer_sequence) = (batch.producer_id, batch.producer_sequence))
        SELECT EXISTS (TABLE batch)
        """,
            matchMessages(fence),
            furtherAssignments);
    boolean hasMore = true;
    while (hasMore) {
      hasMore = pipeline.commitQuery(update, row -> row.getBoolean(1)).get(0);
    }
  }

  private static Sql matchMessages(FleetState fence) {
    return Sql.of(
        "sequence IS NULL AND $1 AND NOT EXISTS (SELECT FROM phasegate.control WHERE store = 'TABLE' AND drained_fence <> '')",
        ClusterLayouts.containsStore(fence.getCluster().getLayoutMap(), StoreKind.TABLE));
  }
}
