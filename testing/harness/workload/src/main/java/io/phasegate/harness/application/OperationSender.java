package io.phasegate.harness.application;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.WriteIds;
import io.phasegate.harness.spec.Task;
import io.phasegate.harness.workload.Dataset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends and records one type of operation on one dataset, through each session in turn. */
final class OperationSender<T> implements LoadGenerator.Sender {
  /** Sends the operation that {@code entry} describes, and completes the entry. */
  private interface Call {
    CompletableFuture<?> sendRequest(HistoryEntry entry);
  }

  private final RecordedDataset<T> dataset;
  private final Operation operation;
  private final Recorder recorder;
  private final @Nullable KeySampler keys;
  private final List<Call> calls;
  private int nextCallIndex;

  OperationSender(
      Application application,
      RecordedDataset<T> dataset,
      Operation operation,
      List<Session> sessions,
      long seed) {
    if (!listOperations(dataset.definition).contains(operation)) {
      throw new IllegalArgumentException(
          "operation=" + operation + " is not valid for dataset=" + dataset.definition.name());
    }
    this.dataset = dataset;
    this.operation = operation;
    recorder = application.recorder;
    keys =
        operation == Operation.ENQUEUE
            ? null
            : new KeySampler(dataset.sliceSize, application.spec.data().zipfExponent(), seed);
    calls = sessions.stream().map(session -> createCall(application, session.client())).toList();
  }

  /** Returns the operations that can be sent for {@code dataset}, with its main write first. */
  static List<Operation> listOperations(Dataset<?> dataset) {
    if (dataset instanceof Dataset.Rows) {
      return List.of(
          Operation.TABLE_WRITE,
          Operation.TABLE_READ,
          Operation.CACHED_READ,
          Operation.TABLE_DELETE);
    }
    if (dataset instanceof Dataset.CacheEntries) {
      return List.of(Operation.CACHE_WRITE, Operation.CACHE_READ, Operation.CACHE_DELETE);
    }
    return List.of(dataset instanceof Dataset.Messages ? Operation.ENQUEUE : Operation.CACHED_READ);
  }

  @Override
  public CompletableFuture<?> sendOperation(long scheduledMicros) {
    long writeId =
        switch (operation) {
          case TABLE_WRITE, CACHE_WRITE, ENQUEUE -> recorder.allocateWriteId();
          default -> WriteIds.ABSENT;
        };
    // A write ID is unique and above every backlog ordinal, so it also numbers a new message.
    long key = dataset.getKey(keys == null ? writeId : keys.sampleOrdinal());
    HistoryEntry entry = dataset.beginEntry(operation, key, writeId);
    if (scheduledMicros != LoadGenerator.UNMEASURED) {
      entry.setScheduledMicros(scheduledMicros);
    }
    nextCallIndex = (nextCallIndex + 1) % calls.size();
    return calls.get(nextCallIndex).sendRequest(entry);
  }

  private Call createCall(Application application, Phasegate client) {
    Format<T> format = dataset.definition.format();
    if (operation == Operation.CACHED_READ) {
      return createCachedRead(client);
    }
    if (operation == Operation.ENQUEUE) {
      Queue<T> queue = client.getQueue(format, dataset.definition.name());
      if (application.spec.task() instanceof Task.Serve serve && serve.poolSize() > 0) {
        return createWrite(
            entry -> {
              T value = createValue(entry);
              return application.sqlTransactions.commitWrite(client, () -> queue.enqueue(value));
            });
      }
      return createWrite(entry -> queue.enqueueAsync(createValue(entry)));
    }
    if (dataset.definition instanceof Dataset.Rows) {
      Table<T> table = client.getTable(format);
      return createKeyValueCall(table::getAsync, table::putAsync, table::deleteAsync);
    }
    Cache<T> cache = client.getCache(format);
    return createKeyValueCall(cache::getAsync, cache::setAsync, cache::deleteAsync);
  }

  private Call createKeyValueCall(
      Function<String, CompletableFuture<ReadResult<T>>> read,
      BiFunction<String, T, CompletableFuture<WriteResult>> write,
      Function<String, CompletableFuture<WriteResult>> delete) {
    return switch (operation) {
      case TABLE_WRITE, CACHE_WRITE ->
          createWrite(entry -> write.apply(formatKey(entry), createValue(entry)));
      case TABLE_DELETE, CACHE_DELETE -> createWrite(entry -> delete.apply(formatKey(entry)));
      default ->
          entry ->
              read.apply(formatKey(entry))
                  .thenAccept(result -> dataset.completeRead(entry, result));
    };
  }

  private Call createWrite(Function<HistoryEntry, CompletableFuture<WriteResult>> write) {
    return entry -> write.apply(entry).thenAccept(result -> dataset.completeWrite(entry, result));
  }

  private Call createCachedRead(Phasegate client) {
    ReadThroughCache<T> cache = getReadThroughCache(client);
    return entry ->
        cache.lookUpAsync(formatKey(entry)).thenAccept(lookup -> completeLookup(entry, lookup));
  }

  private void completeLookup(HistoryEntry entry, ReadThroughCache.Lookup<T> lookup) {
    if (lookup.cacheHit()) {
      entry.markCacheHit();
    } else if (dataset.definition instanceof Dataset.DerivedEntries
        && lookup.result() instanceof ReadResult.Value<T> derived) {
      // The stored version is that of the source row, which has another format.
      dataset.completeWithValue(entry, derived.value(), /* storedVersion= */ 0);
      return;
    }
    dataset.completeRead(entry, lookup.result());
  }

  private ReadThroughCache<T> getReadThroughCache(Phasegate client) {
    return dataset.definition instanceof Dataset.DerivedEntries<?, T> derived
        ? getDerivedCache(client, derived)
        : client.getReadThroughCache(
            dataset.definition.format(), Application.getCacheKeyPrefix(dataset.definition));
  }

  private <R> ReadThroughCache<T> getDerivedCache(
      Phasegate client, Dataset.DerivedEntries<R, T> derived) {
    return client.getReadThroughCache(
        derived.source().format(),
        derived.format(),
        Application.getCacheKeyPrefix(derived),
        derived.derivation());
  }

  private String formatKey(HistoryEntry entry) {
    return dataset.formatKey(entry.getKey());
  }

  private T createValue(HistoryEntry entry) {
    return dataset.createValue(entry.getKey(), entry.getWriteId(0));
  }
}
