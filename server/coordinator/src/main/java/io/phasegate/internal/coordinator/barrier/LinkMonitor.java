package io.phasegate.internal.coordinator.barrier;

import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.internal.coordinator.liveness.Prober;
import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.membership.ExternalServer;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.protocol.MemberIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Issues link checks during a forward step, and decides whether the evidence on every link is
 * fresh. A check's ID is the leader's time of issue, so a report that is delayed only looks older.
 */
public final class LinkMonitor {
  private static final int TERM_SHIFT = 40;

  /** The age up to which a check is evidence. It leaves 100 ms of the promised second. */
  private static final long MAX_AGE_MILLIS = 900;

  /** A shorter stage accepts a check of this age, so a fast step needs no further round trip. */
  private static final long SHORT_STAGE_MILLIS = 100;

  /** Evidence stays fresh if two checks are lost. */
  private static final long INTERVAL_MILLIS = 200;

  /**
   * With more reports outstanding than this, the next check waits. It would queue behind them, and
   * every report of a large fleet would then be too old when the leader reads it.
   */
  private static final int MAX_OUTSTANDING_REPORT_COUNT = 256;

  /** The interval of checks while a partition is known, and of the polls of external servers. */
  private static final long SLOW_INTERVAL_MILLIS = 1000;

  /**
   * Checks become slow only for a link that has failed this long. Slow checks also delay the use of
   * alternate relays, so with a lower value the brief faults of a large fleet would keep them slow.
   */
  private static final long LASTING_FAILURE_MILLIS = 5000;

  /** A partitioned zone of a large cluster fails hundreds of thousands of links. */
  private static final int MAX_LISTED_LINK_COUNT = 256;

  private final LeaderTerm term;

  private final PauseProber pauseProber;
  private final List<ServerPoller> servers;
  private final long termStartNanos;
  private final long termStartId;
  private final Map<Long, MemberLinks> linksBySessionId = new LinkedHashMap<>();
  private @Nullable LinkCheck check;
  private long firstCheckId;
  private long lastCheckId;
  private long lastPollId;
  private boolean wasAdvanceBlocked;

  /** The oldest check that a decision which waits only for the links accepts, or 0. */
  private long minDecisionCheckId;

  /** The member whose evidence the latest decision lacked. Its next report repeats the decision. */
  private long awaitedSessionId;

  public LinkMonitor(
      LeaderTerm term,
      CoordinatorConfig config,
      Prober prober,
      List<ExternalServer> servers,
      Consumer<MemberIdentity> announcementListener) {
    this.term = term;

    this.pauseProber = new PauseProber(term, prober, config.probeEviction());
    this.servers =
        servers.stream()
            .map(server -> new ServerPoller(term, server, announcementListener))
            .toList();
    this.termStartId = term.getState().getTermCount() << TERM_SHIFT;
    this.termStartNanos = term.getNowNanos();
    term.getState().getMembers().getMembers().forEach(this::addMember);
  }

  public void addMember(Member member) {
    linksBySessionId.put(member.getSessionId(), new MemberLinks(member));
  }

  public void removeMember(Member member) {
    linksBySessionId.remove(member.getSessionId());
  }

  public void recordHeartbeat(Heartbeat heartbeat) {
    MemberLinks links = linksBySessionId.get(heartbeat.getSessionId());
    if (links != null && heartbeat.getLinkEvidence().getCheckId() <= lastCheckId) {
      links.recordEvidence(heartbeat.getLinkEvidence(), firstCheckId, MAX_AGE_MILLIS);
      if (heartbeat.getSessionId() == awaitedSessionId) {
        awaitedSessionId = 0;
        term.requestEvaluation();
      }
    }
  }

  /** Returns the external servers that the leader cannot reach, during a forward step. */
  public List<String> listUnreachableServerIds() {
    long minCheckId = getNowId() - 2 * SLOW_INTERVAL_MILLIS;
    return servers.stream()
        .filter(server -> check != null && !server.isConnected(minCheckId))
        .map(ServerPoller::getServerId)
        .toList();
  }

  /** Returns the members that cannot reach each node or external server, for the first links. */
  public Map<String, List<Member>> findFailedLinks() {
    Map<String, List<Member>> membersByNodeId = new TreeMap<>();
    linksBySessionId.values().stream()
        .filter(this::hasFailedLink)
        .flatMap(
            links ->
                links.getFailedNodeIds().stream().map(nodeId -> Map.entry(nodeId, links.member)))
        .limit(MAX_LISTED_LINK_COUNT)
        .forEach(
            link ->
                membersByNodeId
                    .computeIfAbsent(link.getKey(), key -> new ArrayList<>())
                    .add(link.getValue()));
    return membersByNodeId;
  }

  /** Returns the members that have not reported a check that is older than the maximum age. */
  public List<Member> listUnreportedMembers() {
    long minCheckId = lastCheckId - MAX_AGE_MILLIS - SLOW_INTERVAL_MILLIS;
    return linksBySessionId.values().stream()
        .filter(
            links ->
                check != null && Math.max(firstCheckId, links.getReportedCheckId()) < minCheckId)
        .map(links -> links.member)
        .toList();
  }

  private boolean hasFailedLink(MemberLinks links) {
    return check != null
        && links.getReportedCheckId() >= firstCheckId
        && !links.getFailedNodeIds().isEmpty();
  }

  @Nullable LinkCheck getCheck() {
    return check;
  }

  /** Issues a check now, and returns its ID. */
  long issueCheck() {
    return issueCheck(INTERVAL_MILLIS);
  }

  private long issueCheck(long timeoutMillis) {
    lastCheckId = Math.max(lastCheckId + 1, getNowId());
    if (check == null) {
      firstCheckId = lastCheckId;
    }
    long minFreshId = getMinFreshId();
    check =
        LinkCheck.newBuilder()
            .setId(lastCheckId)
            .setTimeoutMillis((int) timeoutMillis)
            .setMaxAgeMillis((int) MAX_AGE_MILLIS)
            .addAllExcludedNodeIds(term.getState().getMembers().findExcludedNodeIds())
            .addAllPausedNodeIds(
                linksBySessionId.values().stream()
                    .filter(links -> links.member.isNode() && links.isPaused(minFreshId))
                    .map(links -> links.member.identity().getInstance())
                    .toList())
            .build();
    pollServers(lastCheckId);
    return lastCheckId;
  }

  /** Issues the next check if it is due. Checks are rarer while they cannot end the wait. */
  void continueChecks(boolean advanceBlocked) {
    if (wasAdvanceBlocked && !advanceBlocked) {
      // A new series begins, so only evidence from after the last verdict counts.
      check = null;
    }
    wasAdvanceBlocked = advanceBlocked;
    boolean slow =
        advanceBlocked
            || linksBySessionId.values().stream()
                .anyMatch(
                    links ->
                        hasFailedLink(links) && links.getMaxLagMillis() >= LASTING_FAILURE_MILLIS);
    long intervalMillis = slow ? SLOW_INTERVAL_MILLIS : INTERVAL_MILLIS;
    long elapsedMillis = getNowId() - lastCheckId;
    if (check == null
        || elapsedMillis >= SLOW_INTERVAL_MILLIS
        || ((elapsedMillis >= intervalMillis || lastCheckId < minDecisionCheckId)
            && countOutstandingReports() <= MAX_OUTSTANDING_REPORT_COUNT)) {
      issueCheck(intervalMillis);
    }
    if (!advanceBlocked) {
      pauseProber.probeOverdueMembers(
          linksBySessionId.values(), Objects.requireNonNull(check), getNowId());
    }
  }

  private long countOutstandingReports() {
    return linksBySessionId.values().stream()
        .filter(links -> links.getReportedCheckId() < lastCheckId)
        .count();
  }

  void stopChecks() {
    check = null;
    if (getNowId() - lastPollId >= SLOW_INTERVAL_MILLIS) {
      pollServers(getNowId());
    }
  }

  private void pollServers(long checkId) {
    lastPollId = checkId;
    servers.forEach(server -> server.pollServer(checkId));
  }

  /**
   * Notes that every other condition of a forward decision holds. The decision then needs a later
   * check, so that each partition which has already begun blocks it. Idempotent.
   */
  void requireFinalCheck(Duration stageDuration) {
    if (minDecisionCheckId == 0) {
      minDecisionCheckId =
          stageDuration.toMillis() < SHORT_STAGE_MILLIS
              ? getNowId() - SHORT_STAGE_MILLIS
              : Math.max(lastCheckId + 1, getNowId());
      term.requestEvaluation();
    }
  }

  void cancelFinalCheck() {
    minDecisionCheckId = 0;
  }

  /**
   * Returns whether every link has passed {@code requiredCheckId}, and has evidence that is fresh
   * enough for the next decision.
   */
  boolean isConnected(long requiredCheckId) {
    long minCheckId = Math.max(firstCheckId, requiredCheckId);
    long minFreshId = getMinFreshId();
    for (MemberLinks links : linksBySessionId.values()) {
      if (!links.isConnected(minCheckId, minFreshId, minDecisionCheckId)) {
        awaitedSessionId = links.member.getSessionId();
        return false;
      }
    }
    long minServerCheckId = Math.max(minCheckId, Math.max(minFreshId, minDecisionCheckId));
    return servers.stream().allMatch(server -> server.isConnected(minServerCheckId));
  }

  /**
   * Returns a predicate of session IDs that holds if a fresh probe, begun after this call, shows
   * the member as paused. An earlier probe could precede a partition that has already begun.
   */
  LongPredicate createPausePredicate() {
    long minProbeId = getNowId() + 1;
    return sessionId -> {
      MemberLinks links = linksBySessionId.get(sessionId);
      return links != null && links.isPaused(Math.max(minProbeId, getMinFreshId()));
    };
  }

  private long getNowId() {
    return termStartId + TimeUnit.NANOSECONDS.toMillis(term.getNowNanos() - termStartNanos);
  }

  private long getMinFreshId() {
    return getNowId() - MAX_AGE_MILLIS;
  }
}
