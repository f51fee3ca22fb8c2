package io.phasegate.simulator.random;

import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * P2 in the coordinator's placement: a slot changes its node only after FENCING, and a node leaves
 * only once it has no slot.
 */
final class PlacementChecker implements Checker {
  private final RunContext run;
  private final SimulatedCluster cluster;
  private final FleetObserver fleet;
  private PlacementEntries entries = PlacementEntries.EMPTY;

  PlacementChecker(RunContext run, SimulatedCluster cluster, FleetObserver fleet) {
    this.run = run;
    this.cluster = cluster;
    this.fleet = fleet;
  }

  @Override
  public void onEvent() {
    PlacementEntries current = fleet.getState().getPlacement().getEntries();
    if (current.getRevision() <= entries.getRevision()) {
      return;
    }
    PlacementMap changes = entries.selectNewer(current.toMap());
    Placement previous = Placement.of(cluster.getConfig(), entries);
    changes
        .getShardsList()
        .forEach(shard -> checkShard(previous.getShard(shard.getStore(), shard.getShard()), shard));
    entries = current;
    changes.getNodesList().forEach(this::checkNode);
  }

  private void checkShard(ShardPlacement previous, ShardPlacement shard) {
    ReplicaMove move = shard.getMove();
    run.recordEvent(
        "moves."
            + (shard.hasMove() ? move.getStage() : "ended")
            + ".after"
            + (previous.hasMove() ? previous.getMove().getStage() : "None"),
        "%s shard=%d nodeIds=%s"
            .formatted(shard.getStore(), shard.getShard(), Placement.listNodeIds(shard)));
    List<ShardPlacement.Slot> expectedSlots = new ArrayList<>(previous.getSlotsList());
    if (previous.getMove().getStage() == ReplicaMove.Stage.FENCING
        && move.getStage() == ReplicaMove.Stage.JOINING) {
      expectedSlots.set(move.getSlot(), shard.getSlots(move.getSlot()));
    }
    run.checkProperty(
        Property.P2,
        shard.getSlotsList().equals(expectedSlots)
            && expectedSlots.stream().map(ShardPlacement.Slot::getNodeId).distinct().count()
                == expectedSlots.size(),
        () -> "entry=%s follows entry=%s".formatted(shard, previous));
  }

  private void checkNode(NodePlacement node) {
    run.recordEvent("nodes." + node.getState(), node.getId());
    if (node.getState() == NodePlacement.State.REMOVED) {
      // No step waits for the process until it registers again.
      fleet.getParticipant(cluster.getNode(node.getId()).getProcess()).everRegistered = false;
    }
    StoreConfig store = cluster.getConfig().getStore(node.getStore());
    run.checkProperty(
        Property.P2,
        node.getState() != NodePlacement.State.REMOVED
            || IntStream.range(0, store.shardCount())
                .mapToObj(
                    shard -> Placement.listNodeIds(entries.getShard(node.getStore(), store, shard)))
                .noneMatch(nodeIds -> nodeIds.contains(node.getId())),
        () -> "nodeId=" + node.getId() + " was removed while a shard names it");
  }
}
