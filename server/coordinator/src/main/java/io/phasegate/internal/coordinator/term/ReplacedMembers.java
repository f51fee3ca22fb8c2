package io.phasegate.internal.coordinator.term;

import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.protocol.Heartbeat;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The running cache nodes that have reported that they are outside the replica map. Each shares its
 * ID with its successor, and says nothing of that node's health. Confined to the coordinator's
 * loop.
 */
public final class ReplacedMembers {
  private final CoordinatorState state;
  private final Map<Long, Long> generationsBySessionId = new HashMap<>();

  ReplacedMembers(CoordinatorState state) {
    this.state = state;
  }

  public void recordHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.getReplacedGeneration() != 0) {
      generationsBySessionId.put(heartbeat.getSessionId(), heartbeat.getReplacedGeneration());
    } else if (heartbeat.hasUnreadyReason()) {
      generationsBySessionId.remove(heartbeat.getSessionId());
    }
  }

  public void removeMember(Member member) {
    generationsBySessionId.remove(member.getSessionId());
  }

  /** Returns false once the map has given the ID to another address again. */
  public boolean isReplaced(Member member) {
    Long generation = generationsBySessionId.get(member.getSessionId());
    return generation != null
        && generation
            >= state
                .getSteps()
                .getCommittedState()
                .getCacheReplicaMap()
                .getAddressGenerationsOrDefault(member.identity().getInstance(), 0);
  }

  /** Returns the registry's excluded nodes, and those of which only a predecessor runs. */
  public Set<String> findExcludedNodeIds() {
    Set<String> nodeIds = state.getMembers().findExcludedNodeIds();
    if (!generationsBySessionId.isEmpty()) {
      Map<String, Boolean> verdictsByNodeId = new TreeMap<>();
      for (Member member : state.getMembers().getNodes()) {
        verdictsByNodeId.merge(
            member.identity().getInstance(), isReplaced(member), Boolean::logicalAnd);
      }
      verdictsByNodeId.values().removeIf(isReplaced -> !isReplaced);
      nodeIds.addAll(verdictsByNodeId.keySet());
    }
    return nodeIds;
  }
}
