package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.protocol.NodeLoad;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which replica should lead each group that this node leads. That is the preferred leader,
 * except while bulk commands saturate a machine: a leader spends more CPU on them than a follower
 * does, so the slowest leader would end every backfill. Thread-safe.
 */
final class LeadershipBalancer {
  static final Duration SAMPLING_INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipBalancer.class);
  private static final double SATURATED_UTILIZATION = 0.8;
  private static final int MIN_SATURATED_SAMPLE_COUNT = 3;
  private static final double MIN_UTILIZATION_DIFFERENCE = 0.15;
  private static final double MIN_CAPACITY_RATIO = 1.5;

  /** Above 1, so that measurement noise does not move a group back and forth. */
  private static final double MIN_SPEEDUP = 1.2;

  private static final double CAPACITY_DECAY = 0.8;

  /** The samples without a bulk command after which a group returns to its preferred leader. */
  private static final int MAX_IDLE_SAMPLE_COUNT = 5;

  private final Map<String, NodeLoad> loadsByPeerId = new HashMap<>();
  private final Map<Integer, Long> bulkBytesByGroupId = new HashMap<>();
  private final Map<Integer, Integer> idleSampleCountsByRetainedGroupId = new HashMap<>();
  private Set<Integer> bulkGroupIds = Set.of();
  private NodeLoad load = NodeLoad.getDefaultInstance();
  private double decayedBulkBytes;
  private double decayedUtilization;
  private int saturatedSampleCount;
  private int successorCount;

  synchronized NodeLoad getLoad() {
    return load;
  }

  synchronized void recordPeerLoad(String peerId, NodeLoad peerLoad) {
    loadsByPeerId.put(peerId, peerLoad);
  }

  /** Counts a bulk command that this node has committed as the leader. */
  synchronized void recordBulkCommand(int groupId, long byteCount) {
    bulkBytesByGroupId.merge(groupId, byteCount, Long::sum);
  }

  /** Keeps a group that a peer transfers to this node, until its bulk commands end. */
  synchronized void retainGroup(int groupId) {
    idleSampleCountsByRetainedGroupId.put(groupId, 0);
  }

  synchronized boolean isRetained(int groupId) {
    return idleSampleCountsByRetainedGroupId.containsKey(groupId);
  }

  /** Ends a {@link #SAMPLING_INTERVAL} in which the machine had {@code cpuUtilization}. */
  synchronized void recordSample(double cpuUtilization) {
    bulkGroupIds = Set.copyOf(bulkBytesByGroupId.keySet());
    if (!bulkGroupIds.isEmpty()) {
      long byteCount = bulkBytesByGroupId.values().stream().mapToLong(Long::longValue).sum();
      decayedBulkBytes = CAPACITY_DECAY * decayedBulkBytes + byteCount;
      decayedUtilization = CAPACITY_DECAY * decayedUtilization + cpuUtilization;
    }
    bulkBytesByGroupId.clear();
    load =
        NodeLoad.newBuilder()
            .setCpuUtilization(cpuUtilization)
            .setBulkGroupCount(bulkGroupIds.size())
            .setBulkCapacityBytes(
                decayedUtilization > 0 ? decayedBulkBytes / decayedUtilization : 0)
            .build();
    saturatedSampleCount =
        cpuUtilization >= SATURATED_UTILIZATION && !bulkGroupIds.isEmpty()
            ? saturatedSampleCount + 1
            : 0;
    idleSampleCountsByRetainedGroupId.replaceAll(
        (groupId, count) -> bulkGroupIds.contains(groupId) ? 0 : count + 1);
    idleSampleCountsByRetainedGroupId.values().removeIf(count -> count >= MAX_IDLE_SAMPLE_COUNT);
  }

  /**
   * Returns the peer to which the caller should transfer {@code group} now, if there is one. No
   * other group gets one until the loads have been measured again.
   *
   * @param canLead whether a peer is caught up and reachable
   */
  synchronized Optional<String> claimFasterLeader(GroupContext group, Predicate<String> canLead) {
    if (saturatedSampleCount < MIN_SATURATED_SAMPLE_COUNT
        || !bulkGroupIds.contains(group.groupId())) {
      return Optional.empty();
    }
    Optional<String> peerId =
        group.getPeerIds().stream()
            .filter(canLead.and(this::isFasterLeader))
            .max(Comparator.comparingDouble(this::estimateGroupCapacity));
    peerId.ifPresent(id -> recordTransfer(group, id));
    return peerId;
  }

  /** Returns the next leader of a group that must leave this node. The peers take turns. */
  synchronized Optional<String> selectSuccessor(GroupContext group, Predicate<String> canLead) {
    if (canLead.test(group.getPreferredLeaderId())) {
      return Optional.of(group.getPreferredLeaderId());
    }
    List<String> peerIds = group.getPeerIds().stream().filter(canLead).sorted().toList();
    return peerIds.isEmpty()
        ? Optional.empty()
        : Optional.of(peerIds.get(Math.floorMod(successorCount++, peerIds.size())));
  }

  private boolean isFasterLeader(String peerId) {
    return hasMoreCpu(getPeerLoad(peerId))
        && estimateGroupCapacity(peerId)
            >= MIN_SPEEDUP * load.getBulkCapacityBytes() / load.getBulkGroupCount();
  }

  /** Excludes a peer that shares this node's processors, to which a transfer would gain nothing. */
  private boolean hasMoreCpu(NodeLoad peerLoad) {
    return peerLoad.getCpuUtilization() <= load.getCpuUtilization() - MIN_UTILIZATION_DIFFERENCE
        || (peerLoad.getBulkGroupCount() > 0
            && peerLoad.getBulkCapacityBytes() >= MIN_CAPACITY_RATIO * load.getBulkCapacityBytes());
  }

  /** Returns the share of the peer's capacity that one more group would get. */
  private double estimateGroupCapacity(String peerId) {
    NodeLoad peerLoad = getPeerLoad(peerId);
    return peerLoad.getBulkCapacityBytes() / (peerLoad.getBulkGroupCount() + 1);
  }

  private NodeLoad getPeerLoad(String peerId) {
    return loadsByPeerId.getOrDefault(peerId, NodeLoad.getDefaultInstance());
  }

  private void recordTransfer(GroupContext group, String peerId) {
    LOGGER.info(
        "Transferring leadership of group={} from node={} with cpuPercent={} to node={} with cpuPercent={}",
        group.groupId(),
        group.getNodeId(),
        Math.round(100 * load.getCpuUtilization()),
        peerId,
        Math.round(100 * getPeerLoad(peerId).getCpuUtilization()));
    saturatedSampleCount = 0;
  }
}
