package io.phasegate.internal.config;

import io.phasegate.protocol.RestoreIdentity;
import io.phasegate.protocol.RestoreIdentity.State;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;

/** Compares the restores from which the data of two nodes descends. */
public final class RestoreIdentities {
  public static final RestoreIdentity UNKNOWN =
      RestoreIdentity.newBuilder().setState(State.UNKNOWN).build();

  /** The operator's next action for nodes whose identities are not compatible. */
  public static final String MISMATCH_ADVICE =
      "stop the nodes that missed the restore, move their data directories away, and run"
          + " `phasegate restore` there with the same backup and addresses; if the restored cluster"
          + " has already served, start them empty instead";

  private RestoreIdentities() {}

  /** Returns whether the nodes with these identities may form one cluster. */
  public static boolean areCompatible(RestoreIdentity first, RestoreIdentity second) {
    if (first.getState() == State.UNKNOWN || second.getState() == State.UNKNOWN) {
      return true;
    }
    return first.getBackupId() == second.getBackupId()
        && (first.getState() == State.UNRESTORED
            || !Collections.disjoint(first.getTokensList(), second.getTokensList())
            || canJoin(first, second)
            || canJoin(second, first));
  }

  private static boolean canJoin(RestoreIdentity joining, RestoreIdentity other) {
    return joining.getState() == State.PENDING && other.getState() != State.CLOSED;
  }

  /** Returns a phrase that can follow "has". */
  public static String describeData(RestoreIdentity identity) {
    String backup =
        "the backup of %s (backupId=%016x)"
            .formatted(
                Instant.ofEpochMilli(identity.getBackupTimeMillis())
                    .truncatedTo(ChronoUnit.SECONDS),
                identity.getBackupId());
    return switch (identity.getState()) {
      case UNRESTORED -> "data that was not restored";
      case PENDING -> "a new restore of " + backup;
      case OPEN -> "an unfinished restore of " + backup;
      case CLOSED -> "data that has been in use since a restore of " + backup;
      default -> "started empty";
    };
  }
}
