package io.phasegate.internal.coordinator.barrier;

import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.protocol.LinkEvidence;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The leader's evidence on the links of one member. Times are link check IDs, in milliseconds. */
final class MemberLinks {
  final Member member;
  boolean probing;
  private LinkEvidence evidence = LinkEvidence.getDefaultInstance();
  private long passedCheckId;
  private long maxLagMillis;
  private long silentProbeId;
  private List<String> failedNodeIds = List.of();

  MemberLinks(Member member) {
    this.member = member;
  }

  /**
   * Records the report of a later check. A link has failed once it lags by {@code maxAgeMillis}.
   *
   * @param firstCheckId the start of the current series of checks
   */
  void recordEvidence(LinkEvidence newEvidence, long firstCheckId, long maxAgeMillis) {
    evidence = newEvidence;
    silentProbeId = 0;
    long oldestCheckId = evidence.getCheckId();
    failedNodeIds = new ArrayList<>();
    for (Map.Entry<String, Long> link : evidence.getLaggingLinksMap().entrySet()) {
      oldestCheckId = Math.min(oldestCheckId, link.getValue());
      if (evidence.getCheckId() - Math.max(firstCheckId, link.getValue()) >= maxAgeMillis) {
        failedNodeIds.add(link.getKey());
      }
    }
    passedCheckId = oldestCheckId;
    maxLagMillis = evidence.getCheckId() - Math.max(firstCheckId, oldestCheckId);
  }

  long getMaxLagMillis() {
    return maxLagMillis;
  }

  /** Records that the member's kernel accepted a probe that the process did not answer. */
  void recordPause(long probeStartId) {
    silentProbeId = probeStartId;
  }

  long getReportedCheckId() {
    return evidence.getCheckId();
  }

  boolean isLagging(String nodeId) {
    return evidence.containsLaggingLinks(nodeId);
  }

  List<String> getFailedNodeIds() {
    return failedNodeIds;
  }

  boolean isPaused(long minFreshId) {
    return silentProbeId >= minFreshId;
  }

  /**
   * Returns whether every link has passed {@code requiredCheckId}, and there is evidence from
   * {@code minFreshId} on. For a paused member, which uses no link, a probe is such evidence. Any
   * other member must also have passed {@code finalCheckId}.
   */
  boolean isConnected(long requiredCheckId, long minFreshId, long finalCheckId) {
    return passedCheckId >= requiredCheckId
        && (passedCheckId >= Math.max(minFreshId, finalCheckId)
            || (isPaused(minFreshId) && failedNodeIds.isEmpty()));
  }
}
