package io.phasegate.harness.checker;

import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Outcome;

/** A write to one field group, and the bounds that reads put on when its value was current. */
final class Write {
  final long writeId;
  final Outcome outcome;
  final long invokedMicros;

  /** The maximum value unless the write was acknowledged. */
  final long acknowledgedMicros;

  /** The write had taken effect by this time. */
  long appliedByMicros;

  /** The write's value was current at this time or later. */
  long currentAfterMicros;

  boolean observed;

  /** The call had returned, or its process had been killed, by this time. */
  long endMicros;

  private Write(long writeId, Outcome outcome, long invokedMicros, long acknowledgedMicros) {
    this.writeId = writeId;
    this.outcome = outcome;
    this.invokedMicros = invokedMicros;
    this.acknowledgedMicros = acknowledgedMicros;
    appliedByMicros = acknowledgedMicros;
    currentAfterMicros = invokedMicros;
  }

  static Write fromEntry(HistoryEntry entry, int group) {
    return new Write(
        entry.getWriteId(group),
        entry.getOutcome(),
        entry.getInvokedMicros(),
        entry.getOutcome() == Outcome.OK ? entry.getCompletedMicros() : Long.MAX_VALUE);
  }

  /** Creates the write that precedes all others: the bulk load, or the absence of a record. */
  static Write createInitial(long writeId) {
    return new Write(writeId, Outcome.OK, 0, 0);
  }

  /** Narrows the bounds with a linearizable read that returned this write's value. */
  void addLinearizableRead(HistoryEntry read) {
    appliedByMicros = Math.min(appliedByMicros, read.getCompletedMicros());
    currentAfterMicros = Math.max(currentAfterMicros, read.getInvokedMicros());
  }

  @Override
  public String toString() {
    return "writeId=%d (invokedMicros=%d, %s)"
        .formatted(
            writeId,
            invokedMicros,
            outcome == Outcome.OK
                ? "acknowledgedMicros=" + acknowledgedMicros
                : "outcome=" + outcome);
  }
}
