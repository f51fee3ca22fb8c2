package io.phasegate.internal.coordinator.placement;

import io.phasegate.core.config.NodeConfig;
import java.util.Collection;
import java.util.Optional;
import java.util.stream.Stream;

/** The rules that the repairs of all stores share. */
final class PlacementRules {
  private static final int SAME_ZONE_COST = 8;

  private PlacementRules() {}

  /** Returns 0 if {@code node} shares neither zone nor host with any of {@code peers}. */
  static int getSharingCost(NodeConfig node, Stream<NodeConfig> peers) {
    return peers
        .mapToInt(
            peer ->
                (peer.resolveZone().equals(node.resolveZone()) ? SAME_ZONE_COST : 0)
                    + (peer.address().host().equals(node.address().host()) ? 1 : 0))
        .sum();
  }

  /**
   * Returns why no repair may begin. Many silent nodes suggest a network fault, and their copies
   * would overload the others.
   */
  static Optional<String> findPauseReason(Collection<ObservedNode> nodes, int spareCount) {
    long nodeCount = spareCount + nodes.stream().filter(node -> !node.isTerminated()).count();
    long silentCount =
        nodes.stream().filter(node -> !node.isTerminated() && !node.isResponsive()).count();
    return silentCount * 3 < nodeCount
        ? Optional.empty()
        : Optional.of(
            "repair is paused, because %d of %d nodes are silent; restore them, add nodes, or run `phasegate evict` for those that are terminated"
                .formatted(silentCount, nodeCount));
  }
}
