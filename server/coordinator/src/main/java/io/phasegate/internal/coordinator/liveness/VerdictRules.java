package io.phasegate.internal.coordinator.liveness;

import io.phasegate.internal.protocol.MemberStatus.Verdict;
import io.phasegate.internal.rpc.ProbeResult;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a silent member is excluded or blocks every advance.
 *
 * @param probeEviction whether probe results may exclude a member
 */
record VerdictRules(Duration sessionTimeout, boolean probeEviction) {
  private static final int MIN_PAUSED_LIMIT = 2;
  private static final int PAUSED_LIMIT_PERCENT = 5;

  Verdict decideVerdict(Evidence evidence) {
    if (evidence.heardByStore() || isAnsweredByMember(evidence.localProbe(), evidence)) {
      return Verdict.PARTITIONED;
    }
    boolean timedOut = evidence.silence().compareTo(sessionTimeout) >= 0;
    if (isAnsweredByMember(evidence.probe(), evidence)) {
      return timedOut ? Verdict.PARTITIONED : Verdict.SUSPECT;
    }
    if (evidence.terminated()) {
      return Verdict.GONE;
    }
    if (probeEviction && hasCrashed(evidence)) {
      return Verdict.CRASHED;
    }
    if (evidence.probe() instanceof ProbeResult.Silent) {
      return timedOut ? Verdict.PAUSED : Verdict.SUSPECT;
    }
    return evidence.probe() == null ? Verdict.SUSPECT : Verdict.UNREACHABLE;
  }

  /** Many members that are silent together suggest a network fault, not pauses. */
  boolean isExcluded(Verdict verdict, int silentCount, int memberCount) {
    return switch (verdict) {
      case GONE, CRASHED -> true;
      case PAUSED ->
          probeEviction
              && silentCount
                  <= Math.max(MIN_PAUSED_LIMIT, memberCount * PAUSED_LIMIT_PERCENT / 100);
      default -> false;
    };
  }

  /** Returns whether {@code probe} found the port closed, or in use by another session. */
  static boolean suggestsExit(@Nullable ProbeResult probe, long sessionId) {
    return probe instanceof ProbeResult.Refused
        || (probe instanceof ProbeResult.Answered answer && answer.sessionId() != sessionId);
  }

  private static boolean hasCrashed(Evidence evidence) {
    return suggestsExit(evidence.probe(), evidence.sessionId())
        && (evidence.closedByMember() || suggestsExit(evidence.localProbe(), evidence.sessionId()));
  }

  private static boolean isAnsweredByMember(@Nullable ProbeResult probe, Evidence evidence) {
    return probe instanceof ProbeResult.Answered answer
        && answer.sessionId() == evidence.sessionId();
  }
}
