package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.membership.PlacementStatuses;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.PlacementStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster whose stores each have three further nodes, which are not yet members. */
abstract class MoveFixture extends RecoveryFixture {
  static final Duration REPAIR_DELAY = Duration.ofMinutes(5);
  static final List<String> INITIAL_NODE_IDS = listNodeIds(1, 3);
  static final List<String> ADDED_NODE_IDS = listNodeIds(4, 6);

  MoveFixture(int relayCount) {
    this(/* seed= */ 1, relayCount, REPAIR_DELAY);
  }

  MoveFixture(long seed, int relayCount, Duration repairDelay) {
    super(
        seed,
        new ClusterOptions(
                3,
                kind -> 3,
                relayCount,
                CoordinatorConfig.DEFAULT_SESSION_TIMEOUT,
                RaftOptions.DEFAULT,
                (nodeId, term) -> {})
            .withMinStagedRecordCount(1)
            .withAddedNodes(kind -> 3, repairDelay));
    simulation.runFor(Duration.ofSeconds(2));
  }

  private static List<String> listNodeIds(int firstNumber, int lastNumber) {
    return Stream.of("table-", "queue-")
        .flatMap(
            prefix ->
                IntStream.rangeClosed(firstNumber, lastNumber).mapToObj(number -> prefix + number))
        .toList();
  }

  AdminResult addNodes(String... nodeIds) {
    return cluster.executeCommand(cluster.createAddCommand(List.of(nodeIds)));
  }

  AdminResult drainNodes(String... nodeIds) {
    return cluster.executeCommand(SimulatedCluster.createDrainCommand(List.of(nodeIds)));
  }

  void evictNode(String nodeId) {
    cluster.executeCommand(
        AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setInstance(nodeId)));
  }

  /** Moves every replica to the added nodes, and turns the initial ones off. */
  void replaceAllNodes() {
    cluster.executeCommand(cluster.createAddCommand(ADDED_NODE_IDS));
    cluster.executeCommand(SimulatedCluster.createDrainCommand(INITIAL_NODE_IDS));
    waitForMoves();
    INITIAL_NODE_IDS.forEach(this::loseMachine);
  }

  /** Drops the node's traffic first, so that nothing proves its end. */
  void loseMachine(String nodeId) {
    isolateNode(nodeId);
    cluster.getNode(nodeId).getProcess().kill();
  }

  void isolateNode(String nodeId) {
    List<String> hosts = new ArrayList<>(List.of("operator", "worker-1", "worker-2", "worker-3"));
    cluster.getNodes().forEach(node -> hosts.add(node.getId()));
    hosts.remove(nodeId);
    simulation.getNetwork().partitionHosts(List.of(nodeId), hosts);
  }

  void waitForMoves() {
    waitUntil(
        () ->
            cluster.getStatus().getPlacementsList().stream()
                .allMatch(PlacementStatuses::isSettled));
  }

  /** Returns the number of slots of each member of the table. */
  Map<String, Integer> countTableSlots() {
    return getTableStatus().getNodesList().stream()
        .collect(
            Collectors.toMap(PlacementStatus.Node::getId, PlacementStatus.Node::getShardsCount));
  }

  PlacementStatus getTableStatus() {
    return simulation.awaitResult(cluster.getAdmin().getPlacements()).get(0);
  }

  void writeBalances(Worker<?> worker, long cents) {
    for (int index = 0; index < KEY_COUNT; index++) {
      simulation
          .awaitResult(worker.balances.putAsync("key-" + index, new Amount(cents + index)))
          .getOrThrow();
    }
  }

  void checkBalances(Worker<?> worker, long cents) {
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(worker.getBalance("key-" + index)).isEqualTo(cents + index);
    }
  }
}
