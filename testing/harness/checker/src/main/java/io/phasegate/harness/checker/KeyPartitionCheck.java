package io.phasegate.harness.checker;

import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.Outcome;
import io.phasegate.harness.spec.KeySlice;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the reads of the keys that hash to one partition. It scans the histories three times and
 * keeps only this partition's writes on the heap, so the partition count bounds the memory.
 */
final class KeyPartitionCheck {
  static final Set<Operation> WRITES =
      EnumSet.of(
          Operation.TABLE_WRITE,
          Operation.TABLE_DELETE,
          Operation.CACHE_WRITE,
          Operation.CACHE_DELETE,
          Operation.ENQUEUE,
          Operation.STALE_WRITE);
  static final Set<Operation> READS =
      EnumSet.of(
          Operation.TABLE_READ,
          Operation.CACHED_READ,
          Operation.CACHE_READ,
          Operation.CONSUME,
          Operation.EFFECT_READ);
  private static final Set<Operation> OBSERVATIONS =
      EnumSet.of(Operation.TABLE_READ, Operation.CACHE_READ, Operation.CONSUME);

  /** A successful LOAD or DRAIN, which concerns every partition. */
  record DatasetEntry(String dataset, HistoryEntry entry) {}

  private interface Visitor {
    void visitEntry(DatasetModel model, ProcessHistory process, HistoryEntry entry);
  }

  private final List<ProcessHistory> processes;
  private final KeySlice slice;
  private final FaultLog faults;
  private final int partition;
  private final int partitionCount;
  private final Map<String, DatasetModel> models = new HashMap<>();
  private final IdentityHashMap<ProcessHistory, Long> killMicrosByProcess = new IdentityHashMap<>();
  private final Findings findings = new Findings();

  KeyPartitionCheck(
      List<ProcessHistory> processes,
      KeySlice slice,
      FaultLog faults,
      int partition,
      int partitionCount) {
    this.processes = processes;
    this.slice = slice;
    this.faults = faults;
    this.partition = partition;
    this.partitionCount = partitionCount;
  }

  Findings checkKeys(List<DatasetEntry> datasetEntries) {
    datasetEntries.forEach(entry -> getModel(entry.dataset()).addDatasetEntry(entry.entry()));
    scanEntries(
        WRITES,
        (model, process, entry) ->
            model.addWrite(
                entry,
                killMicrosByProcess.computeIfAbsent(
                    process, unused -> faults.findKillMicros(process.getName()))));
    scanEntries(OBSERVATIONS, (model, process, entry) -> model.addObservation(entry));
    scanEntries(
        READS,
        (model, process, entry) -> {
          if (entry.getOperation() == Operation.EFFECT_READ) {
            model.checkEffect(process, entry);
          } else {
            model.checkRead(process, entry);
          }
        });
    models
        .values()
        .forEach(model -> findings.addCount("unverifiedKeyCount", model.countUnverifiedKeys()));
    return findings;
  }

  private void scanEntries(Set<Operation> operations, Visitor visitor) {
    for (ProcessHistory process : processes) {
      List<DatasetModel> processModels =
          process.description().datasets().stream()
              .map(dataset -> getModel(dataset.name()))
              .toList();
      process.forEachEntry(
          entry -> {
            // A worker also receives the messages of other slices, whose enqueues are not here.
            if (isInPartition(entry.getKey())
                && operations.contains(entry.getOperation())
                && (entry.getOutcome() == Outcome.OK || WRITES.contains(entry.getOperation()))
                && slice.containsKey(entry.getKey())) {
              visitor.visitEntry(processModels.get(entry.getDataset()), process, entry);
            }
          });
    }
  }

  private boolean isInPartition(long key) {
    long hash = (key * 0x9E3779B97F4A7C15L) >>> 32;
    return (hash * partitionCount) >>> 32 == partition;
  }

  private DatasetModel getModel(String dataset) {
    return models.computeIfAbsent(dataset, unused -> new DatasetModel(slice, faults, findings));
  }
}
