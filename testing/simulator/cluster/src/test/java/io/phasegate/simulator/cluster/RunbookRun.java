package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.protocol.PlacementStatus;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * A random sequence of the runbook's procedures. The operator takes each step at the first event
 * after which the previous node is ready. No procedure may lose a row, a message or a cache entry.
 */
final class RunbookRun extends MoveFixture {
  private static final Duration SHORT_REPAIR_DELAY = Duration.ofSeconds(8);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int PROCEDURE_COUNT = 8;

  private final Random random;
  private final List<String> history = new ArrayList<>();
  private final Map<String, SimulatedDisk> oldImagesByNodeId = new HashMap<>();
  private Worker<Payment> worker = new Worker<>(DUAL_BUILD);
  private int writeCount;

  RunbookRun(long seed) {
    super(seed, /* relayCount= */ 0, SHORT_REPAIR_DELAY);
    random = new Random(simulation.getRandom().nextLong());
  }

  /** Runs the procedures of one store, and those of the whole cluster. */
  void runProcedures(StoreKind kind) {
    List<Runnable> procedures =
        kind == StoreKind.CACHE
            ? List.of(
                this::restartCacheInTurn,
                this::restartCacheInTurn,
                this::restartPeerOfIsolatedReplica,
                this::pauseCopyingSpare,
                this::restoreBackup)
            : List.of(
                () -> addNode(kind),
                () -> drainAndAddNode(kind),
                () -> repairNode(kind),
                () -> replaceMachinesInTurn(kind),
                () -> recoverLostMajority(kind),
                this::restoreBackup);
    try {
      for (int index = 0; index < PROCEDURE_COUNT; index++) {
        writeData();
        drawElement(procedures).run();
        waitUntilAllReady();
        checkData();
      }
    } catch (AssertionError | PhasegateException e) {
      throw new AssertionError(
          "history=%s, unreadyNodes=%s: %s".formatted(history, listUnreadyNodes(), e.getMessage()),
          e);
    }
  }

  private void addNode(StoreKind kind) {
    String nodeId = drawElement(cluster.getConfig().getStore(kind).listAllNodes()).id();
    history.add("add " + nodeId);
    addNodes(nodeId);
    waitForMoves();
  }

  private void drainAndAddNode(StoreKind kind) {
    String nodeId = drawRemovableNode(kind);
    history.add("drain " + nodeId);
    drainNodes(nodeId);
    waitForMoves();
    if (random.nextInt(4) > 0) {
      history.add("add " + nodeId);
      addNodes(nodeId);
      waitForMoves();
    }
  }

  private void repairNode(StoreKind kind) {
    SimulatedNode node = cluster.getNode(drawRemovableNode(kind));
    history.add("repair " + node.getId());
    loseMachine(node.getId());
    simulation.runFor(SHORT_REPAIR_DELAY.plusSeconds(3));
    waitUntil(() -> getStoreStatus(kind).getRemainingMoveCount() == 0);
    simulation.getNetwork().healPartitions();
    restartAndWait(node, random.nextBoolean() ? node.getDisk() : drawLostDisk(node));
    waitForMoves();
  }

  private void replaceMachinesInTurn(StoreKind kind) {
    for (String nodeId : shuffleElements(listMemberIds(kind))) {
      history.add("replace " + nodeId);
      SimulatedNode node = cluster.getNode(nodeId);
      restartAndWait(node, random.nextInt(4) == 0 ? node.getDisk() : drawLostDisk(node));
    }
  }

  /** The third replica of each shard has every write. */
  private void recoverLostMajority(StoreKind kind) {
    List<String> lostIds = shuffleElements(listMemberIds(kind)).subList(0, 2);
    history.add("lose " + lostIds);
    simulation.runFor(Duration.ofSeconds(1));
    lostIds.stream().map(cluster::getNode).forEach(node -> node.restart(drawLostDisk(node)));
    simulation.runFor(Duration.ofSeconds(5));
    lostIds.forEach(this::trustDiskIfWaiting);
  }

  /** A node may return just before or after a spare has taken its place. */
  private void restartCacheInTurn() {
    for (NodeConfig config :
        shuffleElements(cluster.getConfig().getStore(StoreKind.CACHE).listAllNodes())) {
      SimulatedNode node = cluster.getNode(config.id());
      node.stopCleanly();
      if (listCacheHolderIds().contains(node.getId()) && hasSpare(node) && random.nextInt(3) == 0) {
        history.add("outlast repairDelay on " + node.getId());
        slowDownCopies();
        simulation.runFor(SHORT_REPAIR_DELAY.plusMillis(random.nextInt(-2_000, 3_000)));
      }
      history.add("restart " + node.getId());
      restartAndWait(node, node.getDisk());
    }
  }

  private void restartPeerOfIsolatedReplica() {
    List<String> holderIds = shuffleElements(listCacheHolderIds());
    history.add("isolate %s and restart %s".formatted(holderIds.get(0), holderIds.get(1)));
    isolateNode(holderIds.get(0));
    simulation.runFor(Duration.ofMillis(random.nextInt(5_000)));
    cluster.getNode(holderIds.get(1)).restart();
    simulation.runFor(SHORT_REPAIR_DELAY.multipliedBy(2));
    simulation.getNetwork().healPartitions();
  }

  private void pauseCopyingSpare() {
    List<String> holderIds = listCacheHolderIds();
    int index = random.nextInt(holderIds.size());
    SimulatedNode lost = cluster.getNode(holderIds.get(index));
    if (!hasSpare(lost)) {
      return;
    }
    history.add("pause the replacement of " + lost.getId());
    slowDownCopies();
    lost.getProcess().kill();
    waitUntil(() -> !listCacheHolderIds().contains(lost.getId()));
    simulation.runFor(Duration.ofMillis(random.nextInt(1_500)));
    SimulatedNode spare = cluster.getNode(listCacheHolderIds().get(index));
    spare.getProcess().pause();
    if (hasSpare(spare)) {
      waitUntil(() -> !listCacheHolderIds().contains(spare.getId()));
    }
    List<String> expectedIds = listCacheHolderIds();
    spare.getProcess().resume();
    lost.restart();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(listCacheHolderIds()).as("replicas after the pause").isEqualTo(expectedIds);
  }

  private void restoreBackup() {
    history.add("restore");
    SimulatedBackup backup = new SimulatedBackup(simulation, cluster);
    simulation.awaitResult(backup.result);
    worker.process.kill();
    backup.restoreCluster();
    oldImagesByNodeId.clear();
    awaitRecovery();
    backup.evictMember(worker.process);
    worker = new Worker<>(DUAL_BUILD);
    // A restore empties the cache.
    writeEntries();
  }

  private void restartAndWait(SimulatedNode node, SimulatedDisk disk) {
    // Then the readiness signal can precede the copy by more than one event.
    simulation.getNetwork().delayTraffic(node.getId(), Duration.ofMillis(random.nextInt(50)));
    node.restart(disk);
    simulation.runUntil(node::isReady, TIMEOUT);
    simulation.getNetwork().delayTraffic(node.getId(), Duration.ZERO);
  }

  private void slowDownCopies() {
    for (NodeConfig spare : cluster.getConfig().getStore(StoreKind.CACHE).addedNodes()) {
      simulation.getNetwork().delayTraffic(spare.id(), Duration.ofMillis(200));
    }
  }

  /** Returns an empty disk, or an image from before earlier procedures. */
  private SimulatedDisk drawLostDisk(SimulatedNode node) {
    SimulatedDisk image = oldImagesByNodeId.get(node.getId());
    boolean isOld = image != null && random.nextInt(3) == 0;
    history.add(isOld ? "on an old disk" : "on an empty disk");
    return isOld ? image.createImage() : new SimulatedDisk();
  }

  /** Adds nodes until the store can do without one. */
  private String drawRemovableNode(StoreKind kind) {
    while (listMemberIds(kind).size() <= 3) {
      addNode(kind);
    }
    return drawElement(listMemberIds(kind));
  }

  private List<String> listMemberIds(StoreKind kind) {
    return getStoreStatus(kind).getNodesList().stream().map(PlacementStatus.Node::getId).toList();
  }

  private PlacementStatus getStoreStatus(StoreKind kind) {
    return simulation.awaitResult(cluster.getAdmin().getPlacements()).stream()
        .filter(status -> status.getStore() == kind)
        .findFirst()
        .orElseThrow();
  }

  private List<String> listCacheHolderIds() {
    CacheReplicaMap replicaMap = cluster.getStatus().getCommittedState().getCacheReplicaMap();
    return cluster.getConfig().getStore(StoreKind.CACHE).nodes().stream()
        .map(node -> CacheDriver.getReplicaAddress(replicaMap, node).host())
        .toList();
  }

  private boolean hasSpare(SimulatedNode silentNode) {
    List<String> holderIds = listCacheHolderIds();
    return cluster.getConfig().getStore(StoreKind.CACHE).addedNodes().stream()
        .map(spare -> cluster.getNode(spare.id()))
        .anyMatch(
            spare ->
                spare != silentNode
                    && !holderIds.contains(spare.getId())
                    && !spare.getProcess().isKilled());
  }

  private void waitUntilAllReady() {
    cluster
        .getNodes()
        .forEach(node -> simulation.getNetwork().delayTraffic(node.getId(), Duration.ZERO));
    simulation.runFor(Duration.ofSeconds(3));
    simulation.runUntil(() -> listUnreadyNodes().isEmpty(), TIMEOUT);
    waitForMoves();
  }

  private List<String> listUnreadyNodes() {
    return cluster.getNodes().stream()
        .flatMap(
            node -> node.findUnreadyReason().map(reason -> node.getId() + ": " + reason).stream())
        .toList();
  }

  private void writeData() {
    writeCount++;
    writeBalances(worker, writeCount);
    worker.enqueuePayments(List.of(PAYMENT));
    writeEntries();
    for (SimulatedNode node : cluster.getNodes()) {
      if (!oldImagesByNodeId.containsKey(node.getId()) || random.nextInt(4) == 0) {
        oldImagesByNodeId.put(node.getId(), node.getDisk().createImage());
      }
    }
  }

  private void writeEntries() {
    for (int index = 0; index < KEY_COUNT; index++) {
      simulation
          .awaitResult(worker.client.getCache(DUAL_BUILD).setAsync("key-" + index, createEntry()))
          .getOrThrow();
    }
  }

  private void checkData() {
    checkBalances(worker, writeCount);
    assertThat(countPendingMessages("payments")).as("pendingCount").isEqualTo(writeCount);
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(
              simulation
                  .awaitResult(worker.client.getCache(DUAL_BUILD).getAsync("key-" + index))
                  .getOrThrow())
          .as("cache entry")
          .contains(createEntry());
    }
  }

  private Payment createEntry() {
    return new Payment("entry", writeCount, "");
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private <T> List<T> shuffleElements(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
