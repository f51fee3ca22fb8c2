package io.phasegate.harness.application;

import io.phasegate.client.result.ReadResult;
import io.phasegate.client.table.Table;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.RangeDigests;
import io.phasegate.harness.history.WriteIds;
import io.phasegate.harness.spec.KeySlice;
import io.phasegate.harness.workload.Dataset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Derives the digests that the scans of all shards must find for this process's slice. */
final class ExpectedRanges {
  private static final int READ_BATCH_SIZE = 256;

  private final Application application;
  private final Session session;
  private final KeySlice slice;

  ExpectedRanges(Application application, Session session) {
    this.application = application;
    this.session = session;
    slice = application.spec.data().slice();
  }

  void recordRanges() throws IOException {
    for (RecordedDataset<?> dataset : application.datasets) {
      if (dataset.definition instanceof Dataset.Rows) {
        recordRows(dataset);
      } else if (dataset.definition instanceof Dataset.Messages) {
        recordMessages(dataset);
      }
    }
  }

  private void recordRows(RecordedDataset<?> dataset) throws IOException {
    int readableGroupMask = dataset.definition.model().getGroupMask();
    BitSet writtenOrdinals = new BitSet();
    long[] loadedWriteIds = new long[HistoryEntry.MAX_FIELD_GROUPS];
    application.forEachEarlierEntry(
        dataset,
        entry -> {
          switch (entry.getOperation()) {
            case LOAD ->
                Arrays.setAll(
                    loadedWriteIds,
                    group ->
                        (entry.getGroupMask() & readableGroupMask & (1 << group)) != 0
                            ? WriteIds.BULK_LOAD
                            : WriteIds.ABSENT);
            case TABLE_WRITE, TABLE_DELETE ->
                writtenOrdinals.set(Math.toIntExact(entry.getKey() / slice.count()));
            default -> {}
          }
        });

    RangeDigests digests = new RangeDigests(slice.count());
    int loadedCount = loadedWriteIds[0] == WriteIds.BULK_LOAD ? dataset.sliceSize : 0;
    for (int ordinal = 0; ordinal < loadedCount; ordinal++) {
      if (!writtenOrdinals.get(ordinal)) {
        digests.addRecord(dataset.getKey(ordinal), loadedWriteIds);
      }
    }
    List<Long> writtenKeys = writtenOrdinals.stream().mapToObj(dataset::getKey).toList();
    for (int start = 0; start < writtenKeys.size(); start += READ_BATCH_SIZE) {
      addCurrentRows(
          dataset,
          writtenKeys.subList(start, Math.min(writtenKeys.size(), start + READ_BATCH_SIZE)),
          digests);
    }
    recordRange(dataset, digests, List.of());
  }

  /** The reads enter the history, so the checker compares them with the writes to {@code keys}. */
  private <T> void addCurrentRows(
      RecordedDataset<T> dataset, List<Long> keys, RangeDigests digests) {
    Table<T> table = session.client().getTable(dataset.definition.format());
    List<HistoryEntry> entries =
        keys.stream()
            .map(key -> dataset.beginEntry(Operation.TABLE_READ, key, WriteIds.ABSENT))
            .toList();
    List<CompletableFuture<ReadResult<T>>> reads =
        keys.stream().map(key -> table.getAsync(dataset.formatKey(key))).toList();
    for (int index = 0; index < keys.size(); index++) {
      ReadResult<T> result = reads.get(index).join();
      dataset.completeRead(entries.get(index), result);
      if (result instanceof ReadResult.Value<T> row) {
        digests.addRecord(keys.get(index), dataset.definition.model().getWriteIds(row.value()));
      }
    }
  }

  private void recordMessages(RecordedDataset<?> dataset) throws IOException {
    RangeDigests digests = new RangeDigests(slice.count());
    List<Long> optionalKeys = new ArrayList<>();
    application.forEachEarlierEntry(
        dataset,
        entry -> {
          if (entry.getOperation() == Operation.LOAD) {
            dataset.getKeys(0, dataset.sliceSize).forEach(digests::addRecord);
          } else if (entry.getOperation() == Operation.ENQUEUE) {
            switch (entry.getOutcome()) {
              case OK -> digests.addRecord(entry.getKey());
              case REFUSED -> {}
              default -> optionalKeys.add(entry.getKey());
            }
          }
        });
    recordRange(dataset, digests, optionalKeys);
  }

  private void recordRange(
      RecordedDataset<?> dataset, RangeDigests digests, List<Long> optionalKeys) {
    application.recorder.appendEvent(
        micros ->
            new Event.RangeExpected(
                micros,
                dataset.definition.name(),
                dataset.definition instanceof Dataset.Messages,
                slice,
                digests.getDigest(slice.index()),
                optionalKeys));
  }
}
