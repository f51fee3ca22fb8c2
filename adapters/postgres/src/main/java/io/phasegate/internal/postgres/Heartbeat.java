package io.phasegate.internal.postgres;

import org.jspecify.annotations.Nullable;

/**
 * A row of {@code phasegate.heartbeats}, and the rules that tell a restart from a restore.
 *
 * @param count 0 until a coordinator has polled the database
 */
record Heartbeat(long count, ServerRun run, Suspension suspension, long recoveryId) {
  /** Why a store waits for a new generation. */
  enum Suspension {
    NONE,
    /** The server has every write, but an old primary may still answer reads. */
    FAILOVER,
    DATA_LOSS
  }

  /** Returns whether the store answers requests, as {@code phasegate.check_serving} decides. */
  boolean isServing(ServerRun currentRun) {
    return suspension == Suspension.NONE && (count == 0 || isOfRun(currentRun));
  }

  /** Returns whether this server still runs, although {@code previous} went to its successor. */
  boolean isOfReplacedServer(ServerRun currentRun, @Nullable Heartbeat previous) {
    return previous != null
        && isServing(currentRun)
        && !previous.isOfRun(currentRun)
        && count < previous.count;
  }

  /**
   * Returns the row that follows this stored one.
   *
   * @param previous the last heartbeat that the caller committed; null if it cannot exclude a later
   *     one, which makes every restart count as a restore
   * @param followsCleanStop whether {@code currentRun} began without crash recovery
   */
  Heartbeat createSuccessor(
      ServerRun currentRun,
      boolean followsCleanStop,
      @Nullable Heartbeat previous,
      long newRecoveryId) {
    long nextCount = Math.max(count, previous == null ? 0 : previous.count) + 1;
    Suspension cause = findSuspensionCause(currentRun, followsCleanStop, previous);
    if (cause == Suspension.NONE) {
      return new Heartbeat(nextCount, currentRun, suspension, recoveryId);
    }
    return new Heartbeat(
        nextCount,
        currentRun,
        suspension == Suspension.DATA_LOSS ? suspension : cause,
        newRecoveryId);
  }

  private Suspension findSuspensionCause(
      ServerRun currentRun, boolean followsCleanStop, @Nullable Heartbeat previous) {
    if (previous != null && count < previous.count) {
      return Suspension.DATA_LOSS;
    }
    if (count == 0 || isOfRun(currentRun)) {
      return Suspension.NONE;
    }
    if (previous == null
        || !isOfRun(previous.run)
        || !run.databaseId().equals(currentRun.databaseId())) {
      return Suspension.DATA_LOSS;
    }
    if (run.timeline().equals(currentRun.timeline())) {
      // A snapshot of a running server has the same files as a crash at that time.
      return followsCleanStop ? Suspension.NONE : Suspension.DATA_LOSS;
    }
    return run.synchronous() ? Suspension.FAILOVER : Suspension.DATA_LOSS;
  }

  private boolean isOfRun(ServerRun other) {
    return run.runId().equals(other.runId());
  }
}
