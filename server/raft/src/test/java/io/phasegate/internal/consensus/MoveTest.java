package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Moves of one group on the nodes A, B and SOURCE. A is its preferred leader. */
final class MoveTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int SOURCE = 2;
  private static final int TARGET = 3;
  private static final int SPARE = 4;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, 3, 2, 1, SimulatedCluster.SMALL_LOG);
  private final MoveDriver driver = new MoveDriver(cluster);

  @Test
  void leaderHandsOverBeforeItIsFencedAndDeletesItsFiles() {
    cluster.commitValues(300);
    driver.startMove(0, 0, TARGET);
    driver.pollUntil(() -> cluster.findLeader().filter(leader -> leader != A).isPresent());
    assertThat(cluster.nodes.get(TARGET).states.get(0).values).hasSize(300);

    driver.finishMove(0);

    driver.pollUntil(() -> cluster.listStateDirectories(A).isEmpty());
    cluster.waitUntilBalanced();
    assertThat(cluster.findLeader()).contains(TARGET);
    cluster.verifyGroups();
  }

  @Test
  void targetCountsTowardNoQuorum() {
    driver.startMove(0, 2, TARGET);
    driver.pollUntil(() -> driver.isTargetReady(0));
    cluster.stopNodes(B, SOURCE);

    CompletableFuture<Integer> write = cluster.appendValue(A);
    CompletableFuture<Integer> read = cluster.getGroup(A).readLinearizable(() -> 0);
    cluster.runForSeconds(10);

    assertThat(write).isCompletedExceptionally();
    assertThat(read).isCompletedExceptionally();
    assertThat(cluster.findLeader()).isEmpty();
  }

  @Test
  void fencedSourceCountsAgainOnlyOnceTheFenceIsUndone() {
    driver.startMove(0, 2, TARGET);
    cluster.stopNodes(B);
    driver.setSourceFenced(0, true);
    driver.pollUntil(() -> cluster.findLeader().isEmpty());
    cluster.runForSeconds(10);
    driver.synchronizeNodes();
    assertThat(driver.hasJoinToken(0)).isFalse();

    driver.setSourceFenced(0, false);
    driver.synchronizeNodes();

    cluster.commitValues(1);
  }

  @Test
  void keepsEntryThatOnlyFencedSourceHasAfterPeerReturnsToOldDisk() {
    SimulatedDisk oldDisk = cluster.disks.get(A).createImage();
    driver.unreachableNodes.add(TARGET);
    driver.startMove(0, 2, TARGET);
    cluster.isolateNode(B);
    cluster.commitValues(5);
    cluster.stopNodes(A);
    cluster.disks.set(A, oldDisk);
    driver.setSourceFenced(0, true);
    driver.unreachableNodes.clear();
    cluster.simulation.getNetwork().healPartitions();
    cluster.startNodes(A);
    driver.synchronizeNodes();

    cluster.runForSeconds(10);
    driver.synchronizeNodes();
    assertThat(driver.hasJoinToken(0)).isFalse();

    driver.setSourceFenced(0, false);
    driver.finishMove(0);
    driver.pollUntil(() -> cluster.nodes.keySet().stream().allMatch(driver::isNodeCurrent));
    cluster.verifyGroups();
  }

  @Test
  void targetVotesAtOnceAlthoughPeerIsLostAfterItsReport() {
    runUntilJoinToken();
    cluster.stopNodes(B, SOURCE);

    driver.assignSlot(0);
    driver.synchronizeNodes();

    cluster.verifyGroups();
  }

  @Test
  void targetThatRestartsAfterItsReportWaitsForEveryPeer() {
    runUntilJoinToken();
    cluster.stopNodes(B, SOURCE, TARGET);
    cluster.startNodes(TARGET);
    driver.assignSlot(0);
    driver.synchronizeNodes();

    cluster.runForSeconds(10);
    assertThat(cluster.getUnreadyReason(TARGET)).contains("position of nodes=[replica1]");
    assertThat(cluster.findLeader()).isEmpty();

    cluster.startNodes(B);
    cluster.verifyGroups();
  }

  @Test
  void oldDiskLearnsPlacementFromPeerAndRefusesFormerHolder() {
    SimulatedDisk oldDisk = cluster.disks.get(A).createImage();
    cluster.isolateNode(SOURCE);
    driver.unreachableNodes.add(SOURCE);
    driver.startMove(0, 2, TARGET);
    driver.finishMove(0);
    driver.pollUntil(() -> driver.isNodeCurrent(TARGET));
    cluster.commitValues(5);
    cluster.stopNodes(A);
    cluster.disks.set(A, oldDisk);
    cluster.simulation.getNetwork().healPartitions();

    cluster.startNodes(A);

    cluster.waitUntil(() -> driver.isNodeCurrent(A));
    assertThat(cluster.nodes.get(A).states.get(0).values).hasSize(5);
    cluster.stopNodes(B, TARGET);
    cluster.runForSeconds(10);
    assertThat(cluster.findLeader()).isEmpty();
  }

  @Test
  void groupReturnsEmptyToNodeThatMissedItsRemoval() {
    cluster.commitValues(300);
    cluster.stopNodes(SOURCE);
    driver.startMove(0, 2, TARGET);
    driver.finishMove(0);
    driver.startMove(0, 2, SOURCE);
    cluster.isolateNode(SOURCE);
    cluster.startNodes(SOURCE);

    driver.pollUntil(() -> !cluster.listStateDirectories(SOURCE).contains("0"));
    cluster.runForSeconds(1);
    assertThat(cluster.nodes.get(SOURCE).states.get(0).values).isEmpty();

    cluster.simulation.getNetwork().healPartitions();
    driver.finishMove(0);
    driver.pollUntil(() -> cluster.nodes.keySet().stream().allMatch(driver::isNodeCurrent));
    cluster.verifyGroups();
  }

  @Test
  void replacesTwoLostNodesInTurn() {
    cluster.commitValues(300);
    cluster.stopNodes(A);
    driver.startMove(0, 0, TARGET);
    driver.finishMove(0);
    cluster.stopNodes(B);

    driver.startMove(0, 1, SPARE);
    driver.finishMove(0);
    driver.pollUntil(() -> driver.isNodeCurrent(SPARE));

    cluster.stopNodes(SOURCE, TARGET, SPARE);
    cluster.startNodes(SOURCE, TARGET, SPARE);
    cluster.verifyGroups();
  }

  @Test
  void targetThatOutlivesAllHoldersDoesNotConfirmTheirStart() {
    driver.startMove(0, 2, TARGET);
    driver.pollUntil(() -> driver.isTargetReady(0));

    cluster.stopNodes(A, B, SOURCE);
    cluster.startNodes(A, B, SOURCE);
    cluster.verifyGroups();

    assertThat(cluster.getGroup(A).isStartConfirmed()).isFalse();
  }

  @Test
  void keepsPlacementFromPeerThroughRestart() {
    driver.unreachableNodes.add(A);
    driver.startMove(0, 2, TARGET);
    driver.finishMove(0);
    driver.pollUntil(() -> driver.isNodeCurrent(A));
    cluster.commitValues(1);

    cluster.stopNodes(A, B, SOURCE, TARGET);
    cluster.startNodes(A);

    assertThat(cluster.getGroup(A).getProgress().placementVersion())
        .isEqualTo(driver.getPlacement(0).getVersion());
  }

  @Test
  void formerReplicaDoesNotActAsTheNextOneOfItsNode() {
    cluster.stopNodes(SOURCE);
    driver.startMove(0, 2, TARGET);
    driver.finishMove(0);
    driver.startMove(0, 2, SOURCE);
    driver.unreachableNodes.add(SOURCE);
    driver.synchronizeNodes();

    cluster.startNodes(SOURCE);
    cluster.commitValues(5);
    cluster.runForSeconds(5);

    assertThat(cluster.getGroup(SOURCE).getProgress())
        .isEqualTo(
            new ReplicaProgress(
                driver.getPlacement(0).getVersion(), 0, false, false, true, true, false, 0));
    assertThat(cluster.nodes.get(SOURCE).states.get(0).values).isEmpty();
  }

  @Test
  void restartedFormerHolderLearnsOfItsRemovalFromItsSurvey() {
    cluster.stopNodes(SOURCE);
    driver.startMove(0, 2, TARGET);
    driver.finishMove(0);
    driver.pollUntil(() -> driver.isNodeCurrent(A) && driver.isNodeCurrent(B));

    cluster.startNodes(SOURCE);

    cluster.waitUntil(() -> !cluster.getGroup(SOURCE).getProgress().isVoter());
  }

  @Test
  void firstCommitWithNewHolderWaitsForNoTimer() {
    runUntilJoinToken();
    driver.assignSlot(0);
    driver.synchronizeNodes();
    cluster.simulation.runFor(Duration.ofMillis(20));
    cluster.stopNodes(B);

    CompletableFuture<Integer> write = cluster.appendValue(A);
    cluster.simulation.runFor(Duration.ofMillis(30));

    assertThat(write).isCompletedWithValue(6);
  }

  private void runUntilJoinToken() {
    cluster.commitValues(5);
    driver.startMove(0, 2, TARGET);
    driver.setSourceFenced(0, true);
    driver.pollUntil(() -> driver.hasJoinToken(0));
  }
}
