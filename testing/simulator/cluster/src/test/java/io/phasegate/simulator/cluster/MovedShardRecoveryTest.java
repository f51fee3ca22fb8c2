package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.ReplicaMove;
import io.phasegate.internal.protocol.ShardPlacement;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores and empties disks after replicas have moved. */
class MovedShardRecoveryTest extends MoveFixture {
  private static final String[] INITIAL_IDS = {"table-1", "table-2", "table-3"};
  private static final String[] ADDED_IDS = {"table-4", "table-5", "table-6"};

  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);

  MovedShardRecoveryTest() {
    super(/* relayCount= */ 0);
    writeBalances(worker, 100);
  }

  @Test
  void restoredNodesKeepShardsThatHaveLeftAndReturned() {
    Map<String, SimulatedDisk> images = createAllImages("table");
    moveShards(INITIAL_IDS, ADDED_IDS);
    moveShards(ADDED_IDS, INITIAL_IDS);

    restoreImages(images);
    simulation.runFor(Duration.ofSeconds(20));
    sendFinishRestore();
    simulation.runFor(Duration.ofMinutes(1));

    assertThatThrownBy(() -> writeBalances(worker, 200)).isInstanceOf(PhasegateException.class);
    for (String nodeId : INITIAL_IDS) {
      assertThat(cluster.getNode(nodeId).findUnreadyReason().orElseThrow())
          .contains("keeps shards=[0, 1]", "together with the coordinator");
      assertThat(getShard(nodeId, 0).getVersion()).isZero();
    }
  }

  @Test
  void oneOldDiskCatchesUpWithAReturnedShardWhileItsPeersRestart() {
    SimulatedDisk image = createImage("table");
    moveShards(INITIAL_IDS, ADDED_IDS);
    moveShards(ADDED_IDS, INITIAL_IDS);
    writeBalances(worker, 200);

    cluster.getNode("table-1").restart();
    cluster.getNode("table-2").restart();
    cluster.getNode("table-3").restart(image);

    waitUntil(
        () -> getShard("table-3", 0).getVersion() > 0 && cluster.getNode("table-3").isReady());
    checkBalances(worker, 200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"table-", "queue-"})
  void machinesOfReturnedShardsAreReplacedAtEachReadinessSignal(String prefix) {
    worker.enqueuePayments(List.of(PAYMENT));
    moveShards(INITIAL_NODE_IDS.toArray(String[]::new), ADDED_NODE_IDS.toArray(String[]::new));
    moveShards(ADDED_NODE_IDS.toArray(String[]::new), INITIAL_NODE_IDS.toArray(String[]::new));

    for (int number = 1; number <= 3; number++) {
      SimulatedNode node = cluster.getNode(prefix + number);
      node.restart(new SimulatedDisk());
      simulation.runUntil(node::isReady, Duration.ofMinutes(1));
    }

    checkBalances(worker, 100);
    assertThat(countPendingMessages("payments")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostMajorityOfReturnedShardsRecoversAfterTrust(boolean hasOldDisks) {
    Map<String, SimulatedDisk> images = createAllImages("table");
    moveShards(INITIAL_IDS, ADDED_IDS);
    moveShards(ADDED_IDS, INITIAL_IDS);
    writeBalances(worker, 200);
    simulation.runFor(Duration.ofSeconds(1));
    List<String> lostIds = List.of("table-1", "table-2");

    lostIds.forEach(
        id -> cluster.getNode(id).restart(hasOldDisks ? images.get(id) : new SimulatedDisk()));
    simulation.runFor(Duration.ofSeconds(10));
    lostIds.forEach(id -> trustDisk(id, /* startsEmpty= */ false));

    checkBalances(worker, 200);
  }

  @Test
  void trustReleasesNoReplicaWhoseSuccessorsAreAllEmpty() {
    Map<String, SimulatedDisk> images = createAllImages("table");
    moveShards(INITIAL_IDS, ADDED_IDS);
    moveShards(ADDED_IDS, INITIAL_IDS);
    restoreImages(images);
    simulation.runFor(Duration.ofSeconds(20));

    trustDisk("table-1", /* startsEmpty= */ false);

    assertThat(getShard("table-1", 0).getVersion()).isZero();
  }

  @Test
  void emptiedNodeKeepsNoReplicaOfAShardWithoutAnyCopy() {
    moveShards(new String[] {"table-1"}, new String[] {"table-4"});
    List<String> nodeIds = List.of("table-1", "table-2", "table-3", "table-4");

    nodeIds.forEach(id -> cluster.getNode(id).restart(new SimulatedDisk()));
    simulation.runFor(Duration.ofSeconds(10));

    // `trust-disk --start-empty` needs the same placement on every node.
    assertThat(nodeIds.stream().map(id -> getShard(id, 0)).distinct()).hasSize(1);
  }

  @Test
  void emptiedNodeIsNotReadyOnTheMapOfAPeerWithAnOldDisk() {
    SimulatedNode node = cluster.getNode("table-4");
    SimulatedNode peer = cluster.getNode("table-5");
    List.of(node, peer).forEach(each -> each.getDisk().setUsableBytes(1));
    addNodes("table-4", "table-5");
    simulation.runFor(Duration.ofSeconds(5));
    SimulatedDisk image = peer.getDisk().createImage();
    node.getDisk().setUsableBytes(Long.MAX_VALUE);
    waitUntil(() -> countTableSlots().get("table-4") > 0);
    waitForMoves();
    cluster.getCoordinatorNodes().forEach(each -> each.getProcess().kill());
    simulation.getNetwork().partitionHosts(List.of("table-4", "table-5"), List.of(INITIAL_IDS));

    node.getProcess().kill();
    peer.restart(image);
    node.restart(new SimulatedDisk());
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(node.isReady()).isFalse();

    simulation.getNetwork().healPartitions();
    simulation.runUntil(node::isReady, Duration.ofMinutes(1));
  }

  @Test
  void emptiedSourceIsUnreadyWhileItIsFenced() {
    createCoordinatorImagesInFencing();
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    simulation.runFor(Duration.ofSeconds(1));
    SimulatedNode source =
        cluster.getNode(getShard("table-1", findFencedShard()).getMove().getSourceNodeId());
    assertThat(source.isReady()).isTrue();

    source.restart(new SimulatedDisk());
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(source.isReady()).isFalse();

    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
    waitForMoves();
    waitUntil(source::isReady);
  }

  @Test
  void refusesToTrustEmptyDrainedNodes() {
    moveShards(INITIAL_IDS, ADDED_IDS);
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    List.of(ADDED_IDS).forEach(this::isolateNode);
    List.of(INITIAL_IDS).forEach(nodeId -> cluster.getNode(nodeId).getProcess().kill());
    List.of(INITIAL_IDS).forEach(nodeId -> cluster.getNode(nodeId).restart(new SimulatedDisk()));
    simulation.runFor(Duration.ofSeconds(5));

    for (String nodeId : INITIAL_IDS) {
      assertThatThrownBy(() -> trustDisk(nodeId, /* startsEmpty= */ false))
          .hasMessageContainingAll("groups=[0, 1]", "addedNodes");
    }

    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getNode("table-1").findUnreadyReason().orElseThrow()).contains("a majority");
  }

  @Test
  void storeWithoutAnyCopyStartsEmptyOnRequest() {
    List.of(INITIAL_IDS).forEach(nodeId -> cluster.getNode(nodeId).restart(new SimulatedDisk()));
    simulation.runFor(Duration.ofSeconds(5));

    List.of(INITIAL_IDS).forEach(nodeId -> trustDisk(nodeId, /* startsEmpty= */ true));

    awaitRecovery();
    writeBalances(worker, 200);
    checkBalances(worker, 200);
  }

  @Test
  void restoredCoordinatorUndoesNoFenceWhileItsTargetIsPartitioned() {
    Map<String, SimulatedDisk> images = createCoordinatorImagesInFencing();
    int shard = findFencedShard();
    isolateNode("table-4");

    restoreImages(images);
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(findFencedShard()).isEqualTo(shard);
    assertThat(getTableStatus().getWaitReasonsList())
        .anyMatch(reason -> reason.contains("evict --instance table-4"));
    checkBalances(worker, 100);
    cluster.getNode("table-4").getProcess().kill();
    evictNode("table-4");
    waitUntil(() -> findFencedShard() < 0);
    checkBalances(worker, 100);
  }

  /**
   * @param isWitnessSilent whether the coordinator cannot reach the only other node that gets the
   *     reassignment, from before that happens until after the target's loss
   */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void restoredCoordinatorKeepsReassignmentThatOnlyALogHas(
      boolean isTargetEvicted, boolean isWitnessSilent) {
    Map<String, SimulatedDisk> images = createCoordinatorImagesInFencing();
    int shard = findFencedShard();
    List<String> coordinatorIds = List.copyOf(images.keySet());
    List<String> otherIds = new ArrayList<>(List.of(INITIAL_IDS));
    SimulatedNetwork network = simulation.getNetwork();
    network.partitionHosts(coordinatorIds, otherIds);
    simulation.runUntil(
        () -> getShard("table-4", shard).getMove().getStage() == ReplicaMove.Stage.JOINING,
        Duration.ofMinutes(1));
    String sourceId = getShard("table-4", shard).getMove().getSourceNodeId();
    network.healPartitions();
    isolateNode("table-4");
    restoreImages(images);
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(findFencedShard()).isEqualTo(shard);

    // The target passes the reassignment to one holder, and commits with it.
    String witnessId =
        otherIds.stream().filter(id -> !id.equals(sourceId)).findFirst().orElseThrow();
    otherIds.remove(witnessId);
    network.healPartitions();
    network.partitionHosts(List.of("table-4", witnessId), otherIds);
    network.partitionHosts(
        isWitnessSilent ? List.of("table-4", witnessId) : List.of("table-4"), coordinatorIds);
    simulation.runFor(Duration.ofSeconds(5));
    writeBalances(worker, 200);

    if (isTargetEvicted) {
      cluster.getNode("table-4").getProcess().kill();
      evictNode("table-4");
    } else {
      cluster.getNode("table-4").restart(new SimulatedDisk());
      network.healPartitions();
      network.partitionHosts(List.of(witnessId), otherIds);
      network.partitionHosts(List.of(witnessId), List.of("table-4"));
      network.partitionHosts(isWitnessSilent ? List.of(witnessId) : List.of(), coordinatorIds);
    }
    simulation.runFor(Duration.ofSeconds(20));
    network.healPartitions();

    checkBalances(worker, 200);
    waitForMoves();
    checkBalances(worker, 200);
  }

  @Test
  @ExpectedToFail(
      value = "unmarked snapshots begin no recovery, so the coordinator awaits no node of the move",
      withExceptions = AssertionError.class)
  void coordinatorOnUnmarkedSnapshotsKeepsReassignmentThatItHasForgotten() {
    Map<String, SimulatedDisk> images = createCoordinatorImagesInFencing();
    int shard = findFencedShard();
    simulation.getNetwork().partitionHosts(List.copyOf(images.keySet()), List.of(INITIAL_IDS));
    simulation.runUntil(
        () -> getShard("table-4", shard).getMove().getStage() == ReplicaMove.Stage.JOINING,
        Duration.ofMinutes(1));
    simulation.getNetwork().healPartitions();
    isolateNode("table-4");
    images.keySet().forEach(nodeId -> cluster.getNode(nodeId).getProcess().kill());
    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    simulation.runFor(Duration.ofMinutes(1));

    // After an undo, the quorums with the source need not intersect those with the target.
    assertThat(findFencedShard()).isEqualTo(shard);
  }

  /** Returns as soon as a move to table-4 is in FENCING. */
  private Map<String, SimulatedDisk> createCoordinatorImagesInFencing() {
    addNodes("table-4");
    simulation.runUntil(() -> findFencedShard() >= 0, Duration.ofMinutes(1));
    Map<String, SimulatedDisk> images = new TreeMap<>();
    cluster
        .getCoordinatorNodes()
        .forEach(node -> images.put(node.getId(), node.getDisk().createImage()));
    return images;
  }

  private int findFencedShard() {
    return IntStream.range(0, cluster.getConfig().getStore(StoreKind.TABLE).shardCount())
        .filter(
            shard -> getShard("table-1", shard).getMove().getStage() == ReplicaMove.Stage.FENCING)
        .findFirst()
        .orElse(-1);
  }

  private ShardPlacement getShard(String nodeId, int shard) {
    return cluster.getNode(nodeId).getPlacement().getShard(StoreKind.TABLE, shard);
  }

  private void moveShards(String[] sourceIds, String[] targetIds) {
    addNodes(targetIds);
    drainNodes(sourceIds);
    waitForMoves();
  }

  private void restoreImages(Map<String, SimulatedDisk> images) {
    images.keySet().forEach(nodeId -> cluster.getNode(nodeId).getProcess().kill());
    markRestored(images);
    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
  }
}
