package io.phasegate.harness.application;

import io.phasegate.client.result.ReadResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.QueueStore;
import io.phasegate.core.store.Stores;
import io.phasegate.core.store.TableStore;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.RangeDigests;
import io.phasegate.harness.history.WriteIds;
import io.phasegate.harness.spec.KeySlice;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.protocol.Row;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads every record of the shards that are assigned to this process's slice, compares each field
 * with the generator's, and logs the digests. A shard holds keys of every slice, so each record is
 * transferred once, and a machine calls only a few nodes.
 *
 * <p>A message counts once for each application of its effect, or once if it is queued and has no
 * effect yet. A lost message therefore lowers its slice's count, and a repeated one raises it.
 */
final class ShardScanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardScanner.class);
  private static final int PAGE_BYTES = 4 << 20;
  private static final int EFFECT_LISTING_THREAD_COUNT = 16;

  /** The digests omit every invalid record, and the history has this many as examples. */
  private static final int MAX_RECORDED_INVALID_COUNT = 1000;

  private final Application application;
  private final Session session;
  private final KeySlice slice;
  private final int threadCount;
  private final AtomicLong invalidCount = new AtomicLong();

  ShardScanner(Application application, Session session, int threadCount) {
    this.threadCount = threadCount;
    this.application = application;
    this.session = session;
    slice = application.spec.data().slice();
  }

  void scanAssignedShards() throws InterruptedException {
    try (Stores stores = application.openDirectStores()) {
      for (RecordedDataset<?> dataset : application.datasets) {
        if (dataset.definition instanceof Dataset.Rows) {
          List<Integer> shards = selectShards(stores.getTable(), 0);
          ParallelRanges.processRanges(
              0,
              shards.size(),
              1,
              threadCount,
              (index, endIndex) -> scanRows(stores.getTable(), shards.get(index), dataset));
        } else if (dataset.definition instanceof Dataset.Messages) {
          scanMessages(stores, dataset);
        }
      }
    }
  }

  private List<Integer> selectShards(FencedStore store, int firstSliceIndex) {
    return IntStream.range(0, store.getShardCount())
        .filter(shard -> slice.containsKey((long) firstSliceIndex + shard))
        .boxed()
        .toList();
  }

  private <T> void scanRows(TableStore table, int shard, RecordedDataset<T> dataset) {
    RangeDigests digests = new RangeDigests(slice.count());
    Format<T> format = dataset.definition.format();
    DirectRequests.listRows(
        session,
        table,
        shard,
        format,
        PAGE_BYTES,
        (rows, invokedMicros) -> {
          for (Row row : rows) {
            long key = dataset.parseKey(row.getKey());
            findWriteIds(dataset, key, VerifyTask.decodeRow(format, row))
                .ifPresent(writeIds -> digests.addRecord(key, writeIds));
          }
        });
    recordScan(dataset, shard, digests, List.of());
  }

  private <T> void scanMessages(Stores stores, RecordedDataset<T> dataset)
      throws InterruptedException {
    Dataset.Messages<T> messages = (Dataset.Messages<T>) dataset.definition;
    int tableShardCount = stores.getTable().getShardCount();
    for (int shard : selectShards(stores.getTable(), 0)) {
      recordMessages(dataset, shard, listEffects(stores.getTable(), shard, messages.effect()));
    }

    List<Integer> queueShards = selectShards(stores.getQueue(), tableShardCount);
    Set<Long> handledKeys = ConcurrentHashMap.newKeySet();
    if (!queueShards.isEmpty()) {
      ParallelRanges.processRanges(
          0,
          tableShardCount,
          1,
          EFFECT_LISTING_THREAD_COUNT,
          (shard, endShard) ->
              listEffects(application.stores.getTable(), shard, messages.effect())
                  .forEach(handledKeys::add));
    }
    for (int shard : queueShards) {
      recordMessages(
          dataset,
          shard,
          listQueuedKeys(stores.getQueue(), shard, dataset, messages)
              .filter(key -> !handledKeys.contains(key)));
    }
  }

  /** Returns the key of a message once for each time that its effect was applied. */
  private <E> LongStream listEffects(TableStore table, int shard, Dataset.Effect<E> effect) {
    LongStream.Builder keys = LongStream.builder();
    DirectRequests.listRows(
        session,
        table,
        shard,
        effect.format(),
        PAGE_BYTES,
        (rows, invokedMicros) -> {
          for (Row row : rows) {
            E value = VerifyTask.decodeRow(effect.format(), row).getOrThrow().orElseThrow();
            for (int count = effect.countReader().applyAsInt(value); count > 0; count--) {
              keys.add(effect.messageKeyReader().applyAsLong(value));
            }
          }
        });
    return keys.build();
  }

  private <T> LongStream listQueuedKeys(
      QueueStore queue, int shard, RecordedDataset<T> dataset, Dataset.Messages<T> messages) {
    Format<T> format = messages.format();
    // A scan returns the records that lack its target version, so an unused one selects all.
    ScanRequest.Builder request =
        ScanRequest.newBuilder()
            .setShard(shard)
            .setFormat(format.getName())
            .setTargetVersion(Collections.max(format.getVersions()) + 1)
            .addAllReadableVersions(format.getVersions())
            .setMaxBytes(PAGE_BYTES);
    LongStream.Builder keys = LongStream.builder();
    do {
      ScanResponse page =
          DirectRequests.sendRequest(
                  session, header -> queue.scanRecords(request.setHeader(header).build()))
              .join();
      for (ScannedRecord message : page.getRecordsList()) {
        ReadResult<T> result =
            VerifyTask.decodeRow(
                format, Row.newBuilder().setEnvelope(message.getEnvelope()).build());
        long key =
            result instanceof ReadResult.Value<T> found
                ? messages.keyReader().applyAsLong(found.value())
                : 0;
        findWriteIds(dataset, key, result).ifPresent(writeIds -> keys.add(key));
      }
      request.getRangeBuilder().setStart(page.getNextStart());
    } while (!request.getRange().getStart().isEmpty());
    return keys.build();
  }

  /** Returns the write IDs that generate every field of a record, or records it as invalid. */
  private <T> Optional<long[]> findWriteIds(
      RecordedDataset<T> dataset, long key, ReadResult<T> result) {
    if (result instanceof ReadResult.Value<T> found) {
      long[] writeIds = dataset.definition.model().getWriteIds(found.value());
      if (dataset.generateValue(key, writeIds).equals(found.value())) {
        return Optional.of(writeIds);
      }
    }
    if (invalidCount.incrementAndGet() <= MAX_RECORDED_INVALID_COUNT) {
      Operation read =
          dataset.definition instanceof Dataset.Rows ? Operation.TABLE_READ : Operation.CONSUME;
      dataset.completeRead(dataset.beginEntry(read, key, WriteIds.ABSENT), result);
    }
    return Optional.empty();
  }

  private void recordMessages(RecordedDataset<?> dataset, int shard, LongStream keys) {
    long backlogSize =
        application.spec.data().recordCounts().getOrDefault(dataset.definition.name(), 0L);
    RangeDigests digests = new RangeDigests(slice.count());
    List<Long> enqueuedKeyDeltas = new ArrayList<>();
    long previousKey = 0;
    for (long key : keys.sorted().toArray()) {
      digests.addRecord(key);
      if (key >= backlogSize) {
        enqueuedKeyDeltas.add(key - previousKey);
        previousKey = key;
      }
    }
    recordScan(dataset, shard, digests, enqueuedKeyDeltas);
  }

  private void recordScan(
      RecordedDataset<?> dataset, int shard, RangeDigests digests, List<Long> enqueuedKeyDeltas) {
    LOGGER.info(
        "Scanned recordCount={} of dataset={} in shard={}",
        digests.listDigests().stream().mapToLong(RangeDigests.Digest::recordCount).sum(),
        dataset.definition.name(),
        shard);
    application.recorder.appendEvent(
        micros ->
            new Event.ShardScanned(
                micros, dataset.definition.name(), digests.listDigests(), enqueuedKeyDeltas));
  }
}
