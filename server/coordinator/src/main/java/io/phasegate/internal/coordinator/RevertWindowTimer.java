package io.phasegate.internal.coordinator;

import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.WindowProgress;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.RevertWindow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Measures running revert windows on the leader's monotonic clock. A change of leader loses the
 * time since the last record, so a window can be longer than requested, and never shorter.
 */
final class RevertWindowTimer {
  private static final long RECORD_INTERVAL_MILLIS = 60_000;

  private final LeaderTerm term;
  private final Map<Long, Measurement> measurements = new HashMap<>();

  /** The progress that this leader first saw or last appended, and the time at which it did. */
  private record Measurement(WindowProgress progress, long timeNanos) {}

  RevertWindowTimer(LeaderTerm term) {
    this.term = term;
  }

  void recordElapsedTime() {
    List<Change> changes =
        term.getState().getChanges().listChangesInRevertWindow().stream()
            .filter(change -> change.getRevertWindow().getRunning())
            .toList();
    measurements.keySet().retainAll(changes.stream().map(Change::getId).toList());
    changes.forEach(this::measureWindow);
  }

  private void measureWindow(Change change) {
    RevertWindow window = change.getRevertWindow();
    long nowNanos = term.getNowNanos();
    Measurement last = measurements.get(change.getId());
    if (last == null || last.progress().getStartCount() != window.getStartCount()) {
      measurements.put(
          change.getId(),
          new Measurement(
              WindowProgress.newBuilder()
                  .setChangeId(change.getId())
                  .setStartCount(window.getStartCount())
                  .setElapsedMillis(window.getElapsedMillis())
                  .build(),
              nowNanos));
      return;
    }
    long remainingMillis = window.getDurationMillis() - last.progress().getElapsedMillis();
    long addedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - last.timeNanos());
    if (remainingMillis > 0 && addedMillis >= Math.min(remainingMillis, RECORD_INTERVAL_MILLIS)) {
      WindowProgress progress =
          last.progress().toBuilder()
              .setElapsedMillis(last.progress().getElapsedMillis() + addedMillis)
              .build();
      measurements.put(change.getId(), new Measurement(progress, nowNanos));
      term.appendCommand(LogCommand.newBuilder().setWindowProgress(progress));
    }
  }
}
