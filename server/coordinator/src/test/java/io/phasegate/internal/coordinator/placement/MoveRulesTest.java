package io.phasegate.internal.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.NodeReport;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.internal.protocol.ShardPlacement;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MoveRulesTest {
  private final StoreModel store = new StoreModel(1, "abc");

  MoveRulesTest() {
    store.addNodes("a");
  }

  @Test
  void fencesTheSourceOnlyWhileTheOthersFormAMajorityWithTheLeader() {
    setMove(0, ReplicaMove.Stage.COPYING);
    assertThat(advanceMove(true)).map(MoveRulesTest::getStage).contains(ReplicaMove.Stage.FENCING);
    assertThat(advanceMove(false)).isEmpty();

    setMove(2, ReplicaMove.Stage.COPYING);
    assertThat(advanceMove(true)).isEmpty();

    setMove(0, ReplicaMove.Stage.COPYING);
    store.silentIds.add("node-2");
    assertThat(advanceMove(true)).isEmpty();
  }

  @Test
  void endsFencingAfterItsTimeoutOrWhenAnotherHolderIsSilent() {
    setMove(0, ReplicaMove.Stage.FENCING);
    assertThat(advanceMove(false)).isEmpty();
    assertThat(advanceMove(true)).map(MoveRulesTest::getStage).contains(ReplicaMove.Stage.COPYING);

    store.silentIds.add("node-2");
    assertThat(advanceMove(false)).map(MoveRulesTest::getStage).contains(ReplicaMove.Stage.COPYING);
  }

  @Test
  void assignsTheSlotOnlyForATokenOfTheCurrentEntry() {
    setMove(0, ReplicaMove.Stage.FENCING);
    ShardPlacement shard = store.shards.get(0);
    StoreView view = store.createView();

    setTargetReport(view, shard.getVersion() - 1);
    assertThat(MoveRules.advanceMove(view, shard, false)).isEmpty();

    setTargetReport(view, shard.getVersion());
    ShardPlacement joining = MoveRules.advanceMove(view, shard, false).orElseThrow();
    assertThat(joining.getSlots(0).getNodeId()).isEqualTo("node-4");
    assertThat(joining.getSlots(0).getAssignmentId()).isEqualTo(5);
    assertThat(joining.getMove().getJoinToken()).isEqualTo(77);
  }

  @Test
  void cancelsCopyThatWouldPreventTheRepairOfAnotherSlot() {
    setMove(0, ReplicaMove.Stage.COPYING);
    store.loseNode("node-2");

    assertThat(advanceMove(true)).map(ShardPlacement::hasMove).contains(false);
  }

  @Test
  void cancelsCopyToADrainingOrFullTarget() {
    setMove(0, ReplicaMove.Stage.COPYING);
    store.freeBytes.put("node-4", 0L);
    assertThat(advanceMove(true)).map(ShardPlacement::hasMove).contains(false);

    store.freeBytes.clear();
    store.drainingIds.add("node-4");
    assertThat(advanceMove(true)).map(ShardPlacement::hasMove).contains(false);
  }

  @Test
  void changesNoEntryBeforeAMajorityOfItsHoldersHasReported() {
    setMove(0, ReplicaMove.Stage.FENCING);
    StoreView view = store.createView();
    setReport(view, "node-2", NodeReport.getDefaultInstance());
    setReport(view, "node-3", NodeReport.getDefaultInstance());

    assertThat(MoveRules.advanceMove(view, store.shards.get(0), true)).isEmpty();
  }

  @Test
  void undoesNoFenceFromBeforeARecoveryUntilItsTargetHasReportedOrIsEvicted() {
    setMove(0, ReplicaMove.Stage.FENCING);
    ShardPlacement shard = store.shards.get(0);
    store.recoveryVersion = shard.getVersion() + 1;
    assertThat(advanceMove(true)).map(MoveRulesTest::getStage).contains(ReplicaMove.Stage.COPYING);

    StoreView view = store.createView();
    setReport(view, "node-4", NodeReport.getDefaultInstance());
    assertThat(MoveRules.advanceMove(view, shard, true)).isEmpty();
    StoreView unrecovered = new StoreView(view.shards(), view.nodes(), shard.getVersion());
    assertThat(MoveRules.advanceMove(unrecovered, shard, true)).isPresent();

    store.terminatedIds.add("node-4");
    view = store.createView();
    setReport(view, "node-4", NodeReport.getDefaultInstance());
    assertThat(MoveRules.advanceMove(view, shard, true)).isPresent();
  }

  private static void setTargetReport(StoreView view, long placementVersion) {
    NodeReport.Builder report = view.nodes().get("node-4").report().toBuilder();
    report.getReplicasBuilder(0).setPlacementVersion(placementVersion).setJoinToken(77);
    setReport(view, "node-4", report.build());
  }

  private static void setReport(StoreView view, String nodeId, NodeReport report) {
    view.nodes()
        .compute(
            nodeId,
            (id, node) ->
                new ObservedNode(
                    node.config(),
                    node.state(),
                    report,
                    Duration.ZERO,
                    true,
                    false,
                    node.isTerminated(),
                    node.requestNanos(),
                    node.transitionNanos()));
  }

  private void setMove(int slot, ReplicaMove.Stage stage) {
    ShardPlacement.Builder shard = store.shards.get(0).toBuilder().setVersion(9);
    shard
        .getMoveBuilder()
        .setSlot(slot)
        .setSourceNodeId(shard.getSlots(slot).getNodeId())
        .setTargetNodeId("node-4")
        .setAssignmentId(5)
        .setStage(stage);
    store.shards.set(0, shard.build());
  }

  private Optional<ShardPlacement> advanceMove(boolean hasStageTimedOut) {
    return MoveRules.advanceMove(store.createView(), store.shards.get(0), hasStageTimedOut);
  }

  private static ReplicaMove.Stage getStage(ShardPlacement shard) {
    return shard.getMove().getStage();
  }
}
