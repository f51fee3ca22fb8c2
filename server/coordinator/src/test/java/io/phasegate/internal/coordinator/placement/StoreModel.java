package io.phasegate.internal.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.NodeReport;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.internal.protocol.ReplicaStatus;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A store whose nodes report whatever its entries say, unless they are silent. */
final class StoreModel {
  static final long SHARD_BYTES = 1L << 30;

  final List<ShardPlacement> shards = new ArrayList<>();
  final Map<String, NodeConfig> nodes = new LinkedHashMap<>();
  final Set<String> drainingIds = new HashSet<>();
  final Set<String> silentIds = new HashSet<>();
  final Set<String> lostIds = new HashSet<>();
  final Set<String> terminatedIds = new HashSet<>();
  final Map<String, Long> freeBytes = new HashMap<>();
  long recoveryVersion;

  /** Creates one node for each letter of {@code zones}. */
  StoreModel(int shardCount, String zones) {
    addNodes(zones);
    StoreConfig config =
        new StoreConfig(
            StoreConfig.BUILT_IN,
            shardCount,
            3,
            List.copyOf(nodes.values()),
            JsonNodeFactory.instance.objectNode());
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(PlacementEntries.EMPTY.getShard(StoreKind.TABLE, config, shard));
    }
  }

  void addNodes(String zones) {
    for (int index = 0; index < zones.length(); index++) {
      String id = "node-" + (nodes.size() + 1);
      nodes.put(
          id, new NodeConfig(id, new Address(id, 7000), 0, zones.substring(index, index + 1)));
    }
  }

  void loseNode(String nodeId) {
    silentIds.add(nodeId);
    lostIds.add(nodeId);
  }

  StoreView createView() {
    Map<String, ObservedNode> observed = new LinkedHashMap<>();
    nodes.forEach(
        (id, node) ->
            observed.put(
                id,
                new ObservedNode(
                    node,
                    drainingIds.contains(id)
                        ? NodePlacement.State.DRAINING
                        : NodePlacement.State.ACTIVE,
                    createReport(id),
                    Duration.ofSeconds(silentIds.contains(id) ? 5 : 0),
                    !silentIds.contains(id),
                    lostIds.contains(id),
                    terminatedIds.contains(id),
                    /* requestNanos= */ 0,
                    /* transitionNanos= */ 0)));
    return new StoreView(List.copyOf(shards), observed, recoveryVersion);
  }

  /** The holder of the last slot leads, and a move's target has caught up. */
  private NodeReport createReport(String nodeId) {
    NodeReport.Builder report =
        NodeReport.newBuilder()
            .setNodeId(nodeId)
            .setTotalBytes(1L << 40)
            .setFreeBytes(freeBytes.getOrDefault(nodeId, 1L << 40));
    for (ShardPlacement shard : shards) {
      int index = Placement.listNodeIds(shard).indexOf(nodeId);
      if (index >= 0) {
        report
            .addReplicasBuilder()
            .setShard(shard.getShard())
            .setPlacementVersion(shard.getVersion())
            .setSizeBytes(SHARD_BYTES)
            .setIsLeader(index == 2)
            .setState(index < 3 ? ReplicaStatus.State.READY : ReplicaStatus.State.CAUGHT_UP);
      }
    }
    return report.build();
  }

  /** Completes the planned moves until there is none, and returns their number. */
  int runMoves() {
    int moveCount = 0;
    for (List<ShardPlacement> moves = planMoves().startedMoves();
        !moves.isEmpty();
        moves = planMoves().startedMoves()) {
      for (ShardPlacement shard : moves) {
        ReplicaMove move = shard.getMove();
        shards.set(
            shard.getShard(),
            shard.toBuilder()
                .clearMove()
                .setSlots(
                    move.getSlot(),
                    ShardPlacement.Slot.newBuilder().setNodeId(move.getTargetNodeId()))
                .build());
      }
      moveCount += moves.size();
      assertThat(moveCount).as("moveCount").isLessThan(10_000);
    }
    return moveCount;
  }

  PlacementPlanner.Plan planMoves() {
    return PlacementPlanner.planMoves(createView());
  }

  /**
   * Returns, for each node in order, its number of slots with an index below {@code indexLimit}.
   */
  List<Long> countSlots(int indexLimit) {
    return nodes.keySet().stream()
        .map(
            id ->
                shards.stream()
                    .filter(
                        shard -> Placement.listNodeIds(shard).subList(0, indexLimit).contains(id))
                    .count())
        .toList();
  }

  int getMinZoneCount() {
    return shards.stream()
        .mapToInt(
            shard ->
                (int)
                    Placement.listNodeIds(shard).stream()
                        .map(id -> nodes.get(id).zone())
                        .distinct()
                        .count())
        .min()
        .orElseThrow();
  }
}
