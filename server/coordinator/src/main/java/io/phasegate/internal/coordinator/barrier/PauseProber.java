package io.phasegate.internal.coordinator.barrier;

import io.phasegate.internal.coordinator.liveness.Prober;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.internal.rpc.ProbeResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Probes the members whose report of a link check is overdue. In a large fleet some process is
 * always paused, so a step that needed a fresh report from all would never end.
 */
final class PauseProber {
  /** More overdue members than this suggest a network fault or overload, not pauses. */
  private static final int MAX_PROBE_COUNT = 128;

  /** The time for a check to reach a member and its report to return; also a probe's timeout. */
  private static final Duration ROUND_TRIP_TIMEOUT = Duration.ofMillis(90);

  private final LeaderTerm term;
  private final Prober prober;
  private final boolean enabled;
  private final Deque<LinkCheck> pendingChecks = new ArrayDeque<>();
  private long lastCheckId;
  private long overdueCheckId;

  /** {@code enabled} is false behind TCP proxies, which accept a probe for the member. */
  PauseProber(LeaderTerm term, Prober prober, boolean enabled) {
    this.term = term;
    this.prober = prober;
    this.enabled = enabled;
  }

  void probeOverdueMembers(LinkReports reports, LinkCheck latestCheck, long nowId) {
    if (latestCheck.getId() > lastCheckId) {
      lastCheckId = latestCheck.getId();
      pendingChecks.add(latestCheck);
      // The next tick would start the probes up to 100 ms later.
      term.schedule(ROUND_TRIP_TIMEOUT, term::requestEvaluation);
    }
    while (!pendingChecks.isEmpty() && isOverdue(pendingChecks.element(), nowId)) {
      overdueCheckId = pendingChecks.remove().getId();
    }
    // A member without a failed link reports after one round trip. Those with one can be many.
    long lateCheckId = overdueCheckId;
    for (LinkCheck check : pendingChecks) {
      lateCheckId =
          nowId - check.getId() >= ROUND_TRIP_TIMEOUT.toMillis() ? check.getId() : lateCheckId;
    }
    long probedCheckId =
        reports.countUnreportedMembers(lateCheckId) <= MAX_PROBE_COUNT
            ? lateCheckId
            : overdueCheckId;
    if (enabled && reports.countUnreportedMembers(probedCheckId) <= MAX_PROBE_COUNT) {
      reports
          .streamUnreportedMembers(probedCheckId)
          .filter(links -> !links.probing)
          .forEach(links -> probeMember(links, nowId));
    }
  }

  private static boolean isOverdue(LinkCheck check, long nowId) {
    return nowId - check.getId() >= check.getTimeoutMillis() + ROUND_TRIP_TIMEOUT.toMillis();
  }

  private void probeMember(MemberLinks links, long nowId) {
    long reportedCheckId = links.getReportedCheckId();
    links.probing = true;
    prober
        .probeDirectly(links.member.identity(), ROUND_TRIP_TIMEOUT)
        .thenAccept(
            result -> {
              term.schedule(ROUND_TRIP_TIMEOUT, () -> links.probing = false);
              if (result instanceof ProbeResult.Silent
                  && links.getReportedCheckId() == reportedCheckId) {
                links.recordPause(nowId);
                term.requestEvaluation();
              }
            });
  }
}
