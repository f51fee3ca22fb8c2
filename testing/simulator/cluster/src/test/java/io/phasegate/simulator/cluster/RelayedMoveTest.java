package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.protocol.Phase;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayedMoveTest extends MoveFixture {
  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);

  RelayedMoveTest() {
    super(/* relayCount= */ 6);
    writeBalances(worker, 100);
  }

  @Test
  void relaysReachAddedNodesWithoutTheCoordinator() {
    replaceAllNodes();
    simulation.runFor(Duration.ofSeconds(5));
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    simulation.getNetwork().partitionHosts(List.of("worker-1"), ADDED_NODE_IDS);

    checkBalances(worker, 100);
  }

  @Test
  void partitionOfAnAddedNodeFromTheRelaysBlocksSteps() {
    addNodes("table-4");
    waitForMoves();
    simulation.runFor(Duration.ofSeconds(5));
    simulation
        .getNetwork()
        .partitionHosts(
            List.of("table-4"),
            cluster.getConfig().relay().nodes().stream().map(NodeConfig::id).toList());

    cluster.startChange(FORMAT, 2);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.PENDING);

    simulation.getNetwork().healPartitions();
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
  }
}
