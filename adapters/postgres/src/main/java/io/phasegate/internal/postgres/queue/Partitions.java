package io.phasegate.internal.postgres.queue;

import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.spi.SettledRangeBuilder;
import io.phasegate.protocol.DeadLetterEntry;
import io.phasegate.protocol.DescribeQueuesResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ListDeadLettersRequest;
import io.phasegate.protocol.ListDeadLettersResponse;
import io.phasegate.protocol.ListSettledRangesRequest;
import io.phasegate.protocol.ListSettledRangesResponse;
import io.phasegate.protocol.PartitionStatus;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.QueuedMessage;
import io.phasegate.protocol.ReplayDeadLettersRequest;
import io.phasegate.protocol.SettledRange;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** The counts, settled ranges and dead letters of queue partitions. */
public final class Partitions {
  /** The columns that {@link #readMessage} needs. */
  static final Sql MESSAGE_COLUMNS =
      Sql.of(
          "sequence, producer_id, producer_sequence, attempt_count, delivery_count, step_shards, recorded_delivery_count, unsettled_delivery_count");

  private Partitions() {}

  static Sql matchPartition(QueuePartition partition) {
    return Sql.of("format = $1 AND queue = $2", partition.getFormat(), partition.getQueue());
  }

  static QueuedMessage readMessage(ResultSet row) throws SQLException {
    return QueuedMessage.newBuilder()
        .setSequence(row.getLong("sequence"))
        .setProducer(Producers.decodeId(row.getLong("producer_id")))
        .setProducerSequence(row.getLong("producer_sequence"))
        .setAttemptCount(row.getInt("attempt_count"))
        .setDeliveryCount(row.getInt("delivery_count"))
        .setRecordedDeliveryCount(row.getInt("recorded_delivery_count"))
        .setUnsettledDeliveryCount(row.getInt("unsettled_delivery_count"))
        .addAllStepShards(
            ResultColumns.readList(row, row.findColumn("step_shards"), Integer[].class))
        .build();
  }

  static ListDeadLettersResponse listDeadLetters(Pipeline pipeline, ListDeadLettersRequest request)
      throws SQLException {
    QueueRules.checkRequest(request);
    List<DeadLetterEntry> entries =
        pipeline.commitQuery(
            Sql.of(
                """
        SELECT reason, $1 FROM phasegate.messages
        WHERE $2 AND sequence > $3 AND ready_at IS NULL ORDER BY sequence LIMIT $4
        """,
                MESSAGE_COLUMNS,
                matchPartition(request.getPartition()),
                request.getAfterSequence(),
                request.getMaxCount()),
            row ->
                DeadLetterEntry.newBuilder()
                    .setReason(row.getString(1))
                    .setMessage(readMessage(row))
                    .build());
    return ListDeadLettersResponse.newBuilder().addAllEntries(entries).build();
  }

  static Empty replayDeadLetters(Pipeline pipeline, ReplayDeadLettersRequest request)
      throws SQLException {
    QueueRules.checkRequest(request);
    pipeline.addStatement(
        Sql.of(
            """
        UPDATE phasegate.messages SET ready_at = (SELECT phasegate.get_queue_time()), attempt_count = 0, reason = NULL
        WHERE $1 AND sequence = ANY($2) AND sequence IS NOT NULL AND ready_at IS NULL
        """,
            matchPartition(request.getPartition()),
            Sql.bindLongs(request.getSequencesList())));
    pipeline.addStatement(Pipeline.STANDBY_WAIT);
    pipeline.commit();
    return Empty.getDefaultInstance();
  }

  /**
   * One statement reads the counter and the messages, so they come from one snapshot. It skips the
   * backlog above the highest delivered sequence.
   */
  static ListSettledRangesResponse listSettledRanges(
      Pipeline pipeline, ListSettledRangesRequest request) throws SQLException {
    QueueRules.checkRequest(request);
    Sql query =
        Sql.of(
            """
        SELECT max_sequence, ARRAY(SELECT sequence FROM phasegate.messages
            WHERE $1 AND sequence BETWEEN $2 AND max_sequence ORDER BY sequence LIMIT $3)
        FROM coalesce((SELECT max_sequence FROM phasegate.delivered_sequences WHERE $1), 0) max_sequence
        """,
            matchPartition(request.getPartition()),
            request.getStartSequence(),
            QueueRules.SETTLED_RANGE_PAGE_COUNT);
    List<ListSettledRangesResponse> pages =
        pipeline.addQuery(query, row -> readSettledRanges(row, request.getStartSequence()));
    // After the page, because a new partition has its lost sequences before its first delivery.
    List<SettledRange> lostRanges =
        pipeline.commitQuery(
            Sql.of(
                "SELECT lower(lost), upper(lost) FROM phasegate.partitions, unnest(lost_sequences) lost WHERE $1 ORDER BY 1",
                matchPartition(request.getPartition())),
            row ->
                SettledRange.newBuilder().setStart(row.getLong(1)).setEnd(row.getLong(2)).build());
    return SettledRangeBuilder.subtractRanges(pages.get(0), lostRanges);
  }

  /** Records the sequences that each partition skips when it rises to {@code sequenceFloor}. */
  public static void addLostSequences(Pipeline pipeline, long sequenceFloor) {
    pipeline.addStatement(
        Sql.of(
            """
            UPDATE phasegate.partitions
            SET lost_sequences = lost_sequences + int8multirange(int8range(last_sequence + 1, $1 + 1))
            WHERE last_sequence < $1
            """,
            sequenceFloor));
  }

  private static ListSettledRangesResponse readSettledRanges(ResultSet row, long startSequence)
      throws SQLException {
    List<Long> unsettled = ResultColumns.readList(row, 2, Long[].class);
    SettledRangeBuilder ranges = new SettledRangeBuilder(startSequence);
    unsettled.forEach(sequence -> ranges.excludeRange(sequence, sequence + 1));
    ListSettledRangesResponse.Builder response = ListSettledRangesResponse.newBuilder();
    if (unsettled.size() < QueueRules.SETTLED_RANGE_PAGE_COUNT) {
      return response.addAllRanges(ranges.build(row.getLong(1) + 1)).build();
    }
    long nextSequence = unsettled.get(unsettled.size() - 1) + 1;
    return response.addAllRanges(ranges.build(nextSequence)).setNextSequence(nextSequence).build();
  }

  static Empty removeQueue(Pipeline pipeline, QueuePartition partition) throws SQLException {
    Sql removal =
        Sql.of(
            """
        WITH messages AS (SELECT count(*) AS message_count FROM phasegate.messages WHERE $1),
        removed AS (
          UPDATE phasegate.partitions SET removed_at_sequence = last_sequence FROM messages
          WHERE $1 AND message_count = 0)
        TABLE messages
        """,
            matchPartition(partition));
    pipeline.addStatement(Pipeline.STANDBY_WAIT);
    QueueRules.checkRemovable(
        partition, pipeline.commitQuery(removal, row -> row.getLong(1)).get(0));
    return Empty.getDefaultInstance();
  }

  static DescribeQueuesResponse describeQueues(Pipeline pipeline) throws SQLException {
    Sql messages = Sql.of("phasegate.messages WHERE format = p.format AND queue = p.queue");
    Sql query =
        Sql.of(
            """
        SELECT format, queue,
          (SELECT count(*) FROM $1 AND ready_at IS NOT NULL),
          (SELECT count(*) FROM $1 AND sequence IS NOT NULL AND ready_at IS NULL),
          removed_at_sequence = last_sequence AS removed
        FROM phasegate.partitions p ORDER BY format, queue
        """,
            messages);
    List<PartitionStatus> groups = WaitingGroups.addCountQuery(pipeline);
    DescribeQueuesResponse.Builder response =
        DescribeQueuesResponse.newBuilder()
            .addAllPartitions(pipeline.commitQuery(query, Partitions::readStatus));
    for (PartitionStatus.Builder status : response.getPartitionsBuilderList()) {
      groups.stream()
          .filter(group -> group.getPartition().equals(status.getPartition()))
          .forEach(status::mergeFrom);
    }
    return response.build();
  }

  private static PartitionStatus readStatus(ResultSet row) throws SQLException {

    return PartitionStatus.newBuilder()
        .setPartition(
            QueuePartition.newBuilder().setFormat(row.getString(1)).setQueue(row.getString(2)))
        .setPendingCount(row.getLong(3))
        .setDeadLetterCount(row.getLong(4))
        .setRemoved(row.getBoolean("removed") && row.getLong(3) == 0)
        .build();
  }
}
