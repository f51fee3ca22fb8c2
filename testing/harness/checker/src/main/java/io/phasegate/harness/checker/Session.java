package io.phasegate.harness.checker;

import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.Outcome;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The lifetime of one session, as its process recorded it. */
final class Session {
  final ProcessHistory process;
  final long index;
  final NavigableMap<Long, Long> adoptedMicrosByEpoch = new TreeMap<>();
  long admittedMicros = Long.MAX_VALUE;
  long openedMicros;

  /** When the session began to close, or its process was killed. */
  long endMicros;

  Session(ProcessHistory process, long index, long killedMicros) {
    this.process = process;
    this.index = index;
    endMicros = killedMicros;
  }

  void addEntry(HistoryEntry entry) {
    if (entry.getOperation() == Operation.SESSION_ADOPT) {
      if (entry.getOutcome() == Outcome.OK) {
        adoptedMicrosByEpoch.putIfAbsent(entry.getEpoch(), entry.getInvokedMicros());
      }
    } else if (entry.getOperation() == Operation.SESSION_CLOSE) {
      endMicros = Math.min(endMicros, entry.getInvokedMicros());
    } else if (entry.getOutcome() == Outcome.OK) {
      admittedMicros = entry.getCompletedMicros();
      openedMicros = entry.getInvokedMicros();
    }
  }

  boolean wasAdmitted() {
    return admittedMicros <= endMicros
        && admittedMicros != Long.MAX_VALUE
        && !adoptedMicrosByEpoch.isEmpty();
  }

  long getFirstEpoch() {
    return adoptedMicrosByEpoch.firstKey();
  }

  @Override
  public String toString() {
    return "session=%d of process=%s (build=%s, admittedMicros=%d)"
        .formatted(index, process.getName(), process.description().build(), admittedMicros);
  }
}
