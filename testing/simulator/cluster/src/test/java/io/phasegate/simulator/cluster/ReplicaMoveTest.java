package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.protocol.AddNodes;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.PlacementStatus;
import io.phasegate.internal.protocol.SyncPlacementRequest;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaMoveTest extends MoveFixture {
  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);

  ReplicaMoveTest() {
    super(/* relayCount= */ 0);
    writeBalances(worker, 100);
  }

  @Test
  void spreadsReplicasOverAddedNodesWhileWritesSucceed() {
    assertThat(addNodes("table-4", "table-5", "table-6").getChanged()).isTrue();
    long cents = 100;
    while (countTableSlots().containsValue(0) || getTableStatus().getRemainingMoveCount() > 0) {
      checkBalances(worker, cents);
      writeBalances(worker, ++cents);
    }

    assertThat(cents).isGreaterThan(100);
    assertThat(countTableSlots())
        .hasSize(6)
        .allSatisfy((nodeId, count) -> assertThat(count).isOne());
    assertThat(addNodes("table-4").getChanged()).isFalse();
    checkBalances(worker, cents);
  }

  @Test
  void idleProcessNeedsNoCoordinatorAfterEveryInitialNodeHasGone() {
    replaceAllNodes();
    simulation.runFor(Duration.ofSeconds(5));
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());

    checkBalances(worker, 100);
    worker.enqueuePayments(List.of(PAYMENT));
  }

  @Test
  void newProcessAndChangeNeedNoInitialNode() {
    replaceAllNodes();

    checkBalances(new Worker<>(DUAL_BUILD), 100);
    checkMessages(worker);
    cluster.startChange(FORMAT, 2);
    cluster.contractChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
    assertThat(cluster.getStatus().getUnreadyNodesList()).isEmpty();
  }

  @Test
  void restoredCoordinatorRebuildsThePlacementFromTheNodes() {
    SimulatedDisk image = createImage("coordinator");
    replaceAllNodes();
    Map<String, Integer> expectedCounts = countTableSlots();
    simulation.runFor(Duration.ofSeconds(2));

    trustImage("coordinator", image);
    waitUntil(() -> countTableSlots().equals(expectedCounts));

    checkBalances(new Worker<>(DUAL_BUILD), 100);
    assertThat(cluster.getStatus().getUnreadyNodesList()).isEmpty();
  }

  @Test
  void drainedNodeCanBeAddedAgain() {
    addNodes("table-4");
    drainNodes("table-1");
    waitForMoves();
    assertThat(countTableSlots()).doesNotContainKey("table-1");
    assertThat(drainNodes("table-1").getChanged()).isFalse();

    addNodes("table-1");
    waitForMoves();

    assertThat(countTableSlots().get("table-1")).isPositive();
    waitUntil(() -> cluster.getStatus().getUnreadyNodesList().isEmpty());
    checkBalances(worker, 100);
  }

  @Test
  void changesTheAddressOfEveryNodeWithNoOtherRestart() {
    for (String nodeId : List.of("table-1", "table-2", "table-3")) {
      SimulatedNode node = cluster.getNode(nodeId);
      NodeConfig moved = node.replaceMachine("new-" + nodeId);
      cluster.executeCommand(
          AdminCommand.newBuilder()
              .setAddNodes(
                  AddNodes.newBuilder()
                      .addNodes(PlacementEntries.describeNode(StoreKind.TABLE, moved))));
      waitUntil(node::isReady);
    }

    checkBalances(worker, 100);
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
  }

  @Test
  void refusesDrainBelowTheReplicaCountAndUnknownNodes() {
    assertThatThrownBy(() -> drainNodes("table-1")).hasMessageContaining("fewer than replicas=3");
    assertThatThrownBy(() -> drainNodes("table-4")).hasMessageContaining("is not a member");
    assertThatThrownBy(() -> drainNodes("cache-1")).hasMessageContaining("cannot move replicas");
  }

  @Test
  void refusesOneOfTwoConcurrentDrainsThatTogetherLeaveTooFewNodes() {
    addNodes("table-4");
    List<CompletableFuture<AdminResult>> results =
        Stream.of("table-1", "table-2")
            .map(
                nodeId ->
                    cluster
                        .getAdmin()
                        .executeCommand(SimulatedCluster.createDrainCommand(List.of(nodeId))))
            .toList();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(results).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    waitForMoves();
  }

  @Test
  void refusesNodeThatIsNotAtItsAddress() {
    AdminCommand.Builder command = cluster.createAddCommand(List.of("table-4"));
    NodePlacement.Builder node = command.getAddNodesBuilder().getNodesBuilder(0);

    node.setAddress(cluster.getNode("table-5").getAddress().toString());
    assertThatThrownBy(() -> cluster.executeCommand(command))
        .hasMessageContaining("it has nodeId=table-5");
    node.setAddress(cluster.getNode("queue-1").getAddress().toString());
    assertThatThrownBy(() -> cluster.executeCommand(command))
        .hasMessageContaining("belongs to nodeId=queue-1");
    node.setAddress(cluster.getNode("table-4").getAddress().toString()).setStore(StoreKind.QUEUE);
    assertThatThrownBy(() -> cluster.executeCommand(command))
        .hasMessageContaining("has not registered");
    assertThat(countTableSlots()).hasSize(3);
  }

  @Test
  void silentNodeBlocksStepsAfterItsDrainHasMovedItsReplicas() {
    addNodes("table-4");
    isolateNode("table-1");
    drainNodes("table-1");
    waitUntil(() -> countTableSlots().get("table-1") == 0);

    checkChangeWaitsForEviction("table-1");
    waitForMoves();
    assertThat(countTableSlots()).doesNotContainKey("table-1");
  }

  @Test
  void repairsLostNodeAfterTheDelayAndStillBlocksSteps() {
    addNodes("table-4");
    waitForMoves();
    loseMachine("table-1");
    simulation.runFor(REPAIR_DELAY.minusSeconds(10));
    assertThat(countTableSlots().get("table-1")).isPositive();

    waitUntil(() -> countTableSlots().get("table-1") == 0);
    waitForMoves();

    checkChangeWaitsForEviction("table-1");
    loseMachine("table-2");
    checkBalances(worker, 100);
  }

  @Test
  void repairsAtOnceAfterEviction() {
    addNodes("table-4");
    waitForMoves();
    loseMachine("table-1");

    evictNode("table-1");

    waitUntil(() -> countTableSlots().get("table-1") == 0);
    checkBalances(worker, 100);
  }

  @Test
  void pausesRepairWhileAThirdOfTheNodesIsSilent() {
    addNodes("table-4", "table-5", "table-6");
    waitForMoves();
    Map<String, Integer> expectedCounts = countTableSlots();
    isolateNode("table-1");
    isolateNode("table-4");

    simulation.runFor(REPAIR_DELAY.plusMinutes(1));

    assertThat(countTableSlots()).isEqualTo(expectedCounts);
    assertThat(getTableStatus().getWaitReasonsList())
        .singleElement()
        .asString()
        .contains("2 of 6 nodes");
  }

  @Test
  void repairsNoNodeThatReturnsJustAfterTheOthers() {
    addNodes("table-4", "table-5", "table-6");
    waitForMoves();
    List<PlacementStatus.Node> nodes = getTableStatus().getNodesList();
    String otherShardsNodeId =
        nodes.stream()
            .filter(node -> node.getShards(0) != nodes.get(0).getShards(0))
            .findFirst()
            .orElseThrow()
            .getId();
    List.of("table-1", otherShardsNodeId)
        .forEach(nodeId -> cluster.getNode(nodeId).getProcess().kill());
    simulation.runFor(REPAIR_DELAY.plusMinutes(1));

    cluster.getNode(otherShardsNodeId).restart();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(countTableSlots().get("table-1")).isOne();
    waitUntil(() -> countTableSlots().get("table-1") == 0);
  }

  @Test
  void disksCanBeReplacedInTurnWithoutTheCoordinator() {
    replaceAllNodes();
    simulation.runFor(Duration.ofSeconds(5));
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    // This replica answers, but has no leader and so no map.
    cluster.getNode("coordinator-1").restart();

    for (String nodeId : List.of("table-4", "table-5", "table-6")) {
      SimulatedNode node = cluster.getNode(nodeId);
      node.restart(new SimulatedDisk());
      simulation.runUntil(node::isReady, Duration.ofMinutes(1));
    }

    checkBalances(worker, 100);
  }

  @Test
  void nodesRestoredFromBeforeAMoveKeepTheOnlyCopies() {
    Map<String, SimulatedDisk> images = createAllImages("table");
    addNodes("table-4", "table-5", "table-6");
    drainNodes("table-1", "table-2", "table-3");
    waitForMoves();
    images.keySet().forEach(nodeId -> cluster.getNode(nodeId).getProcess().kill());
    simulation.runFor(Duration.ofSeconds(5));
    markRestored(images);

    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    simulation.runFor(Duration.ofSeconds(5));
    addNodes("table-1");
    simulation.runFor(Duration.ofMinutes(1));

    SimulatedNode node = cluster.getNode("table-1");
    assertThat(node.findUnreadyReason().orElseThrow()).contains("keeps shards=[0, 1]");
    assertThat(node.getPlacement().getShard(StoreKind.TABLE, 0).getVersion()).isZero();
  }

  @Test
  void recoveredCoordinatorFindsTheAddedNodesAlthoughTheInitialOnesAnswer() {
    Map<String, SimulatedDisk> images = createAllImages("coordinator");
    Map<String, SimulatedDisk> tableImages = createAllImages("table");
    addNodes("table-4", "table-5", "table-6");
    drainNodes("table-1", "table-2", "table-3");
    waitForMoves();
    writeBalances(worker, 200);
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    List<String> initialIds = List.of("table-1", "table-2", "table-3");
    simulation.getNetwork().partitionHosts(initialIds, ADDED_NODE_IDS);
    initialIds.forEach(nodeId -> images.put(nodeId, tableImages.get(nodeId)));

    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    waitUntil(() -> countTableSlots().containsKey("table-4"));

    checkBalances(new Worker<>(DUAL_BUILD), 200);
  }

  @Test
  void publishesTheAddressOfTheLeadersClusterFile() {
    addNodes("table-4");
    waitForMoves();
    NodeConfig moved = cluster.getNode("table-4").replaceMachine("restored");

    for (SimulatedNode coordinator : cluster.getCoordinatorNodes()) {
      coordinator.setAddressInFile(moved);
      coordinator.restart();
    }

    waitUntil(
        () ->
            cluster
                .getNode("table-1")
                .getPlacement()
                .findNode("table-4")
                .equals(Optional.of(moved)));
    waitUntil(cluster.getNode("table-4")::isReady);
  }

  @Test
  void newProcessFindsTheAddedNodesOfItsFileWithoutTheCoordinator() {
    replaceAllNodes();
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());

    checkBalances(new Worker<>(DUAL_BUILD), 100);
  }

  @Test
  void tableNodeCannotChangeThePlacementOfTheQueue() {
    SimulatedNode node = cluster.getNode("table-1");
    NodePlacement.Builder removal =
        NodePlacement.newBuilder().setVersion(1).setState(NodePlacement.State.REMOVED);
    PlacementMap map =
        PlacementMap.newBuilder()
            .addNodes(removal.setId("queue-1").setStore(StoreKind.QUEUE))
            .addNodes(removal.setId("queue-2").setStore(StoreKind.TABLE))
            .build();
    simulation.awaitResult(
        simulation
            .startProcess("console")
            .createTransport()
            .openChannel(node.getAddress())
            .call(
                PlacementMethods.SYNC,
                SyncPlacementRequest.newBuilder().setMap(map).build(),
                Duration.ofSeconds(5)));

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(node.getPlacement().getRevision()).isEqualTo(2);
    assertThat(simulation.awaitResult(cluster.getAdmin().getPlacements()).get(1).getNodesList())
        .hasSize(3);
  }

  private void checkChangeWaitsForEviction(String nodeId) {
    cluster.startChange(FORMAT, 2);
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.PENDING);

    evictNode(nodeId);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
  }
}
