package io.phasegate.harness.application;

import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.core.store.QueueStore;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.WriteIds;
import io.phasegate.harness.spec.Task;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.PartitionStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Task.Drain}. */
final class DrainTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(DrainTask.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

  private final Application application;
  private final Session session;
  private final Task.Drain task;

  DrainTask(Application application, Session session, Task.Drain task) {
    this.application = application;
    this.session = session;
    this.task = task;
  }

  void drainQueues() throws InterruptedException {
    for (RecordedDataset<?> dataset : application.datasets) {
      if (dataset.definition instanceof Dataset.Messages<?> messages) {
        HistoryEntry entry = dataset.beginEntry(Operation.DRAIN, 0, WriteIds.ABSENT);
        QueueConsumer consumer =
            new RecordedConsumer<>(dataset, session)
                .startConsumer(
                    task.concurrency(),
                    () -> CompletableFuture.completedFuture(LoadGenerator.UNMEASURED));
        // Dead letters are replayed last, when all later messages have settled.
        long deadLetterCount = awaitEmptyQueue(dataset);
        if (deadLetterCount > 0 && task.replayDeadLetters()) {
          session
              .client()
              .getQueue(messages.format(), messages.name())
              .getDeadLetters()
              .replayAll();
          deadLetterCount = awaitEmptyQueue(dataset);
        }
        consumer.close();
        entry.setWriteId(0, deadLetterCount);
        dataset.completeEntry(entry, null);
        LOGGER.info(
            "Drained queue={} in durationMillis={}, leaving deadLetterCount={}",
            messages.name(),
            entry.getLatencyMicros() / 1000,
            deadLetterCount);
      }
    }
  }

  /** Waits until no message is pending, and returns the number of dead letters. */
  private long awaitEmptyQueue(RecordedDataset<?> dataset) throws InterruptedException {
    long lowestPendingCount = Long.MAX_VALUE;
    long deadlineNanos = 0;
    while (true) {
      List<PartitionStatus> partitions = describePartitions(dataset);
      long pendingCount = partitions.stream().mapToLong(PartitionStatus::getPendingCount).sum();
      if (pendingCount == 0) {
        return partitions.stream().mapToLong(PartitionStatus::getDeadLetterCount).sum();
      }
      if (pendingCount < lowestPendingCount) {
        lowestPendingCount = pendingCount;
        deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
      } else if (System.nanoTime() > deadlineNanos) {
        throw new IllegalStateException(
            "queue="
                + dataset.definition.name()
                + " has had pendingCount="
                + pendingCount
                + " for "
                + PROGRESS_TIMEOUT);
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  private List<PartitionStatus> describePartitions(RecordedDataset<?> dataset) {
    QueueStore store = application.stores.getQueue();
    return IntStream.range(0, store.getShardCount())
        .mapToObj(shard -> DescribeQueuesRequest.newBuilder().setShard(shard).build())
        .flatMap(
            request ->
                DirectRequests.sendRequest(session, header -> store.describeQueues(request))
                    .join()
                    .getPartitionsList()
                    .stream())
        .filter(
            status ->
                status
                    .getPartition()
                    .equals(dataset.getPartition(status.getPartition().getShard())))
        .toList();
  }
}
