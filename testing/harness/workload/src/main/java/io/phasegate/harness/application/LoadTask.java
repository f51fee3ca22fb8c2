package io.phasegate.harness.application;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.MessageBatch;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.Table;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.QueueStore;
import io.phasegate.core.store.TableStore;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.WriteIds;
import io.phasegate.harness.spec.Ranges;
import io.phasegate.harness.spec.Task;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.ReceiveRequest;
import io.phasegate.protocol.ReceivedMessage;
import io.phasegate.protocol.Row;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.Settlement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Task.Load}. */
final class LoadTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadTask.class);
  private static final int BATCH_BYTES = 1 << 20;
  private static final int MAX_IN_FLIGHT_BYTES = 16 << 20;
  private static final int MAX_MESSAGE_BATCH_SIZE = 2000;
  private static final int MAX_SEND_COUNT = 20;
  private static final int WRITES_IN_FLIGHT_PER_THREAD = 256;
  private static final int DELETED_KEY_INTERVAL = 10;

  private final Application application;
  private final Session session;
  private final Task.Load task;
  private final int valueBytes;

  LoadTask(Application application, Session session, Task.Load task) {
    this.application = application;
    this.session = session;
    this.task = task;
    valueBytes = Math.max(200, application.spec.data().medianValueBytes());
  }

  void loadDatasets() throws InterruptedException {
    for (RecordedDataset<?> dataset : application.datasets) {
      if (dataset.definition instanceof Dataset.DerivedEntries) {
        continue;
      }
      HistoryEntry entry =
          dataset.beginEntry(Operation.LOAD, dataset.getKey(dataset.sliceSize), WriteIds.BULK_LOAD);
      if (dataset.definition instanceof Dataset.Rows && task.individualWrites()) {
        putRows(dataset);
      } else if (dataset.definition instanceof Dataset.Rows) {
        loadRows(dataset);
      } else if (dataset.definition instanceof Dataset.Messages) {
        loadMessages(dataset);
      } else {
        loadCacheEntries(dataset);
      }
      dataset.completeEntry(entry, null);
      LOGGER.info(
          "Loaded recordCount={} of dataset={} in durationMillis={}",
          dataset.sliceSize,
          dataset.definition.name(),
          entry.getLatencyMicros() / 1000);
    }
  }

  private void loadRows(RecordedDataset<?> dataset) throws InterruptedException {
    TableStore table = application.stores.getTable();
    int rangeSize =
        (int) Math.min(MAX_IN_FLIGHT_BYTES, (long) BATCH_BYTES * table.getShardCount())
            / valueBytes;
    ParallelRanges.processRanges(
        0,
        dataset.sliceSize,
        rangeSize,
        task.threadCount(),
        (start, end) -> {
          FleetState state = session.client().getState();
          Map<Integer, LoadRowsRequest.Builder> requests = new HashMap<>();
          for (int ordinal = start; ordinal < end; ordinal++) {
            long key = dataset.getKey(ordinal);
            String rowKey = dataset.formatKey(key);
            requests
                .computeIfAbsent(
                    table.getShard(rowKey),
                    shard ->
                        LoadRowsRequest.newBuilder()
                            .setShard(shard)
                            .setFormat(dataset.definition.format().getName()))
                .addRows(
                    Row.newBuilder()
                        .setKey(rowKey)
                        .setEnvelope(dataset.createEnvelope(key, WriteIds.BULK_LOAD, state)));
          }
          requests.values().stream()
              .map(
                  request ->
                      DirectRequests.sendRequest(
                          session, header -> table.loadRows(request.setHeader(header).build())))
              .toList()
              .forEach(CompletableFuture::join);
        });
  }

  private <T> void loadCacheEntries(RecordedDataset<T> dataset) throws InterruptedException {
    Cache<T> cache = session.client().getCache(dataset.definition.format());
    writeIndividually(
        dataset,
        0,
        dataset.sliceSize,
        (key, value) -> cache.setAsync(dataset.formatKey(key), value));
  }

  /** Some rows are also deleted and written again, so the final data equals that of a bulk load. */
  private <T> void putRows(RecordedDataset<T> dataset) throws InterruptedException {
    Table<T> table = session.client().getTable(dataset.definition.format());
    writeIndividually(
        dataset,
        0,
        dataset.sliceSize,
        (key, value) -> {
          String rowKey = dataset.formatKey(key);
          CompletableFuture<WriteResult> put = table.putAsync(rowKey, value);
          return key % DELETED_KEY_INTERVAL != 0
              ? put
              : put.thenAccept(WriteResult::getOrThrow)
                  .thenCompose(unused -> table.deleteAsync(rowKey))
                  .thenAccept(WriteResult::getOrThrow)
                  .thenCompose(unused -> table.putAsync(rowKey, value));
        });
  }

  private <T> void writeIndividually(
      RecordedDataset<T> dataset,
      int firstOrdinal,
      int endOrdinal,
      BiFunction<Long, T, CompletableFuture<WriteResult>> writer)
      throws InterruptedException {
    ParallelRanges.processRanges(
        firstOrdinal,
        endOrdinal,
        WRITES_IN_FLIGHT_PER_THREAD,
        task.threadCount(),
        (start, end) ->
            dataset
                .getKeys(start, end)
                .mapToObj(key -> writer.apply(key, dataset.createValue(key, WriteIds.BULK_LOAD)))
                .toList()
                .forEach(result -> result.join().getOrThrow()));
  }

  private <T> void loadMessages(RecordedDataset<T> dataset) throws InterruptedException {
    Ranges.checkRange(
        "delayedMessageCount + inFlightMessageCount + deadLetterCount",
        (long) task.delayedMessageCount() + task.inFlightMessageCount() + task.deadLetterCount(),
        0,
        dataset.sliceSize);
    enqueueMessages(dataset, task.delayedMessageCount(), dataset.sliceSize, Duration.ZERO);
    receiveMessages(dataset, task.deadLetterCount(), this::moveToDeadLetters);
    receiveMessages(dataset, task.inFlightMessageCount(), (partition, messages) -> {});
    enqueueMessages(dataset, 0, task.delayedMessageCount(), Duration.ofMillis(task.delayMillis()));
  }

  private <T> void enqueueMessages(
      RecordedDataset<T> dataset, int firstOrdinal, int endOrdinal, Duration delay)
      throws InterruptedException {
    Queue<T> queue =
        session.client().getQueue(dataset.definition.format(), dataset.definition.name());
    if (task.individualWrites()) {
      writeIndividually(
          dataset, firstOrdinal, endOrdinal, (key, value) -> queue.enqueueAsync(value, delay));
      return;
    }
    // The loaders of all slices tend to queue on the slowest partition.
    int batchBytes =
        Math.min(BATCH_BYTES, MAX_IN_FLIGHT_BYTES / application.spec.data().slice().count());
    int batchSize = Math.min(MAX_MESSAGE_BATCH_SIZE, Math.max(1, batchBytes / valueBytes));
    ParallelRanges.processRanges(
        firstOrdinal,
        endOrdinal,
        batchSize,
        task.threadCount(),
        (start, end) -> {
          List<T> values =
              dataset
                  .getKeys(start, end)
                  .mapToObj(key -> dataset.createValue(key, WriteIds.BULK_LOAD))
                  .toList();
          sendBatch(queue.createBatch(values, delay));
        });
  }

  private static void sendBatch(MessageBatch<?> batch) {
    for (int sendCount = 1; ; sendCount++) {
      try {
        batch.send().getOrThrow();
        return;
      } catch (PhasegateException e) {
        if (!e.isRetryable() || sendCount == MAX_SEND_COUNT) {
          throw e;
        }
      }
    }
  }

  private void receiveMessages(
      RecordedDataset<?> dataset,
      int messageCount,
      BiConsumer<QueuePartition, List<ReceivedMessage>> action) {
    QueueStore store = application.stores.getQueue();
    int remainingCount = messageCount;
    int emptyShardCount = 0;
    for (int shard = 0; remainingCount > 0; shard = (shard + 1) % store.getShardCount()) {
      ReceiveRequest.Builder request =
          ReceiveRequest.newBuilder()
              .setPartition(dataset.getPartition(shard))
              .addAllReadableVersions(dataset.definition.format().getVersions())
              .setMaxCount(Math.min(remainingCount, QueueRules.MAX_PAGE_COUNT))
              .setVisibilityTimeoutMillis(
                  Math.max(
                      task.delayMillis(), ConsumerOptions.DEFAULT.visibilityTimeout().toMillis()))
              .setMaxAttempts(Integer.MAX_VALUE);
      List<ReceivedMessage> messages =
          DirectRequests.sendRequest(
                  session, header -> store.receiveMessages(request.setHeader(header).build()))
              .join()
              .getMessagesList();
      emptyShardCount = messages.isEmpty() ? emptyShardCount + 1 : 0;
      if (emptyShardCount == store.getShardCount()) {
        throw new IllegalStateException(
            "queue="
                + dataset.definition.name()
                + " has no ready message, with remainingCount="
                + remainingCount);
      }
      if (!messages.isEmpty()) {
        action.accept(request.getPartition(), messages);
      }
      remainingCount -= messages.size();
    }
  }

  private void moveToDeadLetters(QueuePartition partition, List<ReceivedMessage> messages) {
    SettleRequest.Builder request = SettleRequest.newBuilder().setPartition(partition);
    for (ReceivedMessage message : messages) {
      request.addSettlements(
          Settlement.newBuilder()
              .setSequence(message.getMessage().getSequence())
              .setLease(message.getLease())
              .setAction(Settlement.Action.DEAD_LETTER)
              .setReason("bulk load"));
    }
    DirectRequests.sendRequest(
            session,
            header ->
                application.stores.getQueue().settleMessages(request.setHeader(header).build()))
        .join();
  }
}
