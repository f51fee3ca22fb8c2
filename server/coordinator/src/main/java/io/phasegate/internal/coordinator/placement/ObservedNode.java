package io.phasegate.internal.coordinator.placement;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.NodeReport;
import io.phasegate.internal.protocol.ReplicaStatus;
import java.time.Duration;
import java.util.Optional;

/**
 * What the leader knows of a member of a store at one instant.
 *
 * @param report the latest one of this term, or the default instance
 * @param silence the time since that report, or since the leader began to poll the node
 * @param isResponsive whether the latest poll has succeeded, and is recent
 * @param isLost whether its replicas are due for repair
 * @param isTerminated whether an operator has evicted it
 * @param requestNanos the time at which the leader requested {@code report}
 * @param transitionNanos the time at which the leader saw its latest return or eviction
 */
record ObservedNode(
    NodeConfig config,
    NodePlacement.State state,
    NodeReport report,
    Duration silence,
    boolean isResponsive,
    boolean isLost,
    boolean isTerminated,
    long requestNanos,
    long transitionNanos) {
  private static final long MAX_RESERVED_BYTES = 1L << 30;

  String getId() {
    return config.id();
  }

  boolean hasReported() {
    return !report.getNodeId().isEmpty();
  }

  /** Returns whether its report has everything that an ended process of {@code other} sent it. */
  boolean hasReportedAfterTransitionOf(ObservedNode other) {
    return hasReported() && requestNanos - other.transitionNanos >= 0;
  }

  boolean acceptsReplicas() {
    return isResponsive && state == NodePlacement.State.ACTIVE;
  }

  /** Returns the free space above a reserve, which can be negative. */
  long getSpareBytes() {
    return report.getFreeBytes() - Math.min(report.getTotalBytes() / 10, MAX_RESERVED_BYTES);
  }

  Optional<ReplicaStatus> findReplica(int shard) {
    return report.getReplicasList().stream()
        .filter(replica -> replica.getShard() == shard)
        .findFirst();
  }
}
