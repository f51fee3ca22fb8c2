package io.phasegate.internal.coordinator.placement;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.coordinator.state.PlacementRegistry;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.NodeReport;
import io.phasegate.internal.protocol.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Polls one node, and keeps its latest report. Confined to the coordinator's loop. */
final class NodePoller {
  static final Duration INTERVAL = Duration.ofSeconds(1);
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final LeaderTerm term;
  private final BiFunction<NodeConfig, NodeReport, CompletableFuture<NodeReport>> caller;
  private final Runnable changeListener;
  private NodeConfig node;
  private NodeReport report = NodeReport.getDefaultInstance();
  private long reportNanos;
  private long requestNanos;
  private long returnNanos;
  private long transitionNanos;
  private boolean wasTerminated;
  private boolean isResponsive;
  private boolean isCalling;
  private boolean isStopped;

  /**
   * Creates a poller that has not started.
   *
   * @param caller makes one call to the node, given its previous report
   * @param changeListener runs when the node's responsiveness or a replica's state changes
   */
  NodePoller(
      LeaderTerm term,
      BiFunction<NodeConfig, NodeReport, CompletableFuture<NodeReport>> caller,
      NodeConfig node,
      Runnable changeListener) {
    this.term = term;
    this.caller = caller;
    this.node = node;
    this.changeListener = changeListener;
    reportNanos = term.getNowNanos();
    transitionNanos = reportNanos;
  }

  void pollRepeatedly() {
    if (!isStopped) {
      term.schedule(INTERVAL, this::pollRepeatedly);
      pollNode();
    }
  }

  void stop() {
    isStopped = true;
  }

  void setNode(NodeConfig node) {
    this.node = node;
  }

  /** Sends a request, unless one is in progress. */
  void pollNode() {
    if (isCalling) {
      return;
    }
    isCalling = true;
    long startNanos = term.getNowNanos();
    caller
        .apply(node, report)
        .whenCompleteAsync(
            (response, error) -> recordResponse(error == null ? response : null, startNanos), term);
  }

  private void recordResponse(@Nullable NodeReport response, long startNanos) {
    isCalling = false;
    boolean wasResponsive = isResponsive;
    List<ReplicaStatus> earlierStates = listStates(report);
    isResponsive = false;
    if (response != null && response.getNodeId().equals(node.id())) {
      if (!wasResponsive || response.getRevision() < report.getRevision()) {
        returnNanos = term.getNowNanos();
        transitionNanos = returnNanos;
      }
      requestNanos = startNanos;
      report = response;
      reportNanos = term.getNowNanos();
      isResponsive = true;
    }
    if (isResponsive != wasResponsive || !listStates(report).equals(earlierStates)) {
      changeListener.run();
    }
  }

  private static List<ReplicaStatus> listStates(NodeReport report) {
    return report.getReplicasList().stream()
        .map(replica -> replica.toBuilder().clearSizeBytes().build())
        .toList();
  }

  /** Returns whether the latest report is later than the return of {@code other}'s node. */
  boolean hasReportedSinceReturnOf(NodePoller other) {
    return reportNanos - other.returnNanos > 0;
  }

  ObservedNode observeNode(Duration repairDelay) {
    PlacementRegistry placement = term.getState().getPlacement();
    Duration silence = Duration.ofNanos(term.getNowNanos() - reportNanos);
    boolean isTerminated = !isResponsive && placement.isTerminated(node.id());
    if (isTerminated && !wasTerminated) {
      transitionNanos = term.getNowNanos();
    }
    wasTerminated = isTerminated;
    Duration maxSilence = isTerminated ? INTERVAL.plus(CALL_TIMEOUT) : repairDelay;
    return new ObservedNode(
        node,
        placement.getEntries().getNodeState(node.id()),
        report,
        silence,
        isResponsive,
        /* isLost= */ !isResponsive && silence.compareTo(maxSilence) >= 0,
        isTerminated,
        requestNanos,
        transitionNanos);
  }
}
