package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.protocol.FinishRestoreRequest;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored table or queue waits for the restore of the other, or for the operator. */
class UnfinishedRestoreTest extends RecoveryFixture {
  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);

  UnfinishedRestoreTest() {
    super(/* seed= */ 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "queue"})
  void eachRestoreOfOneStoreWaitsForTheCommandThroughRestarts(String group) {
    SimulatedDisk image = createImage(group);

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      checkMessages(worker);
      restoreCopy(group, image);
      simulation.runFor(Duration.ofSeconds(20));
      cluster.getNodes().forEach(SimulatedNode::restart);
      simulation.runFor(Duration.ofSeconds(30));

      assertThat(cluster.getStatus().getUnreadyNodesList())
          .hasSize(3)
          .allMatch(node -> node.getNodeId().startsWith(group))
          .allMatch(node -> node.getReason().contains("replica finish-restore"));
      assertThat(sendFinishRestore().getChanged()).isTrue();
      cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
      awaitRecovery();
      assertThat(sendFinishRestore().getChanged()).isFalse();
    }
    checkMessages(worker);
  }

  @Test
  void commandChangesNothingWhileTheOtherStoreIsStopped() {
    restoreCopy("table", createImage("table"));
    List<SimulatedNode> queueNodes =
        createAllImages("queue").keySet().stream().map(cluster::getNode).toList();
    queueNodes.forEach(node -> node.getProcess().kill());

    assertThatThrownBy(this::sendFinishRestore).hasMessageContaining("store=QUEUE");
    simulation.runFor(Duration.ofMinutes(1));
    queueNodes.forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(listRecoveryStates()).anyMatch(RecoveryState::getHasUnfinishedRestore);
  }

  @Test
  void restoreOfBothStoresNeedsNoCommandIfTheLeaderChangesMeanwhile() {
    Map<String, SimulatedDisk> images = createAllImages("table");
    images.putAll(createAllImages("queue"));
    markRestored(images);
    AtomicBoolean isFinishing = new AtomicBoolean();
    simulation
        .getNetwork()
        .addCallObserver(
            call ->
                isFinishing.compareAndSet(false, call.request() instanceof FinishRestoreRequest));

    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    waitUntil(isFinishing::get);
    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
    awaitRecovery();

    checkMessages(worker);
  }

  @Test
  void lossOfMajorityAfterFinishedRestoreNeedsNoCommand() {
    restoreCopy("table", createImage("table"));
    finishRestore();

    recoverFromImage("table", createImage("table"));

    checkCachedRows(worker);
  }
}
