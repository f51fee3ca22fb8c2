package io.phasegate.internal.membership;

import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.HaltCause;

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
  public static String describePhase(Change change) {
    return "%s v%d -> v%d: %s"
        .formatted(
            change.getFormat(),
            change.getFromVersion(),
            change.getTargetVersion(),
            change.getPhase());
  }
}
