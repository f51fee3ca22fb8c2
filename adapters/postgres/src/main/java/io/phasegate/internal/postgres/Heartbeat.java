package io.phasegate.internal.postgres;

import io.phasegate.protocol.ReplacedServer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code phasegate.heartbeats}, and the rules that tell a restart from a restore.
 *
 * @param count 0 until a coordinator has polled the database
 */
record Heartbeat(
    long count, ServerRun run, Suspension suspension, long recoveryId, Succession succession) {
  /** Why a store waits for a new generation. */
  enum Suspension {
    NONE,
    /** Also after a promotion: nothing shows that the standby was a synchronous one. */
    DATA_LOSS
  }

  /**
   * How the database relates to the cluster's other servers.
   *
   * @param checkedGeneration no server that was replaced up to this generation is this one
   * @param replacedCount while suspended: a heartbeat count that the previous server has reached
   * @param formerServerMayRun while suspended: the database was promoted or copied
   * @param earlierRecoveryIds while suspended: the IDs that further crashes have replaced
   */
  record Succession(
      long checkedGeneration,
      long replacedCount,
      boolean formerServerMayRun,
      List<Long> earlierRecoveryIds) {
    /** The {@code checkedGeneration} from {@code accept_data_loss()} until the next heartbeat. */
    static final long ACCEPTED_GENERATION = Long.MAX_VALUE;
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
   * Returns whether this is one of {@code servers}, also after a restart. A backup lacks their last
   * heartbeat, and a promotion or a logical copy is an operator's decision.
   */
  boolean isOfListedServer(
      ServerRun currentRun, @Nullable Heartbeat previous, List<ReplacedServer> servers) {
    // A successor's recovery ID changes if it crashes while the log records its generation.
    return run.hasSameHistory(currentRun)
        && !(suspension != Suspension.NONE && equals(previous))
        && servers.stream()
            .anyMatch(
                server ->
                    succession.checkedGeneration() < server.getGeneration()
                        && count >= server.getHeartbeatCount()
                        && recoveryId != server.getRecoveryId()
                        && !succession.earlierRecoveryIds().contains(server.getRecoveryId()));
  }

  /**
   * Returns the row that follows this stored one.
   *
   * @param previous the last heartbeat that the caller committed; null if it cannot exclude a later
   *     one, which makes every restart count as a restore
   * @param generation that of the state whose replaced servers this one was compared with
   */
  Heartbeat createSuccessor(
      ServerRun currentRun, @Nullable Heartbeat previous, long generation, long newRecoveryId) {
    long maxCount = Math.max(count, previous == null ? 0 : previous.count);
    // A recovering coordinator polls before it has a state.
    long checkedGeneration =
        succession.checkedGeneration() == Succession.ACCEPTED_GENERATION
            ? generation
            : Math.max(generation, succession.checkedGeneration());
    boolean mayHaveLostWrites = mayHaveLostWrites(currentRun, previous);
    if (!mayHaveLostWrites && suspension == Suspension.NONE) {
      return new Heartbeat(
          maxCount + 1,
          currentRun,
          suspension,
          recoveryId,
          new Succession(checkedGeneration, 0, false, List.of()));
    }
    List<Long> earlierRecoveryIds = new ArrayList<>();
    if (suspension != Suspension.NONE) {
      earlierRecoveryIds.addAll(succession.earlierRecoveryIds());
      if (mayHaveLostWrites) {
        earlierRecoveryIds.add(recoveryId);
      }
    }
    return new Heartbeat(
        maxCount + 1,
        currentRun,
        Suspension.DATA_LOSS,
        mayHaveLostWrites ? newRecoveryId : recoveryId,
        new Succession(
            checkedGeneration,
            succession.replacedCount() == 0 ? maxCount : succession.replacedCount(),
            succession.formerServerMayRun() || !run.hasSameHistory(currentRun),
            earlierRecoveryIds));
  }

  private boolean mayHaveLostWrites(ServerRun currentRun, @Nullable Heartbeat previous) {
    if (previous != null && count < previous.count) {
      return true;
    }
    if (count == 0 || isOfRun(currentRun)) {
      return false;
    }
    // A snapshot of a running server has the same files as a crash at that time.
    return previous == null
        || !isOfRun(previous.run)
        || !run.hasSameHistory(currentRun)
        || !run.statisticsResetTime().equals(currentRun.statisticsResetTime());
  }

  private boolean isOfRun(ServerRun other) {
    return run.runId().equals(other.runId());
  }
}
