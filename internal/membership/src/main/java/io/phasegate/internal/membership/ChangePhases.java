package io.phasegate.internal.membership;

import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.HaltCause;
import io.phasegate.internal.protocol.Phase;

/** Interprets the phase of a change. */
public final class ChangePhases {
  private ChangePhases() {}

  /**
   * Returns whether a pause stops every forward step of {@code change}, and not only its contract.
   */
  public static boolean isFullyPaused(Change change) {
    return !change.getPauseReason().isEmpty()
        && change.getHaltCause() != HaltCause.OLD_COLUMNS_IN_USE;
  }

  public static boolean isFinished(Change change) {
    return switch (change.getPhase()) {
      case STABLE, ROLLED_BACK, SUPERSEDED -> true;
      default -> false;
    };
  }

  /** Returns a line such as {@code cart v1 -> v2: MIGRATING}. */
  /** Returns whether the old version is fenced, but its columns may not have been dropped yet. */
  public static boolean isDroppingColumns(ChangeStatus status) {
    return status.getChange().getPhase() == Phase.STABLE && status.getBlockersCount() > 0;
  }

  /**
   * Like {@link #describePhase(Change)}, and shows STABLE only once the old columns are dropped.
   */
  public static String describePhase(ChangeStatus status) {
    return isDroppingColumns(status)
        ? formatHeading(status.getChange(), "dropping the old columns")
        : describePhase(status.getChange());
  }

  public static String describePhase(Change change) {
    return formatHeading(change, change.getPhase().name());
  }

  private static String formatHeading(Change change, String phase) {
    return "%s v%d -> v%d: %s"
        .formatted(change.getFormat(), change.getFromVersion(), change.getTargetVersion(), phase);
  }
}
