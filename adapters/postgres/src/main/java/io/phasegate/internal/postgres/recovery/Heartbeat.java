package io.phasegate.internal.postgres.recovery;

import io.phasegate.protocol.ReplacedServer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code phasegate.heartbeats}, and the rules that tell a restart from a restore.
 *
 * @param count 0 until a coordinator has polled the database
 */
public record Heartbeat(
    long count, ServerRun run, Suspension suspension, long recoveryId, Succession succession) {
  /** About the polls after which a primary no longer lists a standby. */
  private static final long MAX_MISSING_HEARTBEAT_COUNT = 10;

  /** What a poll has found out about the server that this one replaces. */
  public enum FormerServer {
    UNKNOWN,
    /** Its lease depended on this server when it wrote the stored heartbeat. */
    KNEW_THIS_STANDBY,
    FENCED
  }

  /** Why a store waits for a new generation. */
  public enum Suspension {
    NONE,
    /** Also after a synchronous failover, which can undo a commit that was visible. */
    DATA_LOSS
  }

  /**
   * How the database relates to the cluster's other servers.
   *
   * @param checkedGeneration no server that was replaced up to this generation is this one
   * @param replacedCount while suspended: a heartbeat count that the previous server has reached
   * @param formerServerMayRun while suspended: the database was promoted or copied
   * @param formerServerMayServe while suspended: the former server is not known to be fenced
   * @param inheritedCount while suspended: the former server's heartbeat that listed this one as
   *     its standby, or 0
   * @param earlierRecoveryIds while suspended: the IDs that further crashes have replaced
   */
  public record Succession(
      long checkedGeneration,
      long replacedCount,
      boolean formerServerMayRun,
      boolean formerServerMayServe,
      long inheritedCount,
      List<Long> earlierRecoveryIds) {
    /** The {@code checkedGeneration} from {@code accept_data_loss()} until the next heartbeat. */
    static final long ACCEPTED_GENERATION = Long.MAX_VALUE;

    /**
     * Returns whether neither a fence nor the lease stops the former server. It may have forgotten
     * each standby that lacks the heartbeat {@code loggedDepartureCount}.
     */
    public boolean isFormerServerUnrestricted(long loggedDepartureCount) {
      return formerServerMayServe && (inheritedCount == 0 || inheritedCount < loggedDepartureCount);
    }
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
  public boolean isOfListedServer(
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
  public Heartbeat createSuccessor(
      ServerRun currentRun,
      @Nullable Heartbeat previous,
      long generation,
      long newRecoveryId,
      FormerServer formerServer) {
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
          new Succession(checkedGeneration, 0, false, false, 0, List.of()));
    }
    List<Long> earlierRecoveryIds = new ArrayList<>();
    if (suspension != Suspension.NONE) {
      earlierRecoveryIds.addAll(succession.earlierRecoveryIds());
      if (mayHaveLostWrites) {
        earlierRecoveryIds.add(recoveryId);
      }
    }
    boolean isCopy = isCopy(currentRun, previous);
    long inheritedCount = isCopy ? 0 : succession.inheritedCount();
    if (formerServer == FormerServer.KNEW_THIS_STANDBY) {
      // After two promotions in one suspension, the lease of the first server matters too.
      inheritedCount = succession.formerServerMayServe() ? succession.inheritedCount() : count;
    }
    return new Heartbeat(
        maxCount + 1,
        currentRun,
        Suspension.DATA_LOSS,
        mayHaveLostWrites ? newRecoveryId : recoveryId,
        new Succession(
            checkedGeneration,
            succession.replacedCount() == 0 ? maxCount : succession.replacedCount(),
            // Without a timeline, a point-in-time recovery looks like a crash.
            succession.formerServerMayRun() || isCopy || !currentRun.reportsTimeline(),
            (succession.formerServerMayServe() || isCopy) && formerServer != FormerServer.FENCED,
            inheritedCount,
            earlierRecoveryIds));
  }

  /** A restore that a new leader finds would otherwise repeat counts that the log has. */
  Heartbeat withCountAbove(long loggedCount) {
    return new Heartbeat(Math.max(count, loggedCount + 1), run, suspension, recoveryId, succession);
  }

  /** Returns whether this database is not the one that the coordinator used, even after a crash. */
  private boolean isCopy(ServerRun currentRun, @Nullable Heartbeat previous) {
    // A lost fence and accept_data_loss() set that flag before a heartbeat sets the count.
    return !run.hasSameHistory(currentRun)
        || (previous != null && count < previous.count && !previous.isOfRun(currentRun))
        || (succession.formerServerMayRun() && succession.replacedCount() == 0);
  }

  /** Returns whether a promoted server has this row from the cluster's latest primary. */
  boolean isOfFormerPrimary(ServerRun currentRun, @Nullable Heartbeat previous) {
    return !isOfRun(currentRun)
        && !run.hasSameHistory(currentRun)
        && run.databaseId().equals(currentRun.databaseId())
        && (previous == null
            || isOfRun(previous.run)
            // A standby need not have reconnected since the primary's restart.
            || (run.hasSameHistory(previous.run) && !lacksManyHeartbeats(previous)));
  }

  /** Returns whether a later heartbeat than this stored one is known to have committed. */
  boolean lacksHeartbeat(@Nullable Heartbeat previous, long loggedCount) {
    return (previous != null && count < previous.count) || (count > 0 && count < loggedCount);
  }

  boolean lacksManyHeartbeats(@Nullable Heartbeat previous) {
    return previous != null && previous.count - count > MAX_MISSING_HEARTBEAT_COUNT;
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
