package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CacheRepairTest extends MoveFixture {
  private final Cache<Payment> cache = new Worker<>(DUAL_BUILD).client.getCache(DUAL_BUILD);

  CacheRepairTest() {
    super(/* relayCount= */ 0);
    simulation.awaitResult(cache.setAsync("key", PAYMENT)).getOrThrow();
  }

  @Test
  void spareReplacesLostReplicaWhichStillBlocksSteps() {
    loseMachine("cache-1");
    simulation.runFor(REPAIR_DELAY.minusSeconds(10));
    assertThat(getReplacedAddresses()).isEmpty();

    waitForReplacements(1);

    cluster.startChange(FORMAT, 2);
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.PENDING);
    cluster.executeCommand(
        AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setHost("cache-1")));
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    assertThat(getReplacedAddresses()).containsOnlyKeys("cache-1");
  }

  @Test
  void entrySurvivesTheLossOfEveryInitialReplica() {
    for (int number = 1; number <= 3; number++) {
      loseMachine("cache-" + number);
      evictNode("cache-" + number);
      waitForReplacements(number);
    }

    checkEntry();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerSpareRestartsAsItsReplica(boolean stopsCoordinator) {
    loseMachine("cache-1");
    evictNode("cache-1");
    waitForReplacements(1);
    SimulatedNode spare =
        cluster.getNode(Address.parse(getReplacedAddresses().get("cache-1")).host());

    if (stopsCoordinator) {
      cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    }
    spare.restart();
    waitUntil(spare::isReady);

    loseMachine("cache-2");
    checkEntry();
  }

  @Test
  void restoredClusterKeepsTheSparesOfLostMajority() {
    List<String> lostIds = List.of("cache-1", "cache-2");
    for (String nodeId : lostIds) {
      loseMachine(nodeId);
      evictNode(nodeId);
      waitForReplacements(lostIds.indexOf(nodeId) + 1);
    }
    Map<String, String> addresses = getReplacedAddresses();
    Map<String, SimulatedDisk> images = createAllImages("");
    images.keySet().removeAll(lostIds);
    markRestored(images);

    images.keySet().forEach(nodeId -> cluster.getNode(nodeId).getProcess().kill());
    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    waitUntil(() -> images.keySet().stream().allMatch(id -> cluster.getNode(id).isReady()));

    assertThat(getReplacedAddresses()).isEqualTo(addresses);
    simulation.awaitResult(cache.setAsync("key", PAYMENT)).getOrThrow();
  }

  @Test
  void newLeaderFinishesTheReplacementOfANodeThatHasReturned() {
    isolateNode("cache-1");
    evictNode("cache-1");
    waitUntil(
        () ->
            cluster.getStatus().getPlacementsList().stream()
                .anyMatch(store -> store.getMovesCount() > 0));
    simulation.runFor(Duration.ofMillis(100));
    cluster.getNode(cluster.getStatus().getLeaderNodeId()).restart();
    simulation.getNetwork().healPartitions();

    waitForReplacements(1);

    loseMachine("cache-2");
    checkEntry();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedNodeIsReadyOnlyAfterItsSuccessorsCopy(boolean isFormerSpare) {
    if (isFormerSpare) {
      replaceHolder("cache-1");
    }
    SimulatedNode former = getHolder();
    List.of("cache-4", "cache-5", "cache-6")
        .forEach(
            spare -> simulation.getNetwork().partitionHosts(List.of(spare), List.of("cache-3")));
    replaceHolder(former.getId());

    former.restart();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(former.findUnreadyReason().orElseThrow()).contains("nodeId=cache-1", "yet to copy");

    simulation.getNetwork().healPartitions();
    simulation.runUntil(former::isReady, Duration.ofSeconds(10));
    cluster.getNode("cache-2").restart();
    checkEntry();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void silentReplicaIsKeptWhileARestartedPeerNeedsIt(boolean isPaused) {
    if (isPaused) {
      cluster.getNode("cache-1").getProcess().pause();
    } else {
      isolateNode("cache-1");
    }
    cluster.getNode("cache-2").restart();

    simulation.runFor(REPAIR_DELAY.plusMinutes(1));

    assertThat(getReplacedAddresses()).isEmpty();
    assertThat(cluster.getStatus().getPlacements(2).getWaitReasonsList())
        .singleElement()
        .asString()
        .contains("nodeId=cache-1 is not replaced", "evict --host cache-1");
    cluster.getNode("cache-1").getProcess().resume();
    simulation.getNetwork().healPartitions();
    waitUntil(cluster.getNode("cache-2")::isReady);
    checkEntry();
  }

  @Test
  void secondSpareReplacesTheEvictedPeerForWhichTheFirstWaits() {
    List.of("cache-4", "cache-5", "cache-6")
        .forEach(
            spare -> simulation.getNetwork().partitionHosts(List.of(spare), List.of("cache-2")));
    replaceHolder("cache-1");

    loseMachine("cache-2");
    evictNode("cache-2");

    waitForReplacements(2);
  }

  @Test
  void replacedSpareBecomesASpareAgain() {
    List.of("cache-4", "cache-5", "cache-6")
        .forEach(
            spare -> simulation.getNetwork().partitionHosts(List.of(spare), List.of("cache-3")));
    replaceHolder("cache-1");
    SimulatedNode first = getHolder();
    first.getProcess().pause();
    simulation.runFor(REPAIR_DELAY.plusSeconds(10));
    SimulatedNode second = getHolder();
    assertThat(second).isNotSameAs(first);

    first.getProcess().resume();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getStatus().getCommittedState().getCacheReplicaMap().getGeneration())
        .isEqualTo(2);

    simulation.getNetwork().healPartitions();
    waitForMoves();
    for (int number = 2; number <= 3; number++) {
      loseMachine("cache-" + number);
      evictNode("cache-" + number);
      waitForReplacements(number);
    }
    assertThat(getReplacedAddresses()).containsValue(first.getAddress().toString());
    checkEntry();
  }

  @Test
  void evictionOfTheLostHostDoesNotMarkItsReplacement() {
    loseMachine("cache-1");
    simulation.runFor(REPAIR_DELAY);
    waitForReplacements(1);
    SimulatedNode spare = getHolder();
    evictHost("cache-1");

    spare.getProcess().pause();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getHolder()).isSameAs(spare);

    spare.getProcess().kill();
    evictHost(spare.getId());
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getHolder()).isNotSameAs(spare);
  }

  @Test
  void runningFormerNodeDoesNotMaskTheCrashOfItsReplacement() {
    replaceHolder("cache-1");
    cluster.getNode("cache-1").restart();
    waitUntil(cluster.getNode("cache-1")::isReady);

    getHolder().getProcess().kill();
    cluster.startChange(FORMAT, 2);

    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    assertThat(cluster.getStatus().getUnreadyNodesList().toString())
        .contains("cache-1", "not running");
  }

  @Test
  void callsAreRetriedWhileARestartedSpareLacksItsId() {
    loseMachine("cache-3");
    evictNode("cache-3");
    waitForReplacements(1);
    SimulatedNode spare =
        cluster.getNode(Address.parse(getReplacedAddresses().get("cache-3")).host());
    List<String> otherIds =
        cluster.getNodes().stream()
            .filter(node -> node != spare)
            .map(SimulatedNode::getId)
            .toList();
    simulation.getNetwork().partitionHosts(List.of(spare.getId()), otherIds);
    spare.restart();
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedProcess peer = cluster.getNode("cache-1").getProcess();

    peer.pause();
    simulation.schedule(Duration.ofSeconds(6), peer::resume);

    checkEntry();
  }

  @Test
  void sparesReplaceTwoLostReplicasOfFive() {
    ClusterOptions options =
        new ClusterOptions(
                3,
                kind -> 5,
                0,
                CoordinatorConfig.DEFAULT_SESSION_TIMEOUT,
                RaftOptions.DEFAULT,
                (nodeId, term) -> {})
            .withAddedNodes(kind -> 2, Duration.ofSeconds(5));
    Simulation other = new Simulation(/* seed= */ 1);
    SimulatedCluster five = new SimulatedCluster(other, options, StoreKind.CACHE);

    List.of("cache-1", "cache-2").forEach(nodeId -> five.getNode(nodeId).getProcess().kill());
    other.runFor(Duration.ofSeconds(30));

    assertThat(five.getStatus().getCommittedState().getCacheReplicaMap().getReplacedAddressesMap())
        .containsOnlyKeys("cache-1", "cache-2");
    assertThat(List.of("cache-6", "cache-7")).allMatch(nodeId -> five.getNode(nodeId).isReady());
  }

  @Test
  void rollbackEndsWithoutASilentReplica() {
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    isolateNode("cache-3");

    cluster.rollBackChange(FORMAT);
    simulation.runFor(Duration.ofSeconds(25));
    assertThat(getPhase()).isEqualTo(Phase.ROLLED_BACK);

    simulation.getNetwork().healPartitions();
    simulation.runFor(Duration.ofSeconds(10));
    loseMachine("cache-1");
    assertThat(
            simulation
                .awaitResult(new Worker<>(OLD_BUILD).client.getCache(OLD_BUILD).getAsync("key"))
                .getOrThrow())
        .contains(new PaymentV1(PAYMENT.account(), PAYMENT.amount()));
  }

  @Test
  void replacesNothingInAGroupWithoutMajority() {
    isolateNode("cache-1");
    isolateNode("cache-2");
    simulation.runFor(REPAIR_DELAY.plusMinutes(1));

    assertThat(getReplacedAddresses()).isEmpty();
    assertThat(cluster.getStatus().getPlacements(2).getWaitReasonsList())
        .singleElement()
        .asString()
        .contains("2 of 6");
  }

  /** Ends the node on {@code host}, and returns when a spare runs as cache-1. */
  private void replaceHolder(String host) {
    cluster.getNode(host).getProcess().kill();
    evictNode("cache-1");
    waitUntil(() -> !getHolder().getId().equals(host));
    simulation.runFor(Duration.ofSeconds(3));
  }

  private SimulatedNode getHolder() {
    return cluster.getNode(
        Address.parse(getReplacedAddresses().getOrDefault("cache-1", "cache-1:7000")).host());
  }

  private void evictHost(String host) {
    cluster.executeCommand(
        AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setHost(host)));
  }

  private void waitForReplacements(int count) {
    waitUntil(() -> getReplacedAddresses().size() == count);
    simulation.runFor(Duration.ofSeconds(2));
    waitForMoves();
  }

  private Map<String, String> getReplacedAddresses() {
    return cluster.getStatus().getCommittedState().getCacheReplicaMap().getReplacedAddressesMap();
  }

  private void checkEntry() {
    assertThat(simulation.awaitResult(cache.getAsync("key")).getOrThrow()).contains(PAYMENT);
  }
}
