package io.phasegate.internal.coordinator.placement;

import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.internal.protocol.ReplicaStatus;
import io.phasegate.internal.protocol.ShardPlacement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Decides the next stage of a move. The returned entries keep the version that they replace. */
final class MoveRules {
  /** A restart is shorter, and a copy that is cancelled must be repeated in full. */
  static final Duration MAX_SILENCE = Duration.ofSeconds(30);

  /** A group of three tolerates no fault while its source is fenced. */
  private static final Duration MAX_REPORT_AGE = Duration.ofMillis(500);

  private MoveRules() {}

  /**
   * Returns the successor of {@code shard}, which has a move, if one is due.
   *
   * @param hasStageTimedOut in FENCING, whether the attempt must end; in COPYING, whether the next
   *     may begin
   */
  static Optional<ShardPlacement> advanceMove(
      StoreView view, ShardPlacement shard, boolean hasStageTimedOut) {
    if (!view.isEntryConfirmed(shard)) {
      return Optional.empty();
    }
    ReplicaMove move = shard.getMove();
    ReplicaStatus target =
        view.findReplica(move.getTargetNodeId(), shard.getShard())
            .filter(replica -> replica.getPlacementVersion() == shard.getVersion())
            .orElse(ReplicaStatus.getDefaultInstance());
    return switch (move.getStage()) {
      case COPYING -> {
        if (!canFinish(view, shard)) {
          yield Optional.of(clearMove(shard));
        }
        yield hasStageTimedOut
                && target.getState() == ReplicaStatus.State.CAUGHT_UP
                && canFenceSource(view, shard)
            ? Optional.of(setStage(shard, ReplicaMove.Stage.FENCING))
            : Optional.empty();
      }
      case FENCING -> {
        if (target.getJoinToken() != 0) {
          yield Optional.of(assignSlot(shard, target.getJoinToken()));
        }
        yield hasStageTimedOut
                || !hasOtherMajority(view, shard, ObservedNode::isResponsive)
                || view.findNode(move.getTargetNodeId())
                    .filter(ObservedNode::isResponsive)
                    .isEmpty()
            ? Optional.of(setStage(shard, ReplicaMove.Stage.COPYING))
            : Optional.empty();
      }
      // The slot of a silent target stays assigned, and the planner can move it again.
      default ->
          target.getState() == ReplicaStatus.State.READY
                  || view.findNode(move.getTargetNodeId()).filter(MoveRules::mayReturn).isEmpty()
              ? Optional.of(clearMove(shard))
              : Optional.empty();
    };
  }

  /** A move that waits for a lost holder would prevent that holder's repair. */
  private static boolean canFinish(StoreView view, ShardPlacement shard) {
    return hasOtherMajority(view, shard, MoveRules::mayReturn)
        && view.findNode(shard.getMove().getTargetNodeId())
            .filter(MoveRules::mayReturn)
            .filter(node -> node.state() == NodePlacement.State.ACTIVE && node.getSpareBytes() >= 0)
            .isPresent();
  }

  private static boolean mayReturn(ObservedNode node) {
    return !node.isLost() && node.silence().compareTo(MAX_SILENCE) < 0;
  }

  private static boolean canFenceSource(StoreView view, ShardPlacement shard) {
    List<ReplicaStatus> others = view.listOtherReadyReplicas(shard, shard.getMove().getSlot());
    return StoreView.isMajority(shard, others.size())
        && others.stream().anyMatch(ReplicaStatus::getIsLeader)
        && hasOtherMajority(view, shard, MoveRules::hasRecentReport)
        && view.findNode(shard.getMove().getTargetNodeId())
            .filter(MoveRules::hasRecentReport)
            .isPresent();
  }

  private static boolean hasRecentReport(ObservedNode node) {
    return node.silence().compareTo(MAX_REPORT_AGE) < 0;
  }

  private static boolean hasOtherMajority(
      StoreView view, ShardPlacement shard, Predicate<ObservedNode> condition) {
    return StoreView.isMajority(
        shard,
        shard.getSlotsList().stream()
            .filter(slot -> !slot.getNodeId().equals(shard.getMove().getSourceNodeId()))
            .filter(slot -> view.findNode(slot.getNodeId()).filter(condition).isPresent())
            .count());
  }

  private static ShardPlacement assignSlot(ShardPlacement shard, long joinToken) {
    ReplicaMove move = shard.getMove();
    return shard.toBuilder()
        .setSlots(
            move.getSlot(),
            ShardPlacement.Slot.newBuilder()
                .setNodeId(move.getTargetNodeId())
                .setAssignmentId(move.getAssignmentId()))
        .setMove(move.toBuilder().setStage(ReplicaMove.Stage.JOINING).setJoinToken(joinToken))
        .build();
  }

  private static ShardPlacement setStage(ShardPlacement shard, ReplicaMove.Stage stage) {
    return shard.toBuilder().setMove(shard.getMove().toBuilder().setStage(stage)).build();
  }

  private static ShardPlacement clearMove(ShardPlacement shard) {
    return shard.toBuilder().clearMove().build();
  }
}
