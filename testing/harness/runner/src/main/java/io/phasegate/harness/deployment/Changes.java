package io.phasegate.harness.deployment;

import io.phasegate.internal.membership.ChangePhases;
import io.phasegate.internal.protocol.BackfillProgress;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.FleetStatus;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the changes in a status. */
public final class Changes {

  private static final int MAX_DESCRIBED_BLOCKERS = 3;

  private Changes() {}

  /**
   * Returns the latest change of {@code format} to {@code version}, or to any version if it is 0.
   */
  public static Optional<Change> findChange(FleetStatus status, String format, int version) {
    return status.getChangesList().stream()
        .map(ChangeStatus::getChange)
        .filter(change -> change.getFormat().equals(format))
        .filter(change -> version == 0 || change.getTargetVersion() == version)
        .reduce((earlier, later) -> later);
  }

  static List<String> describeUnfinishedChanges(FleetStatus status) {
    return status.getChangesList().stream()
        .filter(change -> !ChangePhases.isFinished(change.getChange()))
        .map(
            change ->
                ChangePhases.describePhase(change.getChange())
                    + ", waiting for "
                    + Stream.concat(
                            status.getBlockersList().stream(), change.getBlockersList().stream())
                        .map(blocker -> (blocker.getService() + " " + blocker.getReason()).strip())
                        .distinct()
                        .limit(MAX_DESCRIBED_BLOCKERS)
                        .toList()
                    + describeBackfill(change.getBackfill()))
        .toList();
  }

  private static String describeBackfill(BackfillProgress backfill) {
    return backfill.getRecordsPerSecond() == 0
        ? ""
        : String.format(
                Locale.ROOT,
                ", converting %,d records/s %s",
                backfill.getRecordsPerSecond(),
                backfill.getThrottleReason())
            .stripTrailing();
  }
}
