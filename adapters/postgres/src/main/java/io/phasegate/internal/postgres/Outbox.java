package io.phasegate.internal.postgres;

import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.ListOutboxRequest;
import io.phasegate.protocol.ListOutboxResponse;
import io.phasegate.protocol.OutboxEntry;
import io.phasegate.protocol.OutboxMessage;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The follow-up messages that have committed but are not yet known to be enqueued. */
final class Outbox {
  private static final KeyColumns KEYS =
      new KeyColumns(List.of("sequence"), List.of(KeyColumns.KeyType.BIGINT));

  private static final String FIRST_SEQUENCE_STATE = "PG102";

  private static final Sql TABLE_NAME = Sql.of("phasegate.outbox");

  private Outbox() {}

  static boolean isOutbox(RecordTable table) {
    return table.name().equals(TABLE_NAME);
  }

  static RecordTable getRecordTable(String format) {
    return RecordTable.createShared(TABLE_NAME, KEYS, format);
  }

  /**
   * Locks the counter until the commit, so add it last. After the commit, the result holds the
   * sequence of the first message.
   */
  static List<Long> addMessages(Pipeline pipeline, List<OutboxMessage> messages) {
    return pipeline.addQuery(createInsertion(messages), row -> row.getLong(1));
  }

  /** Returns the statement after which the commit adds {@code messages}, as its last step. */
  static Sql createStaging(List<OutboxMessage> messages) {
    return Sql.of(
        """
        INSERT INTO phasegate.staged_messages (sequence, format, queue, delay_millis, payload, $2)
        SELECT u.ordinality, u.format, u.queue, u.delay_millis, u.payload, $3
        FROM set_config('phasegate.staged_message_count', $1::text, true) message_count, $4
        """,
        messages.size(),
        InputRows.METADATA_NAMES,
        InputRows.METADATA_VALUES,
        createInput(messages).toRelation());
  }

  /** Returns the sequence of the first staged message, from the warnings of the commit. */
  static OptionalLong findFirstSequence(@Nullable SQLWarning firstWarning) {
    return Stream.iterate(firstWarning, Objects::nonNull, SQLWarning::getNextWarning)
        .filter(warning -> FIRST_SEQUENCE_STATE.equals(warning.getSQLState()))
        .mapToLong(warning -> Long.parseLong(warning.getMessage()))
        .findFirst();
  }

  private static InputRows<OutboxMessage> createInput(List<OutboxMessage> messages) {
    return new InputRows<>(messages, OutboxMessage::getEnvelope)
        .addTexts("format", OutboxMessage::getFormat)
        .addTexts("queue", OutboxMessage::getQueue)
        .addLongs("delay_millis", OutboxMessage::getDelayMillis);
  }

  private static Sql createInsertion(List<OutboxMessage> messages) {
    return Sql.of(
        """
        WITH counter AS (SELECT phasegate.allocate_outbox_sequences($1) AS previous_sequence),
        inserted AS (
          INSERT INTO phasegate.outbox (sequence, format, queue, delay_millis, payload, $2)
          SELECT previous_sequence + u.ordinality, u.format, u.queue, u.delay_millis, u.payload, $3
          FROM counter, $4)
        SELECT previous_sequence + 1 FROM counter
        """,
        messages.size(),
        InputRows.METADATA_NAMES,
        InputRows.METADATA_VALUES,
        createInput(messages).toRelation());
  }

  static ListOutboxResponse listEntries(Pipeline pipeline, ListOutboxRequest request)
      throws SQLException {
    List<Long> completedBelow =
        pipeline.addQuery(
            Sql.of(
                """
        SELECT coalesce((SELECT min(sequence) FROM phasegate.outbox WHERE format = $1), last_sequence + 1)
        FROM phasegate.outbox_counter WHERE id = 0
        """,
                request.getFormat()),
            row -> row.getLong(1));
    List<OutboxEntry> entries =
        pipeline.commitQuery(
            Sql.of(
                """
        SELECT * FROM (
          SELECT sequence, format, queue, delay_millis, phasegate_version, payload,
            phasegate_residuals, sum($4) OVER (ORDER BY sequence) AS cumulative_bytes
          FROM phasegate.outbox WHERE format = $1 AND sequence >= $2 ORDER BY sequence LIMIT $3) entries
        WHERE cumulative_bytes <= $5 ORDER BY sequence
        """,
                request.getFormat(),
                request.getMinSequence(),
                Integer.toUnsignedLong(request.getMaxCount()),
                RecordTable.ENVELOPE_BYTES,
                Limits.MAX_BATCH_BYTES),
            Outbox::readEntry);
    for (OutboxEntry entry : entries) {
      FenceRules.checkReadable(
          request.getFormat(),
          entry.getMessage().getEnvelope().getVersion(),
          request.getReadableVersionsList());
    }
    return ListOutboxResponse.newBuilder()
        .addAllEntries(entries)
        .setCompletedBelow(completedBelow.get(0))
        .build();
  }

  private static OutboxEntry readEntry(ResultSet row) throws SQLException {
    return OutboxEntry.newBuilder()
        .setSequence(row.getLong(1))
        .setMessage(
            OutboxMessage.newBuilder()
                .setFormat(row.getString(2))
                .setQueue(row.getString(3))
                .setDelayMillis(row.getLong(4))
                .setEnvelope(ResultColumns.readEnvelope(row, 5)))
        .build();
  }
}
