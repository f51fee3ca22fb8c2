package io.phasegate.internal.membership;

import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.PlacementStatus;

/** Interprets the placement in the fleet's status. */
public final class PlacementStatuses {
  private PlacementStatuses() {}

  /** Returns whether no move, repair or drain remains. */
  public static boolean isSettled(PlacementStatus store) {
    return store.getRemainingMoveCount() == 0
        && store.getWaitReasonsCount() == 0
        && store.getNodesList().stream()
            .noneMatch(node -> node.getState() == NodePlacement.State.DRAINING);
  }
}
