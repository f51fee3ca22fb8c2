package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Node 0 is the preferred leader. The nodes are coordinators, which detect slowness after 8 s. */
final class SlowNodeTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3, RaftOptions.DEFAULT);

  @Test
  void leadershipLeavesSlowDiskOnceAndReturnsAfterRecovery() {
    runWrites(5);
    cluster.hasSlowDisk = index -> index == 0;
    runWrites(10);
    assertThat(cluster.getGroup(0).isLeader()).isFalse();

    runWrites(60);
    assertThat(cluster.getUnreadyReason(0)).contains("slow", "cause=DISK");
    assertThat(countLeaderChanges()).isEqualTo(1);

    cluster.hasSlowDisk = index -> false;
    cluster.waitUntilBalanced();
    cluster.verifyGroups();
  }

  @Test
  void leadershipLeavesStarvedProcess() {
    // A coordinator keeps its leadership, because its load would follow it.
    cluster.startsTableNodes = true;
    cluster.stopNodes(0, 1, 2);
    cluster.startAllNodes();
    cluster.waitUntilBalanced();
    runWrites(5);
    for (int cycle = 0; cycle < 120; cycle++) {
      cluster.findLeader().ifPresent(cluster::appendValue);
      cluster.processes.get(0).pause();
      cluster.simulation.runFor(Duration.ofMillis(80));
      cluster.processes.get(0).resume();
      cluster.simulation.runFor(Duration.ofMillis(20));
    }

    assertThat(cluster.findLeader()).isPresent().isNotEqualTo(Optional.of(0));
    assertThat(cluster.getUnreadyReason(0)).contains("cause=CPU");
  }

  @Test
  void shortPausesMoveNoLeader() {
    for (int pauseCount = 0; pauseCount < 10; pauseCount++) {
      runWrites(2);
      cluster.processes.get(0).pause();
      cluster.simulation.runFor(Duration.ofMillis(250));
      cluster.processes.get(0).resume();
    }

    assertThat(countLeaderChanges()).isZero();
  }

  @Test
  void slownessOfAllNodesMovesNoLeader() {
    runWrites(5);
    cluster.hasSlowDisk = index -> true;
    runWrites(60);

    assertThat(countLeaderChanges()).isZero();
    assertThat(cluster.nodes.values()).allMatch(TestNode::isReady);
  }

  @Test
  void slownessThatFollowsLeadershipMovesItEverMoreRarely() {
    cluster.hasSlowDisk =
        index -> cluster.nodes.containsKey(index) && cluster.getGroup(index).isLeader();
    runWrites(300);
    long changeCount = countLeaderChanges();
    runWrites(300);

    assertThat(changeCount).isLessThanOrEqualTo(10);
    assertThat(countLeaderChanges() - changeCount).isLessThanOrEqualTo(2);
  }

  @Test
  void nodeThatIsSlowFromItsStartIsReadyButDoesNotLead() {
    cluster.hasSlowDisk = index -> index == 0;
    cluster.stopNodes(0);
    cluster.startNodes(0);
    runWrites(20);

    assertThat(cluster.getUnreadyReason(0)).isEmpty();
    assertThat(cluster.getGroup(0).isLeader()).isFalse();
  }

  @Test
  void slowFollowerDelaysNoCommit() {
    cluster.hasSlowDisk = index -> index == 1;
    for (int writeCount = 0; writeCount < 200; writeCount++) {
      CompletableFuture<Integer> write = cluster.appendValue(0);
      cluster.simulation.runFor(Duration.ofMillis(25));
      assertThat(write).isCompleted();
    }
  }

  private void runWrites(int seconds) {
    for (int writeCount = 0; writeCount < 20 * seconds; writeCount++) {
      cluster.findLeader().ifPresent(cluster::appendValue);
      cluster.simulation.runFor(Duration.ofMillis(50));
    }
  }

  private long countLeaderChanges() {
    return cluster.nodes.values().stream()
            .flatMap(node -> node.leadershipChanges.stream())
            .filter(isLeader -> isLeader)
            .count()
        - 1;
  }
}
