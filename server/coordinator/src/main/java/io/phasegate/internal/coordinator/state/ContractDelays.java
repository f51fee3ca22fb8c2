package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.ContractDelayProgress;
import io.phasegate.internal.coordinator.log.CoordinatorSnapshot;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.protocol.Change;
import org.jspecify.annotations.Nullable;

/** How much of each contract delay has elapsed. No wall clock is involved, because it can jump. */
public final class ContractDelays {
  /** Null while the entries of release 0.1 are replayed, which compared wall clock times. */
  private @Nullable ContractDelayProgress progress;

  ContractDelays(CoordinatorSnapshot snapshot) {
    progress = snapshot.hasContractDelayProgress() ? snapshot.getContractDelayProgress() : null;
  }

  public long getElapsedMillis(Change change) {
    return progress == null ? 0 : progress.getElapsedMillisOrDefault(change.getId(), 0);
  }

  /** Returns the time until a MIGRATED change may contract, at least 0. */
  public long getRemainingMillis(Change change, long wallClockMillis) {
    long migratedMillis = change.getTransitions(change.getTransitionsCount() - 1).getTimeMillis();
    long elapsedMillis =
        progress == null ? Math.max(0, wallClockMillis - migratedMillis) : getElapsedMillis(change);
    return Math.max(0, change.getContractDelayMillis() - elapsedMillis);
  }

  void beginTerm(LogCommand command) {
    if (progress == null && command.getMeasuresElapsedTime()) {
      progress = ContractDelayProgress.getDefaultInstance();
    }
  }

  void recordProgress(ContractDelayProgress newProgress) {
    progress = newProgress;
  }

  CoordinatorSnapshot.Builder addTo(CoordinatorSnapshot.Builder snapshot) {
    return progress == null ? snapshot : snapshot.setContractDelayProgress(progress);
  }
}
