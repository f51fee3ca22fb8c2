package io.phasegate.internal.coordinator.recovery;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;

/** Finds a restore by a member that has outlived it. */
public final class MemberWitness {
  /** Keeps a member from using up the generations. */
  private static final long MAX_LOST_GENERATION_COUNT = 256;

  private static final long MAX_WITNESSED_GENERATION = 16_384;

  /** Half of the term counts that fit in a link check's ID. */
  private static final long MAX_WITNESSED_TERM_COUNT = 1L << 22;

  private MemberWitness() {}

  /**
   * Throws unless {@code lostTermCount} is 0, and then continues above it. Two restores of one
   * backup have the same term counts, and a member that outlives both would ignore the rounds and
   * link checks of the second. Call it on the coordinator's loop.
   *
   * @param termRestarter begins the next term of this leader
   */
  public static void checkTermCount(
      LeaderTerm term, long clusterId, long lostTermCount, Runnable termRestarter) {
    if (lostTermCount == 0
        || clusterId != term.getState().getSteps().getCommittedState().getCluster().getId()) {
      return;
    }
    String description =
        "the process has a round or link check of termCount=%d, which the coordinator has lost"
            .formatted(lostTermCount);
    if (lostTermCount > MAX_WITNESSED_TERM_COUNT) {
      throw new PhasegateException(ErrorCode.NOT_ADMITTED, description + "; restart the process");
    }
    term.appendCommand(LogCommand.newBuilder().setWitnessedTermCount(lostTermCount))
        .thenRunAsync(termRestarter, term);
    throw new PhasegateException(ErrorCode.UNAVAILABLE, description);
  }

  /**
   * Throws if a member of this cluster has an epoch that is not committed, and then starts a
   * recovery. Call it on the coordinator's loop.
   */
  public static void checkEpoch(
      LeaderTerm term, long clusterId, long reportedEpoch, long lineageId) {
    FleetState committed = term.getState().getSteps().getCommittedState();
    long knownEpoch = getEpochToExceed(committed, reportedEpoch, lineageId);
    if (knownEpoch <= committed.getEpoch()
        || clusterId == 0
        || clusterId != committed.getCluster().getId()) {
      return;
    }
    String description =
        "the process has epoch=%d, above the coordinator's epoch=%d"
            .formatted(knownEpoch, committed.getEpoch());
    if (Generations.getGeneration(knownEpoch)
        > Math.min(
            MAX_WITNESSED_GENERATION,
            Generations.getGeneration(committed.getEpoch()) + MAX_LOST_GENERATION_COUNT)) {
      throw new PhasegateException(ErrorCode.NOT_ADMITTED, description + "; restart the process");
    }
    term.appendCommand(
        LogCommand.newBuilder().setObservedFenceEpoch(knownEpoch).setObservedByMember(true));
    throw new PhasegateException(
        ErrorCode.UNAVAILABLE, description + ", which may have been restored");
  }

  /** A member would keep an equal epoch of another restore, which every shard refuses. */
  static long getEpochToExceed(FleetState committed, long reportedEpoch, long lineageId) {
    return reportedEpoch == committed.getEpoch()
            && Generations.areDifferentLineages(lineageId, Generations.getLineageId(committed))
        ? reportedEpoch + 1
        : reportedEpoch;
  }
}
