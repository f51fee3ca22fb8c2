package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.rpc.Priority;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Three nodes, each the preferred leader of two groups, divide their commands among their groups.
 */
final class LeadershipBalancerTest {
  private static final int GROUP_COUNT = 6;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, 3, GROUP_COUNT, RaftOptions.DEFAULT);
  private boolean loadRunning = true;

  @BeforeEach
  void clearLeadershipChanges() {
    cluster.nodes.values().forEach(node -> node.leadershipChanges.clear());
  }

  @Test
  void movesGroupsOfSlowNodeToBothPeersUntilBulkCommandsEnd() {
    startLoad(0, Priority.BACKGROUND, 10, 1.0);
    startLoad(1, Priority.BACKGROUND, 30, 0.6);
    startLoad(2, Priority.BACKGROUND, 30, 0.6);

    cluster.runForSeconds(60);

    assertThat(countLedGroups()).containsExactly(0, 3, 3);
    assertThat(countTransfers()).isEqualTo(2);
    loadRunning = false;
    cluster.waitUntilBalanced();
    cluster.verifyGroups();
  }

  @Test
  void transfersGroupsAlthoughFollowersOftenLagByOneEntry() {
    cluster.maxSyncDelay = Duration.ofMillis(400);
    startLoad(0, Priority.BACKGROUND, 10, 1.0);
    startLoad(1, Priority.BACKGROUND, 50, 0.6);
    startLoad(2, Priority.BACKGROUND, 50, 0.6);

    cluster.runForSeconds(40);

    assertThat(listLedGroupIds(0)).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "peers are slower,                  BACKGROUND, 1.0,  3, 0.6, 2",
    "peers are saturated but faster,    BACKGROUND, 1.0, 25, 1.0, 1",
    "leader is not saturated,           BACKGROUND, 0.7, 40, 0.3, 2",
    "commands are not bulk,             FOREGROUND, 1.0, 40, 0.3, 2",
    "only the first transfer is faster, BACKGROUND, 1.0, 15, 0.6, 1"
  })
  void keepsGroupsUnlessTransferSpeedsThemUp(
      String description,
      Priority priority,
      double utilization,
      int peerCommandsPerSecond,
      double peerUtilization,
      int expectedGroupCount) {
    startLoad(0, priority, 10, utilization);
    startLoad(1, priority, peerCommandsPerSecond, peerUtilization);
    startLoad(2, priority, peerCommandsPerSecond, peerUtilization);

    cluster.runForSeconds(40);

    assertThat(listLedGroupIds(0)).as(description).hasSize(expectedGroupCount);
    assertThat(countTransfers()).isEqualTo(2 - expectedGroupCount);
  }

  @Test
  void keepsGroupsWhileIdlePeersShareProcessors() {
    IntStream.range(0, 3).forEach(nodeIndex -> startLoad(nodeIndex, Priority.BACKGROUND, 20, 0.9));
    cluster.runForSeconds(10);
    loadRunning = false;
    cluster.runForSeconds(5);
    loadRunning = true;

    startLoad(0, Priority.BACKGROUND, 10, 0.9);
    cluster.runForSeconds(40);

    assertThat(countTransfers()).isZero();
  }

  @Test
  void ignoresLoadOfStoppedPeer() {
    startLoad(0, Priority.BACKGROUND, 5, 0.5);
    startLoad(1, Priority.BACKGROUND, 50, 0.5);
    startLoad(2, Priority.BACKGROUND, 50, 0.1);
    cluster.runForSeconds(10);
    cluster.stopNodes(2);

    cluster.processes.get(0).setCpuUtilization(1);
    cluster.runForSeconds(40);

    assertThat(countLedGroups()).containsExactly(0, GROUP_COUNT);
  }

  private void startLoad(
      int nodeIndex, Priority priority, int commandsPerSecond, double cpuUtilization) {
    cluster.processes.get(nodeIndex).setCpuUtilization(cpuUtilization);
    sendCommands(nodeIndex, priority, Duration.ofSeconds(1).dividedBy(commandsPerSecond), 0);
  }

  private void sendCommands(int nodeIndex, Priority priority, Duration interval, int sentCount) {
    List<Integer> groupIds = listLedGroupIds(nodeIndex);
    if (!groupIds.isEmpty()) {
      int groupId = groupIds.get(sentCount % groupIds.size());
      cluster
          .histories
          .get(groupId)
          .appendValue(cluster.nodes.get(nodeIndex).groups.get(groupId), priority);
    }
    if (loadRunning) {
      cluster
          .processes
          .get(nodeIndex)
          .schedule(interval, () -> sendCommands(nodeIndex, priority, interval, sentCount + 1));
    }
  }

  private List<Integer> listLedGroupIds(int nodeIndex) {
    return IntStream.range(0, GROUP_COUNT)
        .filter(groupId -> cluster.nodes.get(nodeIndex).groups.get(groupId).isLeader())
        .boxed()
        .toList();
  }

  private List<Integer> countLedGroups() {
    return cluster.nodes.keySet().stream()
        .map(nodeIndex -> listLedGroupIds(nodeIndex).size())
        .toList();
  }

  private int countTransfers() {
    return cluster.nodes.values().stream()
        .mapToInt(node -> Collections.frequency(node.leadershipChanges, true))
        .sum();
  }
}
