package io.phasegate.cli;

import io.phasegate.internal.membership.PlacementStatuses;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.PlacementStatus;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.protocol.StoreKind;
import java.util.ArrayList;
import java.util.List;

/** Formats the placement of replicas for a terminal. */
final class PlacementText {
  private PlacementText() {}

  /** Returns what remains to be done, which is empty once every store is settled. */
  static List<String> formatSummary(FleetStatus status) {
    return status.getPlacementsList().stream()
        .flatMap(store -> formatSummary(store).stream())
        .toList();
  }

  /** Returns the summary, and each move in progress. */
  static List<String> formatProgress(FleetStatus status) {
    List<String> lines = new ArrayList<>();
    for (PlacementStatus store : status.getPlacementsList()) {
      lines.addAll(formatSummary(store));
      store.getMovesList().forEach(move -> lines.add(formatMove(move)));
    }
    return lines;
  }

  static List<String> formatNodes(List<PlacementStatus> stores) {
    TextTable table = new TextTable("NODE", "STORE", "ADDRESS", "ZONE", "STATE", "FREE", "SHARDS");
    for (PlacementStatus store : stores) {
      for (PlacementStatus.Node node : store.getNodesList()) {
        table.addRow(
            node.getId(),
            store.getStore(),
            node.getAddress(),
            node.getZone(),
            (store.getStore() == StoreKind.CACHE ? "SPARE" : node.getState().name())
                + (node.hasSilenceMillis()
                    ? ", silent for " + StatusText.formatSeconds(node.getSilenceMillis() / 1000)
                    : ""),
            node.getFreeBytes() == 0 ? "" : "%,d MiB".formatted(node.getFreeBytes() >> 20),
            node.getShardsList());
      }
    }
    return table.formatLines();
  }

  private static List<String> formatSummary(PlacementStatus store) {
    List<String> lines = new ArrayList<>();
    for (PlacementStatus.Node node : store.getNodesList()) {
      lines.add("  draining %s: %d replicas left".formatted(node.getId(), node.getShardsCount()));
    }
    store.getWaitReasonsList().forEach(reason -> lines.add("  waiting: " + reason));
    if (!PlacementStatuses.isSettled(store)) {
      lines.add(
          0, "%s: %d moves remain".formatted(store.getStore(), store.getRemainingMoveCount()));
    }
    return lines;
  }

  private static String formatMove(PlacementStatus.Move status) {
    ReplicaMove move = status.getMove();
    return "  shard %d, %s to %s: %s%s"
        .formatted(
            status.getShard(),
            move.getSourceNodeId(),
            move.getTargetNodeId(),
            move.getStage(),
            status.getSizeBytes() == 0
                ? ""
                : ", %,d of %,d MiB"
                    .formatted(
                        Math.min(status.getCopiedBytes(), status.getSizeBytes()) >> 20,
                        status.getSizeBytes() >> 20));
  }
}
