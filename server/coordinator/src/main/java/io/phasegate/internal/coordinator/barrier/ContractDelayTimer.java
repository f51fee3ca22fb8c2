package io.phasegate.internal.coordinator.barrier;

import io.phasegate.internal.coordinator.log.ContractDelayProgress;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Phase;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Measures contract delays with the leader's monotonic clock, and records the progress in the log.
 * A leader change loses the unrecorded time, so a delay can end late but never early.
 */
public final class ContractDelayTimer {
  private static final long RECORD_INTERVAL_MILLIS = 10_000;

  private final LeaderTerm term;
  private final Map<Long, Long> startNanosByChangeId = new HashMap<>();
  private boolean appending;

  public ContractDelayTimer(LeaderTerm term) {
    this.term = term;
  }

  public void recordProgressIfDue() {
    ContractDelayProgress.Builder progress = ContractDelayProgress.newBuilder();
    boolean due = false;
    for (Change change : term.getState().getChanges().listUnfinishedChanges()) {
      if (change.getPhase() == Phase.MIGRATED) {
        long recordedMillis = term.getState().getContractDelays().getElapsedMillis(change);
        long startNanos =
            startNanosByChangeId.computeIfAbsent(
                change.getId(),
                id -> term.getNowNanos() - TimeUnit.MILLISECONDS.toNanos(recordedMillis));
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(term.getNowNanos() - startNanos);
        long delayMillis = change.getContractDelayMillis();
        progress.putElapsedMillis(change.getId(), elapsedMillis);
        due |=
            recordedMillis < delayMillis
                && elapsedMillis >= Math.min(delayMillis, recordedMillis + RECORD_INTERVAL_MILLIS);
      }
    }
    startNanosByChangeId.keySet().retainAll(progress.getElapsedMillisMap().keySet());
    if (due && !appending) {
      appending = true;
      term.appendCommand(LogCommand.newBuilder().setContractDelayProgress(progress))
          .whenComplete((result, error) -> appending = false);
    }
  }
}
