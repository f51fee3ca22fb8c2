package io.phasegate.harness.application;

import io.phasegate.client.queue.AsyncMessageHandler;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.core.PhasegateException;
import io.phasegate.harness.history.HarnessClock;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.WriteIds;
import io.phasegate.harness.workload.Dataset;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the workload's handler on a queue, and records each delivery and each consumer error. */
final class RecordedConsumer<T> {
  /** An error is reported without its start time, so the history assumes the longest operation. */
  private static final long MAX_OPERATION_MICROS = 30_000_000;

  /** Short, so that a drain does not wait long for the messages of a killed worker. */
  private static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(10);

  private final RecordedDataset<T> dataset;
  private final Dataset.Messages<T> messages;
  private final Queue<T> queue;
  private final AsyncMessageHandler<T> handler;
  private final HarnessClock clock;

  RecordedConsumer(RecordedDataset<T> dataset, Session session) {
    if (!(dataset.definition instanceof Dataset.Messages<T> definition)) {
      throw new IllegalArgumentException(
          "operation=CONSUME is not valid for dataset=" + dataset.definition.name());
    }
    this.dataset = dataset;
    messages = definition;
    queue = session.client().getQueue(messages.format(), messages.name());
    handler = messages.handlerFactory().apply(session.client());
    clock = session.recorder().clock;
  }

  /**
   * Starts consuming.
   *
   * @param schedule called for each delivery; completes with the time at which to handle it
   */
  QueueConsumer startConsumer(int concurrency, Supplier<CompletableFuture<Long>> schedule) {
    return queue.consumeAsync(
        ConsumerOptions.DEFAULT
            .withConcurrency(concurrency)
            .withVisibilityTimeout(VISIBILITY_TIMEOUT)
            .withMaxAttempts(Integer.MAX_VALUE)
            .withErrorListener(this::recordError),
        message ->
            schedule.get().thenCompose(scheduledMicros -> handleMessage(message, scheduledMicros)));
  }

  private CompletableFuture<?> handleMessage(Message<T> message, long scheduledMicros) {
    T value = message.getValue();
    HistoryEntry entry =
        dataset.beginEntry(
            Operation.CONSUME, messages.keyReader().applyAsLong(value), WriteIds.ABSENT);
    if (scheduledMicros != LoadGenerator.UNMEASURED) {
      entry.setScheduledMicros(scheduledMicros);
    }
    // A handler's failure reaches recordError; this entry is about the payload.
    return handler
        .handleMessage(message)
        .whenComplete(
            (unused, error) -> dataset.completeWithValue(entry, value, message.getStoredVersion()));
  }

  private void recordError(PhasegateException error) {
    dataset.completeEntry(
        dataset.beginEntry(
            Operation.CONSUME, 0, WriteIds.ABSENT, clock.getMicros() - MAX_OPERATION_MICROS),
        error);
  }
}
