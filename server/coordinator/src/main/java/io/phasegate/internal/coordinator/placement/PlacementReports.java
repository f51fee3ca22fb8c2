package io.phasegate.internal.coordinator.placement;

import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.PlacementStatus;
import io.phasegate.internal.protocol.ReplicaStatus;
import io.phasegate.internal.protocol.ShardPlacement;
import java.util.LinkedHashMap;
import java.util.Map;

/** Describes a store's nodes and moves for {@code status}. */
final class PlacementReports {
  private PlacementReports() {}

  static PlacementStatus.Builder describeStore(StoreView view, boolean includesNodes) {
    Map<String, PlacementStatus.Node.Builder> nodes = new LinkedHashMap<>();
    view.nodes().values().stream()
        .filter(node -> includesNodes || node.state() == NodePlacement.State.DRAINING)
        .forEach(node -> nodes.put(node.getId(), describeNode(node)));
    PlacementStatus.Builder status = PlacementStatus.newBuilder();
    for (ShardPlacement shard : view.shards()) {
      for (ShardPlacement.Slot slot : shard.getSlotsList()) {
        nodes.computeIfPresent(
            slot.getNodeId(), (nodeId, node) -> node.addShards(shard.getShard()));
      }
      if (shard.hasMove()) {
        status
            .addMovesBuilder()
            .setShard(shard.getShard())
            .setMove(shard.getMove().toBuilder().clearJoinToken())
            .setSizeBytes(view.getSizeBytes(shard))
            .setCopiedBytes(
                view.findReplica(shard.getMove().getTargetNodeId(), shard.getShard())
                    .map(ReplicaStatus::getSizeBytes)
                    .orElse(0L));
      }
    }
    nodes.values().forEach(status::addNodes);
    return status;
  }

  static PlacementStatus.Node.Builder describeNode(ObservedNode node) {
    PlacementStatus.Node.Builder status =
        PlacementStatus.Node.newBuilder()
            .setId(node.getId())
            .setAddress(node.config().address().toString())
            .setZone(node.config().resolveZone())
            .setState(node.state())
            .setFreeBytes(node.report().getFreeBytes());
    return node.isResponsive() ? status : status.setSilenceMillis(node.silence().toMillis());
  }
}
