package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.Blocker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class UnreachableLeaderTest extends QueueFixture {
  /** As after a move of that node, of which the coordinators' cluster file does not know. */
  @Test
  void statusNamesShardLeaderThatBlocksAStepOfNoChange() {
    simulation.runFor(Duration.ofSeconds(5));
    SimulatedNode moved = cluster.getNode("table-1");
    cluster
        .getCoordinatorNodes()
        .forEach(node -> simulation.getNetwork().rejectTraffic(node.getId(), moved.getId()));

    new Worker<>(DUAL_BUILD);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getStatus().getBlockersList())
        .filteredOn(blocker -> blocker.getKind() == Blocker.Kind.SHARD)
        .singleElement()
        .satisfies(
            blocker ->
                assertThat(blocker.getReason())
                    .contains("store=TABLE", moved.getAddress().toString()));
  }
}
