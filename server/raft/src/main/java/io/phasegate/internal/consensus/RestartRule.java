package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.protocol.ReplicaReport;
import java.util.List;
import java.util.Optional;

/** Decides whether a restarted replica has learned enough from its peers to rejoin its group. */
@FunctionalInterface
public interface RestartRule {
  /**
   * Returns why the replica must keep waiting, or empty if {@code reports} cover every vote and
   * acknowledgement that it may have forgotten.
   *
   * @param reports those of the replica itself and of the peers that answered
   * @param silentNodeIds the peers that did not answer
   */
  Optional<String> findWaitReason(List<ReplicaReport> reports, List<String> silentNodeIds);
}
