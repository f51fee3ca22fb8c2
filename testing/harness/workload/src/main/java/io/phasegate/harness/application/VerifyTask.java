package io.phasegate.harness.application;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.table.Table;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.TableStore;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.WriteIds;
import io.phasegate.harness.spec.Task;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.protocol.Row;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link Task.Verify}. With a single slice it pages through the table, which is far cheaper
 * than point reads. It then reads each expected key that the pages did not contain.
 */
final class VerifyTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(VerifyTask.class);
  private static final int PAGE_BYTES = 1 << 20;
  private static final int READ_BATCH_SIZE = 256;

  /** Records one row of a page, and returns its key. */
  private interface RowRecorder {
    long recordRow(Row row, long invokedMicros);
  }

  private final Application application;
  private final Session session;
  private final int threadCount;
  private final int sampleInterval;
  private final boolean checksums;

  VerifyTask(Application application, Session session, Task.Verify task) {
    this.application = application;
    this.session = session;
    threadCount = task.threadCount();
    sampleInterval = task.sampleInterval();
    checksums = task.checksums();
  }

  void verifyDatasets() throws IOException, InterruptedException {
    readDatasets();
    if (checksums) {
      new ExpectedRanges(application, session).recordRanges();
      new ShardScanner(application, session, threadCount).scanAssignedShards();
    }
  }

  private void readDatasets() throws IOException, InterruptedException {
    for (RecordedDataset<?> dataset : application.datasets) {
      long startNanos = System.nanoTime();
      if (dataset.definition instanceof Dataset.Rows) {
        verifyRows(dataset);
      } else if (dataset.definition instanceof Dataset.Messages<?> messages) {
        verifyEffects(dataset, messages.effect());
      } else if (dataset.definition instanceof Dataset.CacheEntries) {
        verifyCacheEntries(dataset);
      }
      LOGGER.info(
          "Read dataset={} in durationMillis={}",
          dataset.definition.name(),
          (System.nanoTime() - startNanos) / 1_000_000);
    }
  }

  private <T> void verifyCacheEntries(RecordedDataset<T> dataset)
      throws IOException, InterruptedException {
    Cache<T> cache = session.client().getCache(dataset.definition.format());
    readRemainingKeys(
        selectKeys(dataset, Operation.CACHE_WRITE, Operation.CACHE_DELETE),
        createRead(dataset, Operation.CACHE_READ, cache::getAsync));
  }

  private <T> void verifyRows(RecordedDataset<T> dataset) throws IOException, InterruptedException {
    Format<T> format = dataset.definition.format();
    ExpectedKeys keys = selectKeys(dataset, Operation.TABLE_WRITE, Operation.TABLE_DELETE);
    listRows(
        format,
        keys,
        (row, invokedMicros) -> {
          long key = dataset.parseKey(row.getKey());
          dataset.completeRead(
              dataset.beginEntry(Operation.TABLE_READ, key, WriteIds.ABSENT, invokedMicros),
              decodeRow(format, row));
          return key;
        });
    readRemainingKeys(
        keys,
        createRead(dataset, Operation.TABLE_READ, session.client().getTable(format)::getAsync));
  }

  private <E> void verifyEffects(RecordedDataset<?> dataset, Dataset.Effect<E> effect)
      throws IOException, InterruptedException {
    ExpectedKeys keys =
        new ExpectedKeys(
            dataset, sampleInterval, listWrittenKeys(dataset, List.of(Operation.ENQUEUE)));
    listRows(
        effect.format(),
        keys,
        (row, invokedMicros) -> {
          ReadResult<E> result = decodeRow(effect.format(), row);
          long key = effect.messageKeyReader().applyAsLong(result.getOrThrow().orElseThrow());
          completeEffectRead(
              dataset.beginEntry(Operation.EFFECT_READ, key, WriteIds.ABSENT, invokedMicros),
              effect,
              result);
          return key;
        });
    Table<E> table = session.client().getTable(effect.format());
    readRemainingKeys(
        keys,
        key -> {
          HistoryEntry entry = dataset.beginEntry(Operation.EFFECT_READ, key, WriteIds.ABSENT);
          return table
              .getAsync(effect.rowKey().apply(key))
              .thenAccept(result -> completeEffectRead(entry, effect, result));
        });
  }

  private <E> void completeEffectRead(
      HistoryEntry entry, Dataset.Effect<E> effect, ReadResult<E> result) {
    try {
      result
          .getOrThrow()
          .ifPresent(row -> entry.setWriteId(0, effect.countReader().applyAsInt(row)));
      application.recorder.completeEntry(entry, null);
    } catch (PhasegateException e) {
      application.recorder.completeEntry(entry, e);
    }
  }

  private static <T> LongFunction<CompletableFuture<?>> createRead(
      RecordedDataset<T> dataset,
      Operation operation,
      Function<String, CompletableFuture<ReadResult<T>>> read) {
    return key -> {
      HistoryEntry entry = dataset.beginEntry(operation, key, WriteIds.ABSENT);
      return read.apply(dataset.formatKey(key))
          .thenAccept(result -> dataset.completeRead(entry, result));
    };
  }

  static <T> ReadResult<T> decodeRow(Format<T> format, Row row) {
    try {
      return new ReadResult.Value<>(
          format.decode(row.getEnvelope()), row.getRevision(), row.getEnvelope().getVersion());
    } catch (PhasegateException e) {
      return ReadResult.fromError(e);
    }
  }

  private void listRows(Format<?> format, ExpectedKeys keys, RowRecorder recorder)
      throws InterruptedException {
    if (application.spec.data().slice().count() > 1 || sampleInterval > 1) {
      return;
    }
    TableStore table = application.stores.getTable();
    ParallelRanges.processRanges(
        0,
        table.getShardCount(),
        1,
        threadCount,
        (shard, endShard) ->
            DirectRequests.listRows(
                session,
                table,
                shard,
                format,
                PAGE_BYTES,
                (rows, invokedMicros) ->
                    keys.markListed(
                        rows.stream()
                            .mapToLong(row -> recorder.recordRow(row, invokedMicros))
                            .toArray())));
  }

  private void readRemainingKeys(ExpectedKeys keys, LongFunction<CompletableFuture<?>> read)
      throws InterruptedException {
    ParallelRanges.processRanges(
        0,
        keys.getCount(),
        READ_BATCH_SIZE,
        threadCount,
        (start, end) ->
            keys.getUnlistedKeys(start, end)
                .mapToObj(read)
                .toList()
                .forEach(CompletableFuture::join));
  }

  /** Selects every key, or a sample together with the keys of the {@code writes}. */
  private ExpectedKeys selectKeys(RecordedDataset<?> dataset, Operation... writes)
      throws IOException {
    return new ExpectedKeys(
        dataset,
        sampleInterval,
        sampleInterval == 1 ? new long[0] : listWrittenKeys(dataset, List.of(writes)));
  }

  private long[] listWrittenKeys(RecordedDataset<?> dataset, List<Operation> writes)
      throws IOException {
    LongStream.Builder keys = LongStream.builder();
    application.forEachEarlierEntry(
        dataset,
        entry -> {
          if (writes.contains(entry.getOperation())) {
            keys.add(entry.getKey());
          }
        });
    return keys.build().distinct().toArray();
  }
}
