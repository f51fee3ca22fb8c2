package io.phasegate.harness.application;

import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.Outcome;
import io.phasegate.harness.spec.DataSpec;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.RecordSeed;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.QueuePartition;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Generates the keys and values of a dataset, verifies what is read, and records both. */
final class RecordedDataset<T> {
  private static final int ORDINAL_DIGITS = 10;

  final Dataset<T> definition;

  /** The number of keys in this process's slice. */
  final int sliceSize;

  private final int index;
  private final DataSpec data;
  private final Recorder recorder;

  RecordedDataset(Dataset<T> definition, int index, DataSpec data, Recorder recorder) {
    this.definition = definition;
    this.index = index;
    this.data = data;
    this.recorder = recorder;
    sliceSize = data.getSliceSize(definition.name());
  }

  long getKey(long ordinal) {
    return data.slice().getKey(ordinal);
  }

  LongStream getKeys(int firstOrdinal, int endOrdinal) {
    return LongStream.range(firstOrdinal, endOrdinal).map(this::getKey);
  }

  /** Returns a store key that sorts by slice and ordinal, so bulk loads write disjoint ranges. */
  String formatKey(long key) {
    String ordinal = Long.toString(key / data.slice().count());
    return data.slice().index() + "-" + "0".repeat(ORDINAL_DIGITS - ordinal.length()) + ordinal;
  }

  long parseKey(String storeKey) {
    int ordinalIndex = storeKey.length() - ORDINAL_DIGITS;
    return Long.parseLong(storeKey, ordinalIndex, storeKey.length(), 10) * data.slice().count()
        + Integer.parseInt(storeKey, 0, ordinalIndex - 1, 10);
  }

  QueuePartition getPartition(int shard) {
    return QueuePartition.newBuilder()
        .setShard(shard)
        .setFormat(definition.format().getName())
        .setQueue(definition.name())
        .build();
  }

  T createValue(long key, long writeId) {
    long[] writeIds = new long[HistoryEntry.MAX_FIELD_GROUPS];
    Arrays.fill(writeIds, writeId);
    return generateValue(key, writeIds);
  }

  Envelope createEnvelope(long key, long writeId, FleetState state) {
    Format<T> format = definition.format();
    return format.encode(
        createValue(key, writeId), state.getFormatsOrThrow(format.getName()), null);
  }

  HistoryEntry beginEntry(Operation operation, long key, long writeId) {
    return beginEntry(operation, key, writeId, recorder.clock.getMicros());
  }

  HistoryEntry beginEntry(Operation operation, long key, long writeId, long invokedMicros) {
    int groupMask =
        switch (operation) {
          case TABLE_DELETE, CACHE_DELETE -> HistoryEntry.ALL_FIELD_GROUPS;
          case EFFECT_READ -> 1;
          default -> definition.model().getGroupMask();
        };
    return recorder.beginEntry(operation, index, key, groupMask, writeId, invokedMicros);
  }

  void completeEntry(HistoryEntry entry, @Nullable Throwable error) {
    recorder.completeEntry(entry, error);
  }

  void completeWrite(HistoryEntry entry, WriteResult result) {
    try {
      result.getOrThrow();
    } catch (PhasegateException e) {
      completeEntry(entry, e);
      return;
    }
    WriteResult.Acknowledged acknowledged = (WriteResult.Acknowledged) result;
    entry.setEpoch(acknowledged.epoch());
    entry.setVersion(acknowledged.storedVersion());
    completeEntry(entry, null);
  }

  void completeRead(HistoryEntry entry, ReadResult<T> result) {
    if (result instanceof ReadResult.Refusal<T> refusal) {
      completeEntry(entry, new PhasegateException(refusal.code(), refusal.message()));
    } else if (result instanceof ReadResult.Value<T> found) {
      if (entry.getOperation() == Operation.CACHE_READ) {
        entry.markCacheHit();
      }
      completeWithValue(entry, found.value(), found.storedVersion());
    } else {
      completeEntry(entry, null);
    }
  }

  /** Records the write IDs of {@code actual}, and whether they generate every one of its fields. */
  void completeWithValue(HistoryEntry entry, T actual, int storedVersion) {
    long[] writeIds = definition.model().getWriteIds(actual);
    for (int group = 0; group < writeIds.length; group++) {
      if (entry.hasGroup(group)) {
        entry.setWriteId(group, writeIds[group]);
      }
    }
    entry.setVersion(storedVersion);
    T expected = generateValue(entry.getKey(), writeIds);
    if (expected.equals(actual)) {
      completeEntry(entry, null);
    } else {
      entry.complete(Outcome.CORRUPT, recorder.clock.getMicros());
      recorder.logError(entry, () -> "expected=" + expected + " actual=" + actual);
    }
  }

  T generateValue(long key, long[] writeIds) {
    return definition
        .model()
        .createValue(new RecordSeed(key, writeIds, data.medianValueBytes(), data.maxValueBytes()));
  }
}
