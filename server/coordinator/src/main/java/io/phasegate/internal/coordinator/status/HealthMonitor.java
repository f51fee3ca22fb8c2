package io.phasegate.internal.coordinator.status;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.coordinator.liveness.ConfiguredNodes;
import io.phasegate.internal.coordinator.liveness.FailureDetector;
import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.MemberStatus;
import io.phasegate.internal.protocol.StoreError;
import io.phasegate.internal.protocol.UnreadyNode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the nodes' readiness and the external stores' errors. Confined to the coordinator's
 * loop.
 */
public final class HealthMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private final LeaderTerm term;
  private final ConfiguredNodes roster;
  private final FailureDetector detector;
  private final Map<String, String> unreadyReasonsByNodeId = new HashMap<>();
  private final Set<StoreError> storeErrors =
      new TreeSet<>(
          Comparator.comparing(StoreError::getStore).thenComparingInt(StoreError::getShard));

  public HealthMonitor(
      LeaderTerm term,
      ConfiguredNodes roster,
      FailureDetector detector,
      Map<StoreKind, FencedStore> stores) {
    this.term = term;
    this.roster = roster;
    this.detector = detector;
    stores.forEach(
        (kind, store) ->
            IntStream.range(0, store.getShardCount())
                .filter(shard -> store.getNodeIds(shard).isEmpty())
                .forEach(shard -> scheduleCheck(kind, store, shard)));
  }

  public void recordHeartbeat(Member member, Heartbeat heartbeat) {
    if (member.kind() == MemberKind.NODE
        && heartbeat.hasUnreadyReason()
        && heartbeat.getReplacedGeneration() == 0) {
      unreadyReasonsByNodeId.put(member.identity().getInstance(), heartbeat.getUnreadyReason());
    }
  }

  /**
   * Includes each of {@code recoveryErrors} that does not repeat a failed health check. The health
   * check of a suspended store does not say what its recovery waits for.
   */
  public List<StoreError> listStoreErrors(List<StoreError> recoveryErrors) {
    return Stream.of(
            storeErrors.stream(),
            recoveryErrors.stream().filter(error -> !repeatsHealthCheck(error)),
            term.listMaintenanceErrors().stream())
        .flatMap(Function.identity())
        .toList();
  }

  private boolean repeatsHealthCheck(StoreError recoveryError) {
    return storeErrors.stream()
        .anyMatch(
            error ->
                error.getStore() == recoveryError.getStore()
                    && error.getShard() == recoveryError.getShard()
                    && recoveryError.getMessage().endsWith(error.getMessage()));
  }

  public List<UnreadyNode> listUnreadyNodes() {
    // A restarted node has two sessions until the earlier one is evicted.
    Map<String, MemberStatus.Verdict> verdictsByNodeId =
        term.getState().getMembers().getNodes().stream()
            .filter(member -> !term.getReplacedMembers().isReplaced(member))
            .collect(
                Collectors.toMap(
                    member -> member.identity().getInstance(),
                    member ->
                        detector.isReconnecting(member.getSessionId())
                            ? MemberStatus.Verdict.LIVE
                            : detector.getVerdict(member.getSessionId()),
                    (first, second) -> first == MemberStatus.Verdict.LIVE ? first : second));
    return roster.getNodes().stream()
        .map(node -> describeNode(node.id(), verdictsByNodeId.get(node.id())))
        .filter(node -> !node.getReason().isEmpty())
        .toList();
  }

  private UnreadyNode describeNode(String nodeId, MemberStatus.@Nullable Verdict verdict) {
    String reason = unreadyReasonsByNodeId.getOrDefault(nodeId, "");
    if (verdict == null) {
      reason = "not running, or not registered with the coordinator";
    } else if (verdict != MemberStatus.Verdict.LIVE) {
      reason = "sends no heartbeat to the coordinator; verdict=" + verdict;
    }
    return UnreadyNode.newBuilder().setNodeId(nodeId).setReason(reason).build();
  }

  private void scheduleCheck(StoreKind kind, FencedStore store, int shard) {
    term.schedule(
        CHECK_INTERVAL,
        () ->
            store
                .checkHealth(shard)
                .whenCompleteAsync(
                    (unused, error) -> {
                      recordCheck(StoreError.newBuilder().setStore(kind).setShard(shard), error);
                      scheduleCheck(kind, store, shard);
                    },
                    term));
  }

  private void recordCheck(StoreError.Builder storeError, @Nullable Throwable error) {
    storeErrors.remove(storeError.build());
    if (error != null) {
      storeErrors.add(
          storeError.setMessage(PhasegateException.from(error).getFailure().getMessage()).build());
    }
  }
}
