package io.phasegate.harness.checker;

import io.phasegate.harness.history.Event.FaultKind;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The result of one pass over the history of one process. */
final class ProcessScan {
  final Findings findings = new Findings();
  final Map<Long, Session> sessions = new HashMap<>();
  final List<KeyPartitionCheck.DatasetEntry> datasetEntries = new ArrayList<>();
  final Map<Long, Map<String, Long>> convertedCountsByEpoch = new HashMap<>();
  final Map<Long, Map<String, HostReport.StagedBatches>> stagedBatchesByEpoch = new HashMap<>();
  final LatencyStatistics latencies = new LatencyStatistics();
  final HitRatioStatistics hitRatios = new HitRatioStatistics();

  /** The number of field groups written, which determines the memory of the key check. */
  long groupWriteCount;

  private final ProcessHistory process;
  private final OperationCheck operationCheck;
  private final PhaseWindows windows;
  private final FaultWindows faultWindows;
  private final long killedMicros;

  private ProcessScan(
      ProcessHistory process, Timeline timeline, FaultLog faults, PhaseWindows windows) {
    this.process = process;
    this.windows = windows;
    faultWindows = new FaultWindows(timeline, faults);
    operationCheck = new OperationCheck(process, timeline, faults, windows, findings);
    killedMicros =
        faults.getFaults(process.getName(), FaultKind.KILL).stream()
            .mapToLong(fault -> fault.start().timeMicros())
            .min()
            .orElse(Long.MAX_VALUE);
  }

  static ProcessScan scanHistory(
      ProcessHistory process, Timeline timeline, FaultLog faults, PhaseWindows windows) {
    ProcessScan scan = new ProcessScan(process, timeline, faults, windows);
    process.forEachEntry(scan::addEntry);
    scan.operationCheck.addCounters();
    return scan;
  }

  private void addEntry(HistoryEntry entry) {
    operationCheck.checkEntry(entry);
    if (entry.isMeasured() && operationCheck.isHealthy(entry)) {
      latencies.addEntry(entry, windows, faultWindows);
      hitRatios.addEntry(entry);
    }
    switch (entry.getOperation()) {
      case SESSION_OPEN, SESSION_ADOPT, SESSION_CLOSE ->
          sessions
              .computeIfAbsent(entry.getKey(), index -> new Session(process, index, killedMicros))
              .addEntry(entry);
      case LOAD, DRAIN -> {
        if (entry.getOutcome() == Outcome.OK) {
          datasetEntries.add(
              new KeyPartitionCheck.DatasetEntry(process.getDataset(entry).name(), entry));
        }
      }
      case CONVERT ->
          convertedCountsByEpoch
              .computeIfAbsent(entry.getEpoch(), unused -> new HashMap<>())
              .merge(process.getDataset(entry).format(), entry.getKey(), Long::sum);
      case STAGE ->
          stagedBatchesByEpoch
              .computeIfAbsent(entry.getEpoch(), unused -> new HashMap<>())
              .merge(
                  process.getDataset(entry).format(),
                  new HostReport.StagedBatches(
                      entry.getKey(), entry.getCompletedMicros(), entry.getCompletedMicros()),
                  HostReport.StagedBatches::mergeWith);
      default -> {
        if (KeyPartitionCheck.WRITES.contains(entry.getOperation())) {
          groupWriteCount += Integer.bitCount(entry.getGroupMask());
        }
      }
    }
  }
}
