package io.phasegate.internal.coordinator.status;

import io.phasegate.internal.protocol.BackfillProgress;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.Forecast;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.RevertWindow;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Adds up the waits between a change and its end. */
final class ChangeForecast {
  private static final Map<Blocker.Kind, String> WAITS_BY_BLOCKER =
      Map.of(
          Blocker.Kind.PAUSED, "the pause",
          Blocker.Kind.MISSING_CODEC, "the rollout",
          Blocker.Kind.REMEMBERED_BUILD, "the rollout",
          Blocker.Kind.CONVERTERS, "the rollout",
          Blocker.Kind.QUARANTINE, "the quarantine",
          Blocker.Kind.EARLIER_CHANGE, "the earlier change",
          Blocker.Kind.VERDICT, "the blocking members");

  private final ChangeStatus status;
  private final Set<String> uncountedWaits = new LinkedHashSet<>();

  private ChangeForecast(ChangeStatus status) {
    this.status = status;
  }

  /**
   * Returns the forecast of an unfinished change.
   *
   * @param check the progress of the format's unfinished check
   */
  static Forecast createForecast(
      ChangeStatus status, Optional<BackfillProgress> check, long contractDelayMillis) {
    ChangeForecast forecast = new ChangeForecast(status);
    long remainingSeconds = forecast.sumWaits(check, contractDelayMillis);
    return Forecast.newBuilder()
        .setRemainingSeconds(remainingSeconds)
        .addAllUncountedWaits(forecast.uncountedWaits)
        .build();
  }

  private long sumWaits(Optional<BackfillProgress> check, long contractDelayMillis) {
    Change change = status.getChange();
    status.getBlockersList().stream()
        .filter(blocker -> WAITS_BY_BLOCKER.containsKey(blocker.getKind()))
        .forEach(blocker -> uncountedWaits.add(WAITS_BY_BLOCKER.get(blocker.getKind())));
    long backfillSeconds = estimateSeconds(status.getBackfill(), "the backfill");
    if (change.getPhase() == Phase.ROLLING_BACK) {
      return backfillSeconds;
    }
    if (change.getHoldsCount() > 0) {
      uncountedWaits.add(change.getHoldsCount() == 1 ? "the hold" : "the holds");
    }
    long contractSeconds = toSeconds(contractDelayMillis);
    if (change.getPhase() == Phase.MIGRATING || change.getPhase() == Phase.MIGRATED) {
      return backfillSeconds + contractSeconds;
    }
    RevertWindow window = change.getRevertWindow();
    // Only a change with a revert window waits for its check, which follows staging.
    long checkSeconds =
        window.getDurationMillis() > 0
            ? check.map(progress -> estimateSeconds(progress, "the check")).orElse(0L)
            : 0;
    long windowSeconds = toSeconds(window.getDurationMillis() - window.getElapsedMillis());
    return Math.max(windowSeconds, backfillSeconds + checkSeconds)
        + estimateSecondsAfterSwitch()
        + contractSeconds;
  }

  /** The old records that are neither staged nor being staged are converted after the switch. */
  private long estimateSecondsAfterSwitch() {
    BackfillProgress backfill = status.getBackfill();
    long recordCount =
        status.getRecordCountsOrDefault(status.getChange().getFromVersion(), 0)
            - backfill.getStagedRecordCount()
            - backfill.getRemainingRecordCount();
    if (recordCount > 0 && backfill.getRemainingRecordCount() > 0 && backfill.hasEtaSeconds()) {
      return (long)
          ((double) recordCount / backfill.getRemainingRecordCount() * backfill.getEtaSeconds());
    }
    if (recordCount > 0 || status.getRecordCountsCount() == 0) {
      uncountedWaits.add("the conversion after the switch");
    }
    return 0;
  }

  private long estimateSeconds(BackfillProgress progress, String waitName) {
    if (progress.getRemainingRecordCount() > 0 && !progress.hasEtaSeconds()) {
      uncountedWaits.add(waitName);
    }
    return progress.getEtaSeconds();
  }

  private static long toSeconds(long millis) {
    return Math.max(0, (millis + 999) / 1000);
  }
}
