package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.protocol.ReplicaReport;
import java.util.List;
import java.util.Optional;

/**
 * Waits for every peer. A disk restored from an old image looks intact, and any one silent peer may
 * be the only other holder of a committed entry, or the candidate that this replica voted for.
 */
final class AllPeersRestartRule implements RestartRule {
  @Override
  public Optional<String> findWaitReason(List<ReplicaReport> reports, List<String> silentNodeIds) {
    if (!silentNodeIds.isEmpty()) {
      return Optional.of("waiting for the term and log position of nodes=" + silentNodeIds);
    }
    List<String> damagedNodeIds =
        reports.stream().filter(ReplicaReport::getDataLost).map(ReplicaReport::getNodeId).toList();
    if (damagedNodeIds.size() > reports.size() / 2) {
      return Optional.of(
          "a majority, nodes=" + damagedNodeIds + ", has lost its data or was never bootstrapped");
    }
    return Optional.empty();
  }
}
