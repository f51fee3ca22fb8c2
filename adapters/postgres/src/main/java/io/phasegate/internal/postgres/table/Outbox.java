package io.phasegate.internal.postgres.table;

import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.InputRows;
import io.phasegate.internal.postgres.store.RecordTable;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.OutboxPosition;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.ListOutboxRequest;
import io.phasegate.protocol.ListOutboxResponse;
import io.phasegate.protocol.OutboxEntry;
import io.phasegate.protocol.OutboxMessage;
import io.phasegate.protocol.RequestHeader;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** The follow-up messages that have committed but are not yet known to be enqueued. */
public final class Outbox {
  private static final KeyColumns KEYS =
      new KeyColumns(List.of("sequence"), List.of(KeyColumns.KeyType.BIGINT));

  /**
   * A message that bypasses the outbox is visible before its sender has invalidated the cache. This
   * delay lets the invalidation precede the reads of the threads to which a handler passes work,
   * unless the sender or the cache stalls. The handler's own thread reads the table.
   */
  private static final long INVALIDATION_DELAY_MILLIS = 50;

  private static final Sql TABLE_NAME = Sql.of("phasegate.outbox");

  private Outbox() {}

  public static boolean isOutbox(RecordTable table) {
    return table.name().equals(TABLE_NAME);
  }

  static RecordTable getRecordTable(String format) {
    return RecordTable.createShared(TABLE_NAME, KEYS, format);
  }

  /** Returns the query that adds {@code messages}, whose one row is for {@link #readPosition}. */
  public static Sql createInsertion(
      RequestHeader header, FleetState state, List<OutboxMessage> messages) {
    return Sql.of(
        "SELECT * FROM phasegate.add_messages($1, $2, $3, $4)",
        header.getEpoch(),
        header.getClusterId(),
        state.getCacheBindingsCount() > 0 ? INVALIDATION_DELAY_MILLIS : 0L,
        new InputRows<>(messages, OutboxMessage::getEnvelope)
            .addTexts("format", OutboxMessage::getFormat)
            .addTexts("queue", OutboxMessage::getQueue)
            .addLongs("delay_millis", OutboxMessage::getDelayMillis)
            .toArguments());
  }

  /** The NULLs of messages that bypassed the outbox read as {@link OutboxPosition#NONE}. */
  public static OutboxPosition readPosition(ResultSet row) throws SQLException {
    return new OutboxPosition(row.getLong("writer_id"), row.getLong("first_sequence"));
  }

  static ListOutboxResponse listEntries(Pipeline pipeline, ListOutboxRequest request)
      throws SQLException {
    List<Long> completedBelow =
        pipeline.addQuery(
            Sql.of(
                """
        SELECT least((SELECT min(sequence) FROM phasegate.outbox WHERE format = $1), last_sequence + 1)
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
            phasegate_residuals, writer_id, sum($4) OVER (ORDER BY sequence) AS cumulative_bytes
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
        .setWriterId(row.getLong("writer_id"))
        .setMessage(
            OutboxMessage.newBuilder()
                .setFormat(row.getString(2))
                .setQueue(row.getString(3))
                .setDelayMillis(row.getLong(4))
                .setEnvelope(ResultColumns.readEnvelope(row, 5)))
        .build();
  }
}
