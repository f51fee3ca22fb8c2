package io.phasegate.internal.coordinator.placement;

import io.phasegate.internal.protocol.ShardPlacement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The holders of a store's slots after the moves in progress and those planned so far. */
final class ProjectedLayout {
  /** One slot of a shard. */
  record Slot(int shard, int index) {}

  private final StoreView view;
  private final List<List<String>> holdersByShard = new ArrayList<>();
  private final Map<String, Set<Slot>> slotsByNodeId = new HashMap<>();

  ProjectedLayout(StoreView view) {
    this.view = view;
    for (ShardPlacement shard : view.shards()) {
      List<String> holders = new ArrayList<>();
      for (int index = 0; index < shard.getSlotsCount(); index++) {
        String nodeId =
            shard.hasMove() && shard.getMove().getSlot() == index
                ? shard.getMove().getTargetNodeId()
                : shard.getSlots(index).getNodeId();
        holders.add(nodeId);
        getSlots(nodeId).add(new Slot(shard.getShard(), index));
      }
      holdersByShard.add(holders);
    }
  }

  Set<Slot> getSlots(String nodeId) {
    return slotsByNodeId.computeIfAbsent(nodeId, unused -> new LinkedHashSet<>());
  }

  /** Returns all slots, with those of the preferred leaders first. */
  List<Slot> listSlots() {
    List<Slot> slots = new ArrayList<>();
    for (int index = 0; index < holdersByShard.get(0).size(); index++) {
      for (int shard = 0; shard < holdersByShard.size(); shard++) {
        slots.add(new Slot(shard, index));
      }
    }
    return slots;
  }

  List<String> getHolders(int shard) {
    return holdersByShard.get(shard);
  }

  String getHolder(Slot slot) {
    return getHolders(slot.shard()).get(slot.index());
  }

  int countSlots(ObservedNode node) {
    return getSlots(node.getId()).size();
  }

  long countPreferredLeaders(ObservedNode node) {
    return getSlots(node.getId()).stream().filter(slot -> slot.index() == 0).count();
  }

  /** Returns how many peers {@code node} would gain with {@code slot}. */
  long countNewPeers(Slot slot, ObservedNode node) {
    return streamOtherHolders(slot)
        .filter(
            peerId ->
                getSlots(node.getId()).stream()
                    .noneMatch(own -> getHolders(own.shard()).contains(peerId)))
        .count();
  }

  int getSharingCost(Slot slot, ObservedNode node) {
    return PlacementRules.getSharingCost(
        node.config(),
        streamOtherHolders(slot)
            .flatMap(peerId -> view.findNode(peerId).stream())
            .map(ObservedNode::config));
  }

  void assignSlot(Slot slot, String nodeId) {
    getSlots(getHolder(slot)).remove(slot);
    getSlots(nodeId).add(slot);
    getHolders(slot.shard()).set(slot.index(), nodeId);
  }

  private Stream<String> streamOtherHolders(Slot slot) {
    String holder = getHolder(slot);
    return getHolders(slot.shard()).stream().filter(nodeId -> !nodeId.equals(holder));
  }
}
