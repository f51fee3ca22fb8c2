package io.phasegate.simulator.cluster;

import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;

/**
 * The settings of a {@link SimulatedCluster}.
 *
 * @param nodeCounts the number of nodes of each store, each of which holds every shard
 * @param relayCount 0, or at least one for each of the three relay groups
 * @param termListener receives the node ID and the term of each new leader of the coordinator
 * @param storeOptions the options of the table and the queue
 * @param addedNodeCounts the number of running nodes of each store that are not yet members
 */
public record ClusterOptions(
    int coordinatorNodeCount,
    ToIntFunction<StoreKind> nodeCounts,
    int relayCount,
    Duration sessionTimeout,
    RaftOptions raftOptions,
    BiConsumer<String, LeaderTerm> termListener,
    Map<String, Integer> storeOptions,
    ToIntFunction<StoreKind> addedNodeCounts,
    Duration repairDelay) {
  public ClusterOptions(
      int coordinatorNodeCount,
      ToIntFunction<StoreKind> nodeCounts,
      int relayCount,
      Duration sessionTimeout,
      RaftOptions raftOptions,
      BiConsumer<String, LeaderTerm> termListener) {
    this(
        coordinatorNodeCount,
        nodeCounts,
        relayCount,
        sessionTimeout,
        raftOptions,
        termListener,
        Map.of(),
        kind -> 0,
        CoordinatorConfig.DEFAULT_REPAIR_DELAY);
  }

  /** Returns these options with the given threshold for staging in the table and the queue. */
  public ClusterOptions withMinStagedRecordCount(int recordCount) {
    return new ClusterOptions(
        coordinatorNodeCount,
        nodeCounts,
        relayCount,
        sessionTimeout,
        raftOptions,
        termListener,
        Map.of("minStagedRecordCount", recordCount),
        addedNodeCounts,
        repairDelay);
  }

  public ClusterOptions withAddedNodes(ToIntFunction<StoreKind> counts, Duration newRepairDelay) {
    return new ClusterOptions(
        coordinatorNodeCount,
        nodeCounts,
        relayCount,
        sessionTimeout,
        raftOptions,
        termListener,
        storeOptions,
        counts,
        newRepairDelay);
  }

  public static final ClusterOptions DEFAULT =
      new ClusterOptions(
          3,
          kind -> 3,
          0,
          CoordinatorConfig.DEFAULT_SESSION_TIMEOUT,
          RaftOptions.DEFAULT,
          (nodeId, term) -> {});
}
