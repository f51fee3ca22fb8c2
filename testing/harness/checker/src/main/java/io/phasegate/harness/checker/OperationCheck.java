package io.phasegate.harness.checker;

import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.Outcome;
import io.phasegate.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks what one entry of one process shows by itself: P1, P4, P8 and corrupt values (P2). */
final class OperationCheck {
  static final String OPERATION_COUNT = "operationCount";
  static final String STALE_ATTEMPT_COUNT = "staleWriteAttemptCount";
  static final String STALE_ACCEPTED_COUNT = "staleWriteAcceptedCount";

  private final ProcessHistory process;
  private final PhaseWindows windows;
  private final Findings findings;
  private final List<FaultLog.Fault> impairments;
  private final List<List<Integer>> versionsByDataset;
  private final List<Event.StateReceived> states;
  private final NavigableMap<Long, Long> completionMicrosByEpoch = new TreeMap<>();
  private final long excludedFromMicros;
  private final long outdatedFromMicros;
  private final long[] operationCounts = new long[Operation.values().length];

  OperationCheck(
      ProcessHistory process,
      Timeline timeline,
      FaultLog faults,
      PhaseWindows windows,
      Findings findings) {
    this.windows = windows;
    this.process = process;
    this.findings = findings;
    impairments = faults.getImpairments(process.getName());
    versionsByDataset =
        process.description().datasets().stream()
            .map(
                dataset ->
                    process.description().capabilities().getOrDefault(dataset.format(), List.of()))
            .toList();
    states = timeline.getEvents(Event.StateReceived.class);
    for (Event.PhaseObserved phase : timeline.getEvents(Event.PhaseObserved.class)) {
      completionMicrosByEpoch.putIfAbsent(phase.completedEpoch(), phase.timeMicros());
    }
    outdatedFromMicros =
        timeline.getEvents(Event.UpgradeFinalized.class).stream()
            .filter(upgrade -> upgrade.outdatedProcesses().contains(process.getName()))
            .mapToLong(Event.UpgradeFinalized::timeMicros)
            .min()
            .orElse(Long.MAX_VALUE);
    excludedFromMicros =
        states.stream()
            .filter(state -> !process.isCapable(state.formats()))
            .flatMapToLong(
                state ->
                    faults
                        .findEvictionMicros(
                            process.getName(), state.timeMicros(), /* minimumPauseMicros= */ 0)
                        .stream())
            .reduce(outdatedFromMicros, Math::min);
  }

  /**
   * Returns whether the process was healthy throughout {@code entry}. A process that was evicted
   * while the fleet moved beyond its codecs or its build of Phasegate is not admitted again.
   */
  boolean isHealthy(HistoryEntry entry) {
    return !FaultLog.mayAffect(impairments, entry.getInvokedMicros(), entry.getCompletedMicros())
        && entry.getInvokedMicros() < excludedFromMicros;
  }

  @SuppressWarnings("EnumOrdinal") // An EnumMap would box a counter for every entry.
  void checkEntry(HistoryEntry entry) {
    Operation operation = entry.getOperation();
    operationCounts[operation.ordinal()]++;
    if (operation == Operation.STALE_WRITE) {
      checkInjectedStaleWrite(entry);
      return;
    }
    if (KeyPartitionCheck.READS.contains(operation)) {
      checkDecoding(entry);
    } else if (KeyPartitionCheck.WRITES.contains(operation)
        && entry.getInvokedMicros() > outdatedFromMicros) {
      checkOutdatedWrite(entry);
    } else if (KeyPartitionCheck.WRITES.contains(operation) && entry.getOutcome() == Outcome.OK) {
      checkWriteEpoch(entry);
    }
    if (isDeclaredOverload(entry)) {
      findings.addCount("overloadedErrorCount", 1);
    } else if ((entry.isFailed() || entry.getOutcome() == Outcome.PENDING)
        && isHealthy(entry)
        && !isExpectedRefusal(entry)) {
      addViolation(Promise.P8, entry, "the process was healthy");
    }
  }

  @SuppressWarnings("EnumOrdinal")
  void addCounters() {
    for (Operation operation : Operation.values()) {
      long count = operationCounts[operation.ordinal()];
      findings.addCount(operation.name(), count);
      if (KeyPartitionCheck.READS.contains(operation)
          || KeyPartitionCheck.WRITES.contains(operation)) {
        findings.addCount(OPERATION_COUNT, count);
      }
    }
  }

  private void checkDecoding(HistoryEntry read) {
    if (read.getOutcome() == Outcome.CORRUPT) {
      addViolation(
          Promise.P2,
          read,
          "a field differs from what was written; the process's log has the value");
    } else if (read.isFailed() && read.getErrorCode() == ErrorCode.CONVERSION_FAILED) {
      addViolation(Promise.P1, read, "the record could not be decoded");
    } else if (read.getVersion() != 0
        && !versionsByDataset.get(read.getDataset()).contains(read.getVersion())) {
      addViolation(Promise.P1, read, "the build has no codec for this version");
    }
  }

  private void checkWriteEpoch(HistoryEntry write) {
    Map.Entry<Long, Long> completion = completionMicrosByEpoch.higherEntry(write.getEpoch());
    if (completion != null && completion.getValue() < write.getInvokedMicros()) {
      countAcceptedStaleWrite(
          write,
          "epoch=" + completion.getKey() + " was complete at timeMicros=" + completion.getValue());
    }
  }

  private void checkOutdatedWrite(HistoryEntry write) {
    if (write.getOutcome() == Outcome.OK) {
      countAcceptedStaleWrite(write, "its build lacks the finalized cluster version");
    } else if (write.isFailed() && write.getErrorCode() == ErrorCode.NOT_ADMITTED) {
      findings.addCount("outdatedWriteCount", 1);
    }
  }

  private void checkInjectedStaleWrite(HistoryEntry write) {
    if (write.getOutcome() == Outcome.OK) {
      countAcceptedStaleWrite(write, "a store accepted it");
    } else if (write.isFailed() && write.getErrorCode() == ErrorCode.STALE_EPOCH) {
      findings.addCount(STALE_ATTEMPT_COUNT, 1);
    }
  }

  private void countAcceptedStaleWrite(HistoryEntry write, String reason) {
    findings.addCount(STALE_ATTEMPT_COUNT, 1);
    findings.addCount(STALE_ACCEPTED_COUNT, 1);
    addViolation(Promise.P4, write, reason);
  }

  private boolean isDeclaredOverload(HistoryEntry entry) {
    return entry.isFailed()
        && entry.getErrorCode() == ErrorCode.OVERLOADED
        && (windows.isOverloaded(entry.getInvokedMicros())
            || windows.isOverloaded(entry.getCompletedMicros()));
  }

  private boolean isExpectedRefusal(HistoryEntry entry) {
    return entry.getOperation() == Operation.SESSION_OPEN
        && entry.isFailed()
        && entry.getErrorCode() == ErrorCode.NOT_ADMITTED
        && states.stream().anyMatch(state -> !process.isCapable(state.formats()));
  }

  private void addViolation(Promise promise, HistoryEntry entry, String reason) {
    findings.addViolation(
        promise, entry.getInvokedMicros(), () -> process.describeEntry(entry) + ": " + reason);
  }
}
