package io.phasegate.internal.coordinator.barrier;

import io.phasegate.internal.coordinator.liveness.Connection;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.Heartbeat;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * The wait for application sessions to finish their operations of older epochs. It only avoids
 * retries: the fence is safe without it, so it ends at a deadline, and does not include paused
 * sessions.
 */
final class Adoption {
  private final LeaderTerm term;
  private final LongPredicate isPaused;
  private final long epoch;
  private final long startNanos;
  private Duration maxWait;
  private final Map<Long, Connection> awaitedSessions = new LinkedHashMap<>();

  /** Awaits the sessions of {@code connections}, except those silent for {@code sessionTimeout}. */
  Adoption(
      LeaderTerm term,
      Collection<Connection> connections,
      Duration sessionTimeout,
      Duration maxWait,
      LongPredicate isPaused) {
    long nowNanos = term.getNowNanos();
    this.term = term;
    this.isPaused = isPaused;
    this.epoch = term.getState().getSteps().getCommittedEpoch();
    this.startNanos = nowNanos;
    this.maxWait = maxWait;
    for (Connection connection : connections) {
      if (!connection.getMember().isNode()
          && connection.getAdoptedEpoch() < epoch
          && connection.getSilence(nowNanos).compareTo(sessionTimeout) < 0) {
        awaitedSessions.put(connection.getMember().getSessionId(), connection);
      }
    }
  }

  long getEpoch() {
    return epoch;
  }

  Set<Long> getAwaitedSessionIds() {
    return awaitedSessions.keySet();
  }

  void recordHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.getAdoptedEpoch() >= epoch) {
      removeMember(heartbeat.getSessionId());
    }
  }

  void removeMember(long sessionId) {
    if (awaitedSessions.remove(sessionId) != null && awaitedSessions.isEmpty()) {
      term.requestEvaluation();
    }
  }

  /** Returns whether every running session has reported that it received the epoch. */
  boolean isReceivedByAll() {
    return awaitedSessions.values().stream()
        .allMatch(
            session ->
                session.getKnownEpoch() >= epoch
                    || isPaused.test(session.getMember().getSessionId()));
  }

  void limitWait(Duration limit) {
    maxWait = Collections.min(List.of(maxWait, limit));
  }

  boolean isOver() {
    return awaitedSessions.keySet().stream().allMatch(isPaused::test)
        || term.getNowNanos() - startNanos >= maxWait.toNanos();
  }
}
