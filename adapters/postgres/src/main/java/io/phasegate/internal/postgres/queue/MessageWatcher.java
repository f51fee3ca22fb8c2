package io.phasegate.internal.postgres.queue;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.postgres.jdbc.Database.CallClass;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.queue.Waiters.Answer;
import io.phasegate.internal.postgres.queue.Waiters.Readiness;
import io.phasegate.internal.postgres.queue.Waiters.Waiter;
import io.phasegate.internal.postgres.store.PostgresStore;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.protocol.QueuePartition;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Serves all waits for messages with one periodic query. In the coordinator's leader, those are the
 * waits of the whole fleet. LISTEN does not work through a transaction pooler, and NOTIFY would
 * serialize the commits. Thread-safe.
 */
final class MessageWatcher {
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(50);

  /**
   * Follows a check that woke or found a consumer, and lets it lease its messages before the next
   * count.
   */
  private static final Duration ACTIVE_INTERVAL = Duration.ofMillis(20);

  /** Limits the consumers that one check wakes, so that a slow database is not sent all of them. */
  private static final int MAX_READY_COUNT = 16 * Waiters.MESSAGES_PER_CONSUMER;

  private record Counts(int messageCount, boolean isReceiving, boolean hasWaitingGroup) {}

  private final PostgresStore store;
  private final Environment environment;
  private final Waiters waiters = new Waiters();
  private boolean isChecking;

  MessageWatcher(PostgresStore store, Environment environment) {
    this.store = store;
    this.environment = environment;
  }

  /** Only a successful check answers, so a caller whose watcher is cut off does not rely on it. */
  CompletableFuture<AwaitMessagesResponse> awaitMessages(AwaitMessagesRequest request) {
    QueuePartition partition = request.getPartition();
    QueueRules.checkRequest(request);
    // A name that the database refuses would fail the query of every waiter.
    QueueRules.checkName("format", partition.getFormat());
    QueueRules.checkName("queue", partition.getQueue());
    if (request.getTimeoutMillis() == 0) {
      return loadReadiness(List.of(partition))
          .thenApply(
              readiness ->
                  AwaitMessagesResponse.newBuilder()
                      .setReady(readiness.get(0).hasMessageFor(request.getConsumer()))
                      .build());
    }
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(request.getTimeoutMillis());
    Waiter waiter =
        new Waiter(
            request.getConsumer(),
            environment.getMonotonicNanos() + timeoutNanos,
            new CompletableFuture<>());
    synchronized (this) {
      waiters.addWaiter(partition, waiter);
      if (!isChecking) {
        isChecking = true;
        environment.schedule(Duration.ZERO, this::checkPartitions);
      }
    }
    return waiter.result();
  }

  private void checkPartitions() {
    List<QueuePartition> partitions;
    synchronized (this) {
      partitions = waiters.listPartitions();
      isChecking = !partitions.isEmpty();
    }
    if (!partitions.isEmpty()) {
      loadReadiness(partitions)
          .thenApply(readiness -> answerWaiters(partitions, readiness))
          .exceptionally(this::failWaiters)
          .thenAccept(interval -> environment.schedule(interval, this::checkPartitions));
    }
  }

  /** Returns the interval before the next check. */
  private Duration answerWaiters(List<QueuePartition> partitions, List<Readiness> readiness) {
    long nextCheckNanos = environment.getMonotonicNanos() + IDLE_INTERVAL.toNanos();
    List<Answer> answers = new ArrayList<>();
    synchronized (this) {
      for (int index = 0; index < partitions.size(); index++) {
        answers.addAll(
            waiters.removeAnswered(partitions.get(index), readiness.get(index), nextCheckNanos));
      }
    }
    answers.forEach(answer -> answer.waiter().result().complete(answer.response()));
    return readiness.stream().anyMatch(Readiness::isReceiving)
            || answers.stream().anyMatch(answer -> answer.response().getReady())
        ? ACTIVE_INTERVAL
        : IDLE_INTERVAL;
  }

  private Duration failWaiters(Throwable error) {
    List<Waiter> failed;
    synchronized (this) {
      failed = waiters.removeAll();
    }
    failed.forEach(waiter -> waiter.result().completeExceptionally(error));
    return IDLE_INTERVAL;
  }

  private CompletableFuture<List<Readiness>> loadReadiness(List<QueuePartition> partitions) {
    return store.callUnfenced(
        CallClass.FOREGROUND, pipeline -> queryReadiness(pipeline, partitions));
  }

  private static List<Readiness> queryReadiness(Pipeline pipeline, List<QueuePartition> partitions)
      throws SQLException {
    Sql query =
        Sql.of(
            """
            SELECT message_count, message_count > 0 AND NOT pg_try_advisory_xact_lock_shared($6),
              (SELECT true FROM $1 AND ready_at IS NOT NULL AND requirement <> '' LIMIT 1)
            FROM unnest($4, $5) WITH ORDINALITY p(format, queue), LATERAL (
              SELECT count(*) AS message_count FROM (
                SELECT FROM $1 AND $2 AND ready_at <= (SELECT phasegate.get_queue_time()) LIMIT $3) ready) counted
            ORDER BY ordinality
            """,
            Sql.of("phasegate.messages WHERE format = p.format AND queue = p.queue"),
            WaitingGroups.NO_REQUIREMENT,
            MAX_READY_COUNT,
            Sql.bindTexts(partitions.stream().map(QueuePartition::getFormat).toList()),
            Sql.bindTexts(partitions.stream().map(QueuePartition::getQueue).toList()),
            Deliveries.createLockId(Sql.of("p.format, p.queue")));
    List<Counts> counts =
        pipeline.commitQuery(
            query, row -> new Counts(row.getInt(1), row.getBoolean(2), row.getBoolean(3)));
    List<Readiness> readiness = new ArrayList<>();
    for (int index = 0; index < partitions.size(); index++) {
      readiness.add(
          new Readiness(
              counts.get(index).messageCount(),
              counts.get(index).isReceiving(),
              counts.get(index).hasWaitingGroup()
                  ? WaitingGroups.addRequirementQuery(pipeline, partitions.get(index))
                  : List.of()));
    }
    if (counts.stream().anyMatch(Counts::hasWaitingGroup)) {
      pipeline.commit();
    }
    return readiness;
  }
}
