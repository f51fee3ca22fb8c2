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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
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

  /** Each member queries each external server in each check, and all at the same time. */
  private static final long MAX_SERVER_QUERIES_PER_SECOND = 3_500;

  /**
   * The mean rate for a slow server, which must work off its queue between two checks. A decision
   * needs no earlier check to be fresh, because it asks for one of its own.
   */
  private static final long SLOW_SERVER_QUERIES_PER_SECOND = 700;

  private static final long MAX_SLOW_SERVER_INTERVAL_MILLIS = 5000;

  /** Leaves the next check's report time to arrive while the evidence is still fresh. */
  private static final long MAX_INTERVAL_MILLIS = 600;

  /**
   * With more reports outstanding than this, the next check waits. It would queue behind them, and
   * every report of a large fleet would then be too old when the leader reads it.
   */
  private static final int MAX_OUTSTANDING_REPORT_COUNT = 256;

  /**
   * If no report arrives for this long, the outstanding ones wait for a link, not for the leader.
   */
  private static final long MAX_BACKLOG_SILENCE_MILLIS = 50;

  /** Reports of a younger check are in transit, and so are no backlog. */
  private static final long MIN_BACKLOG_AGE_MILLIS = 100;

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
  private final LinkReports reports = new LinkReports();
  private @Nullable LinkCheck check;
  private long firstCheckId;
  private long lastCheckId;
  private long lastPollId;
  private long lastBacklogId;

  /** The time of the latest check, or of a later first report of it. */
  private long lastReportId;

  private boolean wasIssuedInBacklog;
  private boolean wasAdvanceBlocked;

  /**
   * Many members have missed a check's timeout in this series. Further checks would queue at the
   * server, and a report at the timeout would lack the pass that follows it.
   */
  private boolean areServersSlow;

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
    reports.addMember(member);
  }

  public void removeMember(Member member) {
    reports.removeMember(member);
  }

  /** Returns the term count of the member's check if no leader of this log has issued it, or 0. */
  public long findLostTermCount(Heartbeat heartbeat) {
    long checkId = heartbeat.getLinkEvidence().getCheckId();
    return checkId > Math.max(lastCheckId, termStartId) ? checkId >> TERM_SHIFT : 0;
  }

  public void recordHeartbeat(Heartbeat heartbeat) {
    MemberLinks links = reports.findMember(heartbeat.getSessionId());
    if (links != null && heartbeat.getLinkEvidence().getCheckId() <= lastCheckId) {
      boolean wasOutstanding = isReportOutstanding(links);
      reports.recordEvidence(links, heartbeat.getLinkEvidence(), firstCheckId, MAX_AGE_MILLIS);
      boolean endsBacklog = false;
      if (wasOutstanding && !isReportOutstanding(links)) {
        lastReportId = getNowId();
        endsBacklog = countOutstandingReports() == MAX_OUTSTANDING_REPORT_COUNT;
      }
      if (endsBacklog || (heartbeat.getSessionId() == awaitedSessionId && !hasReportBacklog())) {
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
    reports.getLaggingMembers().stream()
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
  public Stream<Member> streamUnreportedMembers() {
    long minCheckId = lastCheckId - MAX_AGE_MILLIS - SLOW_INTERVAL_MILLIS;
    return check != null && firstCheckId < minCheckId
        ? reports.streamUnreportedMembers(minCheckId).map(links -> links.member)
        : Stream.empty();
  }

  private boolean hasFailedLink(MemberLinks links) {
    return check != null
        && links.getReportedCheckId() >= firstCheckId
        && !links.getFailedNodeIds().isEmpty();
  }

  @Nullable LinkCheck getCheck() {
    return check;
  }

  /**
   * Returns whether many members had not reported the previous check when the latest was issued.
   */
  boolean wasIssuedInBacklog() {
    return wasIssuedInBacklog;
  }

  /** Issues a check now, and returns its ID. */
  long issueCheck() {
    return issueCheck(areServersSlow ? SLOW_INTERVAL_MILLIS : INTERVAL_MILLIS);
  }

  private long issueCheck(long timeoutMillis) {
    wasIssuedInBacklog = check != null && countOutstandingReports() > MAX_OUTSTANDING_REPORT_COUNT;
    lastCheckId = Math.max(lastCheckId + 1, getNowId());
    lastReportId = lastCheckId;
    if (check == null) {
      firstCheckId = lastCheckId;
    }
    check =
        LinkCheck.newBuilder()
            .setId(lastCheckId)
            .setTimeoutMillis((int) timeoutMillis)
            .setMaxAgeMillis((int) MAX_AGE_MILLIS)
            .addAllExcludedNodeIds(term.getReplacedMembers().findExcludedNodeIds())
            .addAllPausedNodeIds(listPausedNodeIds())
            .build();
    pollServers(lastCheckId);
    return lastCheckId;
  }

  /**
   * Issues the next check if it is due. Checks are rarer while they cannot end the wait, and the
   * interval counts from the end of a backlog, so that they do not delay the stage's own messages.
   *
   * @param awaitedCount the confirmations and adoptions that are outstanding
   */
  void continueChecks(boolean advanceBlocked, int awaitedCount) {
    if (wasAdvanceBlocked && !advanceBlocked) {
      // A new series begins, so only evidence from after the last verdict counts.
      check = null;
    }
    wasAdvanceBlocked = advanceBlocked;
    boolean hasServerBacklog = check != null && hasServerBacklog();
    areServersSlow = check != null && (areServersSlow || hasServerBacklog);
    boolean slow =
        advanceBlocked
            || areServersSlow
            || reports.getLaggingMembers().stream()
                .anyMatch(
                    links ->
                        hasFailedLink(links) && links.getMaxLagMillis() >= LASTING_FAILURE_MILLIS);
    long maxIntervalMillis = areServersSlow ? getSlowServerIntervalMillis() : SLOW_INTERVAL_MILLIS;
    long intervalMillis = slow ? maxIntervalMillis : getIntervalMillis();
    long nowId = getNowId();
    if (nowId - lastCheckId >= MIN_BACKLOG_AGE_MILLIS
        && (hasReportBacklog() || awaitedCount > MAX_OUTSTANDING_REPORT_COUNT)) {
      lastBacklogId = nowId;
    }
    if (check == null
        || nowId - lastCheckId >= maxIntervalMillis
        || nowId - Math.max(lastCheckId, lastBacklogId) >= intervalMillis
        || (!hasReportBacklog()
            && !hasServerBacklog
            && !(areServersSlow && countOutstandingReports() > MAX_OUTSTANDING_REPORT_COUNT)
            && (lastCheckId < minDecisionCheckId || (!slow && hasUnlistedPause(check))))) {
      issueCheck(slow ? SLOW_INTERVAL_MILLIS : INTERVAL_MILLIS);
    }
    pollServersIfDue();
    if (!advanceBlocked) {
      pauseProber.probeOverdueMembers(reports, Objects.requireNonNull(check), getNowId());
    }
  }

  /** Returns whether the queries of many members had not ended at their latest reports. */
  private boolean hasServerBacklog() {
    return !servers.isEmpty()
        && reports.getLaggingMembers().stream().filter(this::lagsOnServer).count()
            > MAX_OUTSTANDING_REPORT_COUNT;
  }

  private long getSlowServerIntervalMillis() {
    return Math.max(
        SLOW_INTERVAL_MILLIS,
        Math.min(
            MAX_SLOW_SERVER_INTERVAL_MILLIS,
            1000L * reports.countMembers() / SLOW_SERVER_QUERIES_PER_SECOND));
  }

  private boolean lagsOnServer(MemberLinks links) {
    return links.getReportedCheckId() >= firstCheckId
        && servers.stream().anyMatch(server -> links.isLagging(server.getServerId()));
  }

  private long getIntervalMillis() {
    long clientCount = servers.isEmpty() ? 0 : reports.countMembers();
    return Math.max(
        INTERVAL_MILLIS,
        Math.min(MAX_INTERVAL_MILLIS, 1000 * clientCount / MAX_SERVER_QUERIES_PER_SECOND));
  }

  private List<String> listPausedNodeIds() {
    long minFreshId = getMinFreshId();
    return reports.getNodes().stream()
        .filter(links -> links.isPaused(minFreshId))
        .map(links -> links.member.identity().getInstance())
        .toList();
  }

  /** The links to a paused node pass only a check that lists it. */
  private boolean hasUnlistedPause(LinkCheck latestCheck) {
    return !latestCheck.getPausedNodeIdsList().containsAll(listPausedNodeIds());
  }

  private boolean hasReportBacklog() {
    return countOutstandingReports() > MAX_OUTSTANDING_REPORT_COUNT
        && getNowId() - lastReportId < MAX_BACKLOG_SILENCE_MILLIS;
  }

  private int countOutstandingReports() {
    return reports.countUnreportedMembers(lastCheckId);
  }

  private boolean isReportOutstanding(MemberLinks links) {
    return links.getReportedCheckId() < lastCheckId;
  }

  void stopChecks() {
    check = null;
    areServersSlow = false;
    pollServersIfDue();
  }

  private void pollServersIfDue() {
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
    long sufficientCheckId = Math.max(minCheckId, Math.max(minFreshId, minDecisionCheckId));
    awaitedSessionId =
        reports.findAwaitedSessionId(
            sufficientCheckId,
            links -> !links.isConnected(minCheckId, minFreshId, minDecisionCheckId));
    return awaitedSessionId == 0
        && servers.stream().allMatch(server -> server.isConnected(sufficientCheckId));
  }

  /**
   * Returns a predicate of session IDs that holds if a fresh probe, begun after this call, shows
   * the member as paused. An earlier probe could precede a partition that has already begun.
   */
  LongPredicate createPausePredicate() {
    long minProbeId = getNowId() + 1;
    return sessionId -> {
      MemberLinks links = reports.findMember(sessionId);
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
