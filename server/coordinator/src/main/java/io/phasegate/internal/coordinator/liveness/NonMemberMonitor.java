package io.phasegate.internal.coordinator.liveness;

import io.phasegate.internal.coordinator.log.Eviction;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.coordinator.state.MemberRegistry;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.coordinator.term.SessionTiming;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.MemberIdentity;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes a suspect of each process that a store hears although it is not a member and has not
 * reached the leader. The suspect is in the log, so it outlasts a leader change and its own
 * silence.
 */
public final class NonMemberMonitor {
  private final LeaderTerm term;
  private final SessionTiming timing;
  private final FailureDetector detector;
  private final MemberRegistry members;
  private final Map<Long, Connection> suspects = new LinkedHashMap<>();
  private final Set<Long> appendingSessionIds = new HashSet<>();

  /** Until these times, a store's report on a session may predate its last call to the leader. */
  private final Map<Long, Long> contactExpiryNanos = new HashMap<>();

  public NonMemberMonitor(LeaderTerm term, SessionTiming timing, FailureDetector detector) {
    this.term = term;
    this.timing = timing;
    this.detector = detector;
    this.members = term.getState().getMembers();
  }

  /** Returns whether a process was heard that the failure detector does not know yet. */
  public boolean isAdvanceBlocked() {
    return !appendingSessionIds.isEmpty();
  }

  public Collection<Connection> getSuspects() {
    return Collections.unmodifiableCollection(suspects.values());
  }

  public void recordHeartbeat(Member sender, Heartbeat heartbeat) {
    if (sender.isNode()) {
      heartbeat.getHeardSessionIdsList().forEach(this::recordHeardSession);
      heartbeat.getAnnouncedProcessesList().forEach(this::recordAnnouncement);
    }
  }

  public void recordAnnouncement(MemberIdentity identity) {
    if (hasProbeAddress(identity)) {
      recordHeardProcess(identity);
    }
  }

  private static boolean hasProbeAddress(MemberIdentity identity) {
    return !identity.getHost().isBlank()
        && identity.getProbePort() > 0
        && identity.getProbePort() <= 65535
        && Integer.toUnsignedLong(identity.getClosedPort()) <= 65535
        && Integer.toUnsignedLong(identity.getVerificationPort()) <= 65535;
  }

  private void recordHeardSession(long sessionId) {
    MemberIdentity evicted = members.getNonMembers().getEvictedSessions().get(sessionId);
    if (evicted == null) {
      detector.recordHeardByStore(sessionId);
    } else {
      recordHeardProcess(evicted);
    }
  }

  private void recordHeardProcess(MemberIdentity identity) {
    long sessionId = identity.getSessionId();
    detector.recordHeardByStore(sessionId);
    if (members.findMember(sessionId).isEmpty()
        && !members.isDeregistered(sessionId)
        && !suspects.containsKey(sessionId)
        && !contactExpiryNanos.containsKey(sessionId)
        && appendingSessionIds.add(sessionId)) {
      term.appendCommand(LogCommand.newBuilder().setHeardProcess(identity))
          .whenComplete((result, error) -> appendingSessionIds.remove(sessionId));
    }
  }

  public void recordRemoval(Connection connection) {
    contactExpiryNanos.put(
        connection.member.getSessionId(),
        connection.lastHeardNanos + timing.getStoreQueryDuration().toNanos());
  }

  /** A refused process repeats its registration twice per session timeout. */
  public void recordRefusal(long sessionId) {
    contactExpiryNanos.put(sessionId, term.getNowNanos() + timing.sessionTimeout().toNanos());
    if (suspects.containsKey(sessionId) || appendingSessionIds.contains(sessionId)) {
      term.appendCommand(
          LogCommand.newBuilder().setEvict(Eviction.newBuilder().setSessionId(sessionId)));
    }
  }

  /** Makes the suspects equal to the heard processes of the log. */
  public void updateSuspects() {
    long nowNanos = term.getNowNanos();
    contactExpiryNanos.values().removeIf(expiryNanos -> expiryNanos - nowNanos <= 0);
    Map<Long, MemberIdentity> heardProcesses = members.getNonMembers().getHeardProcesses();
    for (Connection suspect : List.copyOf(suspects.values())) {
      if (!heardProcesses.containsKey(suspect.member.getSessionId())) {
        suspects.remove(suspect.member.getSessionId());
        detector.clearSuspicion(suspect);
      }
    }
    heardProcesses.forEach(
        (sessionId, identity) ->
            suspects.computeIfAbsent(sessionId, id -> suspectProcess(identity)));
  }

  private Connection suspectProcess(MemberIdentity identity) {
    MemberKind kind =
        members.isNodeKnown(identity.getInstance()) ? MemberKind.NODE : MemberKind.APPLICATION;
    Connection connection =
        new Connection(
            new Member(identity, kind, ServiceBuild.getDefaultInstance()), term.getNowNanos());
    detector.suspectMember(connection, Duration.ZERO);
    detector.recordHeardByStore(identity.getSessionId());
    return connection;
  }
}
