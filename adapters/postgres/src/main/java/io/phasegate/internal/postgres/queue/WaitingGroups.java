package io.phasegate.internal.postgres.queue;

import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.protocol.ConsumerRequirement;
import io.phasegate.protocol.PartitionStatus;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.WaitingMessages;
import java.util.List;
import java.util.stream.Stream;

/** The messages of a partition that only some consumers can finish, grouped by requirement. */
final class WaitingGroups {
  /** Selects the messages that every consumer can receive. */
  static final Sql NO_REQUIREMENT = Sql.of("requirement = ''");

  private WaitingGroups() {}

  static Sql matchRequirement(ConsumerRequirement requirement) {
    return Sql.of(
        "requirement <> '' AND sha256(requirement) = sha256($1)", requirement.toByteArray());
  }

  /** Returns the requirement of a message that has one of {@code versions}, and else NULL. */
  static Sql selectVersionRequirement(List<Integer> versions) {
    Stream<Sql> cases =
        versions.stream()
            .map(
                version ->
                    Sql.of(
                        "WHEN phasegate_version = $1 THEN $2::bytea",
                        version,
                        QueueRules.createVersionRequirement(version).toByteArray()));
    return versions.isEmpty() ? Sql.of("NULL::bytea") : Sql.of("CASE $1 END", Sql.join(" ", cases));
  }

  /**
   * Adds a query for the requirements that have a ready message, with one index lookup for each.
   */
  static List<ConsumerRequirement> addRequirementQuery(
      Pipeline pipeline, QueuePartition partition) {
    Sql messages =
        Sql.of(
            "SELECT requirement, ready_at FROM phasegate.messages WHERE $1 AND ready_at IS NOT NULL AND requirement <> ''",
            Partitions.matchPartition(partition));
    return pipeline.addQuery(
        Sql.of(
            """
        WITH RECURSIVE found(previous, first_ready_at) AS (
          ($1 $2) UNION ALL
          SELECT next.* FROM found, LATERAL ($1 AND sha256(requirement) > sha256(previous) $2) next)
        SELECT previous FROM found WHERE first_ready_at <= (SELECT phasegate.get_queue_time())
        """,
            messages,
            Sql.of("ORDER BY sha256(requirement), ready_at LIMIT 1")),
        row -> ResultColumns.readMessage(row, 1, ConsumerRequirement.parser()));
  }

  /** Adds a query for the groups of all partitions. */
  static List<PartitionStatus> addCountQuery(Pipeline pipeline) {
    return pipeline.addQuery(
        Sql.of(
            """
        SELECT format, queue, requirement, count(*) FROM phasegate.messages
        WHERE ready_at IS NOT NULL AND requirement <> '' GROUP BY 1, 2, 3
        """),
        row ->
            PartitionStatus.newBuilder()
                .setPartition(
                    QueuePartition.newBuilder()
                        .setFormat(row.getString(1))
                        .setQueue(row.getString(2)))
                .addWaiting(
                    WaitingMessages.newBuilder()
                        .setRequirement(
                            ResultColumns.readMessage(row, 3, ConsumerRequirement.parser()))
                        .setMessageCount(row.getLong(4)))
                .build());
  }
}
