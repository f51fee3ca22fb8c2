package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.queue.Message;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.PauseChange;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.internal.spi.Generations;
import io.phasegate.internal.store.cache.CacheNode;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ConfirmStartRequest;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest extends RecoveryFixture {
  private final Worker<Payment> worker = new Worker<>(DUAL_BUILD);

  RecoveryTest() {
    super(/* seed= */ 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "queue", "coordinator"})
  void appliesLaterMessagesAndFollowUpsOnceAfterEachUseOfOneImage(String group) {
    checkMessages(worker);
    SimulatedDisk image = createImage(group);
    checkMessages(worker);

    for (int recoveryCount = 0; recoveryCount < 2; recoveryCount++) {
      recoverFromImage(group, image);
      checkMessages(worker);
    }
  }

  @Test
  void returnsNoLostOrReplacedRowFromTheCache() {
    simulation.runFor(Duration.ofSeconds(3));
    checkCachedRows(worker);
    SimulatedDisk image = createImage("table");
    checkCachedRows(worker);
    simulation.getNetwork().dropTraffic("coordinator-1", "cache-1");
    simulation.getNetwork().dropTraffic("coordinator-2", "cache-1");
    simulation.getNetwork().dropTraffic("coordinator-3", "cache-1");

    for (int recoveryCount = 0; recoveryCount < 2; recoveryCount++) {
      recoverFromImage("table", image);
      checkCachedRows(worker);
    }
  }

  @Test
  void refusesContractedVersionBeforeAndAfterTheCoordinatorResumesTheShard() {
    putPaymentRows(worker);
    long oldEpoch = getFenceEpoch();
    SimulatedDisk image = createImage("table");
    runUpgrade();
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());

    trustImage("table", image);
    assertThatThrownBy(() -> commitOldVersion(oldEpoch)).hasMessageContaining("older state");
    assertThat(cluster.getNode("table-3").findUnreadyReason().orElse("")).contains("older state");
    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
    awaitRecovery();

    assertThatThrownBy(() -> commitOldVersion(oldEpoch)).hasMessageContaining("STALE_EPOCH");
    assertThatThrownBy(() -> commitOldVersion(getFenceEpoch()))
        .hasMessageContaining("WRONG_VERSION");
    assertThat(countRecords(StoreKind.TABLE, FORMAT)).isEqualTo(Map.of(2, (long) KEY_COUNT));
  }

  @Test
  void countsAgainBeforeTheContract() {
    putPaymentRows(worker);
    SimulatedDisk image = createImage("table");
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    worker.stop();

    recoverFromImage("table", image);
    cluster.contractChange(FORMAT);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(getPhase()).isEqualTo(Phase.MIGRATING);
    new Worker<>(DUAL_BUILD);
    waitUntil(() -> getPhase() == Phase.STABLE);
    assertThat(countRecords(StoreKind.TABLE, FORMAT)).isEqualTo(Map.of(2, (long) KEY_COUNT));
  }

  @Test
  void removesMessagesThatALostDeliveryHadAcknowledged() {
    worker.enqueuePayments(List.of(new Payment("alice", 1, ""), new Payment("bob", 1, "")));
    SimulatedDisk image = createImage("queue");
    checkMessages(worker);

    recoverFromImage("queue", image);
    checkMessages(worker);

    assertThat(countPendingMessages("payments")).isZero();
    assertThat(List.of(worker.getBalance("alice"), worker.getBalance("bob"))).containsOnly(101L);
  }

  @Test
  void findsTheStepOfALostDeliveryUnderAnotherKey() {
    worker.enqueuePayments(List.of(PAYMENT));
    SimulatedDisk image = createImage("queue");
    String firstKey = findKeyInShard(0);
    String secondKey = findKeyInShard(1);
    worker.handleNextMessage(
        worker.payments,
        OPTIONS,
        message -> creditAccount(message, firstKey).thenCompose(QueueFixture::failHandler));

    recoverFromImage("queue", image);
    worker.handleNextMessage(
        worker.payments, OPTIONS, message -> creditAccount(message, secondKey));

    assertThat(worker.getBalance(firstKey)).isEqualTo(1);
    assertThat(worker.getBalance(secondKey)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveredCoordinatorLearnsOfTheContract(boolean isDiskEmpty) {
    putPaymentRows(worker);
    SimulatedDisk image = isDiskEmpty ? new SimulatedDisk() : createImage("coordinator");
    runUpgrade();
    long lostEpoch = getFenceEpoch();

    recoverFromImage("coordinator", image);

    assertThat(getFenceEpoch()).isGreaterThan(lostEpoch);
    checkContractIsKnown();
  }

  @Test
  void coordinatorWhoseReplicasAreAllRestoredLearnsOfTheContract() {
    putPaymentRows(worker);
    Map<String, SimulatedDisk> images = createAllImages("coordinator");
    runUpgrade();

    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    awaitRecovery();

    checkContractIsKnown();
  }

  @Test
  void tableWhoseReplicasAreAllRestoredToAnOlderFenceGetsANewGeneration() {
    Map<String, SimulatedDisk> images = createAllImages("table");
    runUpgrade();
    checkMessages(worker);
    checkCachedRows(worker);

    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    finishRestore();

    checkMessages(worker);
    checkCachedRows(worker);
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "queue"})
  void storeWhoseReplicasAreAllRestoredWithinOneEpochGetsANewGeneration(String group) {
    checkMessages(worker);
    checkCachedRows(worker);
    Map<String, SimulatedDisk> images = createAllImages(group);
    long imageEpoch = getFenceEpoch();
    checkMessages(worker);
    checkCachedRows(worker);
    assertThat(getFenceEpoch()).isEqualTo(imageEpoch);

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image.createImage()));
      finishRestore();

      checkMessages(worker);
      checkCachedRows(worker);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "queue"})
  void findsRestoreThatRestartsTheCoordinatorToo(String group) {
    checkMessages(worker);
    Map<String, SimulatedDisk> images = createAllImages(group);
    checkCachedRows(worker);
    checkMessages(worker);

    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    finishRestore();

    assertThat(Generations.getGeneration(getFenceEpoch())).isPositive();
    checkMessages(worker);
    checkCachedRows(worker);
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "queue"})
  void storeWhoseReplicasAreAllRestoredServesNothingUntilTheCoordinatorHasCheckedIt(String group) {
    checkMessages(worker);
    Map<String, SimulatedDisk> images = createAllImages(group);
    checkMessages(worker);
    checkCachedRows(worker);
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());

    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    simulation.runFor(Duration.ofSeconds(15));

    assertThatThrownBy(() -> writeTo(group)).hasMessageContaining("rule out a restore");
    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
    finishRestore();
    assertThat(Generations.getGeneration(getFenceEpoch())).isPositive();
    checkMessages(worker);
    checkCachedRows(worker);
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "queue"})
  void rollingRestartNeedsNoCoordinator(String group) {
    checkMessages(worker);
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());

    for (String nodeId : createAllImages(group).keySet()) {
      cluster.getNode(nodeId).restart();
      waitUntil(cluster.getNode(nodeId)::isReady);
    }

    checkMessages(worker);
  }

  private void writeTo(String group) {
    simulation
        .awaitResult(
            group.equals("table")
                ? worker.balances.putAsync("key", new Amount(1))
                : worker.payments.enqueueAsync(PAYMENT))
        .getOrThrow();
  }

  @Test
  void repeatsNoMessageIdAfterRewindOfWholeClusterAndKeepsTheStoredOnes() {
    Set<String> storedIds = new HashSet<>();
    worker.enqueuePayments(List.of(PAYMENT));
    sendFollowUp(worker);
    worker.enqueuePayments(List.of(PAYMENT));
    worker.stop();
    Map<String, SimulatedDisk> images = new TreeMap<>();
    List.of("table", "queue", "coordinator")
        .forEach(group -> images.putAll(createAllImages(group)));
    long imageNanos = simulation.getNowNanos();
    List<String> laterIds = new ArrayList<>();

    for (int rewindCount = 0; rewindCount < 3; rewindCount++) {
      cluster.getNodes().forEach(node -> node.getProcess().kill());
      for (SimulatedNode node : cluster.getNodes()) {
        node.restart(images.getOrDefault(node.getId(), node.getDisk()).createImage());
      }
      shiftWallClocks(Duration.ofNanos(imageNanos - simulation.getNowNanos()));
      awaitRecovery();
      Worker<Payment> restarted = new Worker<>(DUAL_BUILD);
      storedIds.add(receiveReceiptId(restarted));
      storedIds.add(sendFollowUp(restarted));
      laterIds.add(receiveReceiptId(restarted));
      restarted.enqueuePayments(List.of(PAYMENT));
      laterIds.add(sendFollowUp(restarted));
      restarted.stop();
    }

    assertThat(storedIds).hasSize(2).doesNotContainAnyElementsOf(laterIds);
    assertThat(laterIds).doesNotHaveDuplicates();
  }

  /** Returns the ID of the payment whose step has sent a receipt. */
  private static String sendFollowUp(Worker<Payment> sender) {
    return sender
        .handleNextMessage(
            sender.payments,
            OPTIONS,
            message ->
                message.runOnceAsync(
                    "alice",
                    transaction -> {
                      transaction.enqueue(sender.receipts, PAYMENT);
                      return CompletableFuture.allOf();
                    }))
        .getId();
  }

  private static String receiveReceiptId(Worker<Payment> receiver) {
    return receiver
        .handleNextMessage(receiver.receipts, OPTIONS, QueueFixture::acknowledgeMessage)
        .getId();
  }

  @Test
  void fullRestoreUsesTheCacheAddressesOfTheClusterFile() {
    List<SimulatedNode> replacements =
        List.of(replaceCacheNode("cache-2"), replaceCacheNode("cache-3"));

    replacements.forEach(node -> node.getProcess().kill());
    cluster.getNodes().forEach(node -> node.getProcess().kill());
    for (SimulatedNode node : cluster.getNodes()) {
      SimulatedDisk disk = node.getDisk().createImage();
      RaftHost.markRestored(disk, cluster.getConfig().dataDirectory().resolve(node.getId()));
      node.restart(disk);
    }

    awaitRecovery();
    checkCachedRows(worker);
  }

  @ParameterizedTest
  @CsvSource({
    "1, false, false",
    "2, false, false",
    "3, false, false",
    "2, true, false",
    "2, false, true"
  })
  void restoreBesideRunningCacheKeepsItsReplacements(
      int replacedCount, boolean keepsFormerNodes, boolean isBackupEarlier) {
    Map<String, SimulatedDisk> images = createAllImages("");
    for (int number = 1; number <= replacedCount; number++) {
      replaceCacheNode("cache-" + number);
      if (!keepsFormerNodes) {
        cluster.getNode("cache-" + number).getProcess().kill();
      }
    }
    if (!isBackupEarlier) {
      images = createAllImages("");
    }
    images.keySet().removeIf(nodeId -> nodeId.startsWith("cache"));
    CacheReplicaMap replicaMap = cluster.getStatus().getCommittedState().getCacheReplicaMap();
    markRestored(images);

    images.keySet().forEach(nodeId -> cluster.getNode(nodeId).getProcess().kill());
    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(cluster.getStatus().getCommittedState().getCacheReplicaMap()).isEqualTo(replicaMap);
    assertThat(Generations.getGeneration(getFenceEpoch())).isPositive();
    checkCachedRows(worker);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cacheNodeRecoversFromReplacementOfItsPeerDuringCoordinatorOutage(boolean stopsReplacement) {
    SimulatedNode replacement = replaceCacheNode("cache-2");
    (stopsReplacement ? replacement : cluster.getNode("cache-2")).getProcess().kill();
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());

    cluster.getNode("cache-1").restart();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNode("cache-1").isReady()).isNotEqualTo(stopsReplacement);
  }

  @Test
  void recoveryLongAfterFullRestorePausesChanges() {
    Map<String, SimulatedDisk> images = createAllImages("");
    markRestored(images);
    restoreImages(images);
    awaitRecovery();
    cluster.startChange(FORMAT, 2, Hold.BEFORE_EXPAND);
    SimulatedDisk tableImage = createImage("table");
    // Only the replica that has run since the restore has a log, so it leads.
    List.of("coordinator-1", "coordinator-2")
        .forEach(nodeId -> cluster.getNode(nodeId).restart(new SimulatedDisk()));
    trustImage("table", tableImage);

    List.of("coordinator-1", "coordinator-2").forEach(this::trustDiskIfWaiting);
    awaitRecovery();

    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPauseReason())
        .contains("recovered from older state");
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "queue"})
  void restoredCoordinatorConfirmsNoShardBeforeItHasTheFenceOfEachStore(String restoredStore) {
    Map<String, SimulatedDisk> images = createAllImages("coordinator");
    images.putAll(createAllImages(restoredStore));
    cluster.startChange(FORMAT, 2, Hold.BEFORE_SWITCH);
    cluster.runUntilPhase(FORMAT, Phase.EXPANDED);
    worker.process.kill();
    List<SimulatedNode> intactNodes =
        cluster.getNodes().stream()
            .filter(node -> !images.containsKey(node.getId()) && !node.getId().startsWith("cache"))
            .toList();
    cluster.getNodes().stream()
        .filter(node -> !intactNodes.contains(node))
        .forEach(node -> node.getProcess().kill());
    intactNodes.forEach(node -> node.getProcess().pause());
    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    simulation.runFor(Duration.ofSeconds(5));
    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
    AtomicInteger confirmationCount = new AtomicInteger();
    simulation
        .getNetwork()
        .addCallObserver(
            call ->
                confirmationCount.addAndGet(call.request() instanceof ConfirmStartRequest ? 1 : 0));

    simulation.runFor(Duration.ofMillis(2_500));

    assertThat(confirmationCount).as("confirmations of the restored store").hasValue(0);
    intactNodes.forEach(node -> node.getProcess().resume());
    Stream.of("cache-1", "cache-2", "cache-3")
        .map(cluster::getNode)
        .forEach(SimulatedNode::restart);
    finishRestore();
    assertThat(Generations.getGeneration(getFenceEpoch())).isPositive();
  }

  private SimulatedNode replaceCacheNode(String nodeId) {
    ClusterConfig config = cluster.getConfig();
    StoreConfig cache = config.getStore(StoreKind.CACHE);
    NodeConfig moved = new NodeConfig(nodeId, new Address("spare-" + nodeId, 7000), 0);
    List<NodeConfig> nodes =
        cache.nodes().stream().map(node -> node.id().equals(nodeId) ? moved : node).toList();
    SimulatedNode replacement =
        new SimulatedNode(
            simulation,
            new ClusterConfig(
                config.name(),
                config.dataDirectory(),
                null,
                config.coordinator(),
                Map.of(
                    StoreKind.CACHE, new StoreConfig(cache.type(), 1, 3, nodes, cache.options()))),
            moved,
            (context, disk) -> CacheNode.start(context));
    simulation.runFor(Duration.ofSeconds(1));
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setReplaceCacheReplica(
                ReplaceCacheReplica.newBuilder()
                    .setNodeId(nodeId)
                    .setAddress(moved.address().toString())));
    simulation.runFor(Duration.ofSeconds(10));
    return replacement;
  }

  @Test
  void eachRestoreOfWholeClusterHasHigherEpochsAndUnusedRevisions() {
    cluster.startChange(FORMAT, 2, Hold.BEFORE_SWITCH);
    cluster.runUntilPhase(FORMAT, Phase.EXPANDED);
    Map<String, SimulatedDisk> images = new TreeMap<>();
    List.of("table", "queue", "coordinator")
        .forEach(group -> images.putAll(createAllImages(group)));

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      checkCachedRows(worker);
      cluster.rollBackChange(FORMAT);
      cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
      long lostEpoch = getFenceEpoch();
      cluster.getNodes().forEach(node -> node.getProcess().kill());
      for (SimulatedNode node : cluster.getNodes()) {
        SimulatedDisk disk = images.getOrDefault(node.getId(), node.getDisk()).createImage();
        RaftHost.markRestored(disk, cluster.getConfig().dataDirectory().resolve(node.getId()));
        node.restart(disk);
      }
      awaitRecovery();

      assertThat(getFenceEpoch()).isGreaterThan(lostEpoch);
      Change change = cluster.getChangeStatus(FORMAT).getChange();
      assertThat(change.getHoldsList()).contains(Hold.BEFORE_CONTRACT);
      assertThat(change.getPauseReason()).isEmpty();
    }
    checkCachedRows(worker);
    checkMessages(worker);

    long epoch = getFenceEpoch();
    cluster.getNodes().forEach(SimulatedNode::restart);
    awaitRecovery();
    assertThat(getFenceEpoch()).isEqualTo(epoch);
  }

  @Test
  void acceptsEnqueueOfProcessThatWasPausedDuringSecondRestoreOfOneBackup() {
    Map<String, SimulatedDisk> images = createAllImages("");
    markRestored(images);
    Map<String, SimulatedDisk> copies = new TreeMap<>(images);
    copies.replaceAll((nodeId, image) -> image.createImage());
    restoreImages(copies);
    awaitRecovery();
    worker.enqueuePayments(List.of(PAYMENT));
    worker.process.pause();
    restoreImages(images);
    awaitRecovery();

    worker.process.resume();
    simulation.runFor(Duration.ofSeconds(3));

    assertThatNoException().isThrownBy(() -> worker.enqueuePayments(List.of(PAYMENT)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void processThatOutlivesTwoRestoresOfOneBackupAnswersLaterChecks(int leaderChangeCount) {
    Map<String, SimulatedDisk> images = createAllImages("");
    markRestored(images);
    Map<String, SimulatedDisk> copies = new TreeMap<>(images);
    copies.replaceAll((nodeId, image) -> image.createImage());
    restoreImages(copies);
    awaitRecovery();
    for (int count = 0; count < leaderChangeCount; count++) {
      cluster.getNode(cluster.getStatus().getLeaderNodeId()).restart();
      awaitRecovery();
    }
    simulation.runFor(Duration.ofMinutes(1));
    runUpgrade();
    worker.process.pause();
    restoreImages(images);
    awaitRecovery();
    worker.process.resume();
    simulation.runFor(Duration.ofSeconds(5));

    cluster.startChange(FORMAT, 2);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getPhase()).isEqualTo(Phase.MIGRATED);
  }

  /** Every byte and message equals that of a power failure. */
  @Test
  void unmarkedVolumeSnapshotsOfAllNodesCountAsRestart() {
    Map<String, SimulatedDisk> images = new TreeMap<>();
    List.of("table", "queue", "coordinator")
        .forEach(group -> images.putAll(createAllImages(group)));
    checkCachedRows(worker);
    worker.process.kill();

    cluster.getNodes().forEach(node -> node.getProcess().kill());
    cluster
        .getNodes()
        .forEach(node -> node.restart(images.getOrDefault(node.getId(), node.getDisk())));
    awaitRecovery();

    assertThat(Generations.getGeneration(getFenceEpoch())).isZero();
    Worker<Payment> laterWorker = new Worker<>(DUAL_BUILD);
    assertThat(laterWorker.getBalance("row-0")).isZero();
    checkMessages(laterWorker);
  }

  @Test
  void survivingProcessRevealsRestoreOfAllVolumeSnapshots() {
    Map<String, SimulatedDisk> images = createAllImages("");
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    checkCachedRows(worker);

    restoreImages(images);
    awaitRecovery();

    assertThat(Generations.getGeneration(getFenceEpoch())).isPositive();
    checkCachedRows(worker);
    checkMessages(worker);
  }

  @Test
  void processThatWasPausedThroughLossOfManyGenerationsGetsLaterEpoch() {
    Map<String, SimulatedDisk> images = createAllImages("");
    for (int count = 0; count < 2; count++) {
      Map<String, SimulatedDisk> recent = createAllImages("");
      markRestored(recent);
      restoreImages(recent);
      awaitRecovery();
    }
    checkCachedRows(worker);
    long lostEpoch = getFenceEpoch();
    worker.process.pause();
    markRestored(images);
    restoreImages(images);
    awaitRecovery();
    Worker<Payment> laterWorker = new Worker<>(DUAL_BUILD);
    checkCachedRows(laterWorker);
    assertThat(getFenceEpoch()).isLessThan(lostEpoch);

    worker.process.resume();
    simulation.runFor(Duration.ofSeconds(2));
    awaitRecovery();

    assertThat(getFenceEpoch()).isGreaterThan(lostEpoch);
    checkCachedRows(worker);
    checkCachedRows(laterWorker);
  }

  @ParameterizedTest
  @ValueSource(ints = {2_500, 9_000})
  void restoredCoordinatorReadsFenceBeforeItRepeatsLostEpoch(int storePauseMillis) {
    worker.stop();
    Map<String, SimulatedDisk> images = createAllImages("coordinator");
    cluster
        .startApplication(
            "lost", builder -> builder.format(Format.define("lost", 1, JsonCodec.of(Amount.class))))
        .process()
        .kill();
    simulation.runFor(Duration.ofSeconds(20));
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    simulation.runFor(Duration.ofSeconds(1));
    List<SimulatedNode> storeNodes =
        cluster.getNodes().stream().filter(node -> !images.containsKey(node.getId())).toList();
    storeNodes.forEach(node -> node.getProcess().pause());
    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    simulation.schedule(
        Duration.ofMillis(storePauseMillis),
        () -> storeNodes.forEach(node -> node.getProcess().resume()));

    cluster.startApplication(
        "later", builder -> builder.format(Format.define("later", 1, JsonCodec.of(Amount.class))));
    awaitRecovery();

    assertThat(cluster.getStatus().getCommittedState().getFormatsMap())
        .containsKeys("lost", "later");
  }

  @Test
  void restartedCoordinatorsDeferOnlyStepsUntilAShardAnswers() {
    cluster.startChange(FORMAT, 2, Hold.BEFORE_SWITCH);
    cluster.runUntilPhase(FORMAT, Phase.EXPANDED);
    long epoch = getFenceEpoch();
    List<SimulatedNode> storeNodes =
        cluster.getNodes().stream()
            .filter(node -> node.getId().matches("(table|queue)-.*"))
            .toList();
    storeNodes.forEach(node -> node.getProcess().pause());
    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(10));
    cluster.getNode(cluster.getStatus().getLeaderNodeId()).restart();
    simulation.runFor(Duration.ofSeconds(10));

    new Worker<>(DUAL_BUILD);
    cluster.executeCommand(
        AdminCommand.newBuilder().setPause(PauseChange.newBuilder().setFormat(FORMAT)));
    assertThatThrownBy(() -> cluster.rollBackChange(FORMAT))
        .hasMessageContaining("waits for the fence");
    assertThat(cluster.getStatus().getCommittedState().getEpoch()).isEqualTo(epoch);

    storeNodes.forEach(node -> node.getProcess().resume());
    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    assertThat(Generations.getGeneration(getFenceEpoch())).isZero();
  }

  @Test
  void cacheReturnsNoLostRowOnceRestoredTableAnswers() {
    ReadThroughCache<Amount> cache = worker.client.getReadThroughCache(AMOUNT, "");
    simulation.awaitResult(worker.balances.putAsync("key", new Amount(1))).getOrThrow();
    Map<String, SimulatedDisk> images = createAllImages("table");
    simulation.awaitResult(worker.balances.putAsync("key", new Amount(2))).getOrThrow();
    simulation.awaitResult(cache.getAsync("key"));
    simulation.runFor(Duration.ofSeconds(15));
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));

    // Until the table answers, the cached row is the last that any caller has seen.
    assertThat(simulation.awaitResult(worker.balances.getAsync("key")))
        .isInstanceOf(ReadResult.Refusal.class);
    assertThat(simulation.awaitResult(cache.getAsync("key")).getOrThrow()).contains(new Amount(2));
    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
    sendFinishRestore();
    waitUntil(
        () -> simulation.awaitResult(worker.balances.getAsync("key")) instanceof ReadResult.Value);

    assertThat(simulation.awaitResult(cache.getAsync("key")).getOrThrow()).contains(new Amount(1));
  }

  private void restoreImages(Map<String, SimulatedDisk> images) {
    cluster.getNodes().forEach(node -> node.getProcess().kill());
    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
  }

  @Test
  void restoreOfOnlyTheCoordinatorPausesItsChangesWithoutTrustDisk() {
    cluster.startChange(FORMAT, 2, Hold.BEFORE_EXPAND);

    createAllImages("coordinator")
        .forEach(
            (nodeId, image) -> {
              RaftHost.markRestored(image, cluster.getConfig().dataDirectory().resolve(nodeId));
              cluster.getNode(nodeId).restart(image);
            });
    awaitRecovery();

    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPauseReason())
        .contains("recovered from older state");
  }

  @Test
  void workerWithoutCodecQuarantinesNoRestoredRowOfRolledBackVersion() {
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    putPaymentRows(worker);
    SimulatedDisk image = createImage("table");
    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    worker.stop();
    new Worker<>(OLD_BUILD);

    recoverFromImage("table", image);
    new Worker<>(DUAL_BUILD);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(countRecords(StoreKind.TABLE, FORMAT)).isEqualTo(Map.of(1, (long) KEY_COUNT));
  }

  @Test
  void copiedDirectoryOfOneReplicaKeepsTheGeneration() {
    for (SimulatedNode node : cluster.getNodes()) {
      RaftHost.markRestored(
          node.getDisk(), cluster.getConfig().dataDirectory().resolve(node.getId()));
      node.restart();
      awaitRecovery();
    }

    assertThat(Generations.getGeneration(getFenceEpoch())).isZero();
  }

  @Test
  void recoveredCoordinatorLearnsOfRemovedFormat() {
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    SimulatedDisk image = createImage("coordinator");
    cluster.contractChange(FORMAT);
    waitUntil(() -> getPhase() == Phase.STABLE);

    worker.stop();
    cluster.startApplication("other", builder -> builder.buildName("other").format(AMOUNT));
    cluster.executeCommand(AdminCommand.newBuilder().setRemoveFormat(FORMAT));
    // The command returns before the shards store the fence without the format.
    simulation.runFor(Duration.ofSeconds(5));

    recoverFromImage("coordinator", image);
    new Worker<>(DUAL_BUILD);

    assertThat(getPhase()).isEqualTo(Phase.STABLE);
    assertThatThrownBy(() -> new Worker<>(OLD_BUILD)).hasMessageContaining("NOT_ADMITTED");
  }

  @Test
  void restartOfEveryNodeKeepsTheGeneration() {
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      checkMessages(worker);
      cluster.getNodes().forEach(SimulatedNode::restart);
      awaitRecovery();
    }

    assertThat(Generations.getGeneration(getFenceEpoch())).isZero();
  }

  @Test
  void restoredTableThatIsCutFromTheCoordinatorAcceptsNoWrite() {
    // The other worker remembers a lost history position, so the shards refuse its writes.
    Worker<Payment> idleWorker = new Worker<>(DUAL_BUILD);
    Map<String, SimulatedDisk> images = createAllImages("table");
    checkCachedRows(worker);
    simulation.runFor(Duration.ofSeconds(2));
    simulation
        .getNetwork()
        .partitionHosts(
            cluster.getCoordinatorNodes().stream().map(SimulatedNode::getId).toList(),
            List.copyOf(images.keySet()));

    images.forEach((nodeId, image) -> cluster.getNode(nodeId).restart(image));
    assertThatThrownBy(() -> putPaymentRows(idleWorker)).hasMessageContaining("rule out a restore");
    simulation.getNetwork().healPartitions();
    finishRestore();

    checkCachedRows(worker);
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "queue"})
  void restartOfAllReplicasKeepsTheGeneration(String group) {
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      checkMessages(worker);
      createAllImages(group).keySet().forEach(nodeId -> cluster.getNode(nodeId).restart());
      awaitRecovery();
    }

    assertThat(Generations.getGeneration(getFenceEpoch())).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "queue"})
  void restoresOneStoreFromItsBackupAsTheRunbookStates(String group) {
    checkMessages(worker);
    Map<String, SimulatedDisk> images = createAllImages(group);
    checkMessages(worker);
    checkCachedRows(worker);
    images.keySet().forEach(nodeId -> cluster.getNode(nodeId).getProcess().kill());
    cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);

    images.forEach(
        (nodeId, image) -> {
          cluster.getNode(nodeId).restart(image);
          simulation.runFor(Duration.ofSeconds(3));
          trustDiskIfWaiting(nodeId);
        });
    awaitRecovery();

    checkMessages(worker);
    checkCachedRows(worker);
  }

  @Test
  void recoveredCoordinatorRebuildsALostChangeThatCanBeRolledBack() {
    putPaymentRows(worker);
    SimulatedDisk image = createImage("coordinator");
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);

    recoverFromImage("coordinator", image);

    Change change = cluster.getChangeStatus(FORMAT).getChange();
    assertThat(change.getPauseReason()).contains("recovered from older state");
    assertThat(change.getHoldsList()).containsExactly(Hold.BEFORE_CONTRACT);
    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    assertThat(countRecords(StoreKind.TABLE, FORMAT)).isEqualTo(Map.of(1, (long) KEY_COUNT));
  }

  @Test
  void recoveredCoordinatorWaitsForEveryShardAndSaysSo() {
    SimulatedDisk image = createImage("coordinator");
    runUpgrade();
    List.of("queue-1", "queue-2").forEach(id -> cluster.getNode(id).getProcess().pause());

    trustImage("coordinator", image);
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(cluster.getCoordinatorNodes())
        .anySatisfy(node -> assertThat(node.findUnreadyReason().orElse("")).contains("QUEUE"));
    assertThatThrownBy(() -> new Worker<>(OLD_BUILD)).hasMessageContaining("NOT_ADMITTED");
  }

  @Test
  void membersAnswerTheRoundsOfACoordinatorThatLostLaterTerms() {
    SimulatedDisk image = createImage("coordinator");
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      cluster.getCoordinatorNodes().forEach(SimulatedNode::restart);
      awaitRecovery();
    }
    cluster.startChange(FORMAT, 2, Hold.BEFORE_SWITCH);
    cluster.runUntilPhase(FORMAT, Phase.EXPANDED);

    recoverFromImage("coordinator", image);
    resumeChange();
    cluster.executeCommand(
        AdminCommand.newBuilder().setPromote(PromoteChange.newBuilder().setFormat(FORMAT)));
    cluster.runUntilPhase(FORMAT, Phase.MIGRATING);
  }

  @Test
  void newlyInitializedCoordinatorWritesNothingToStoresThatHoldData() {
    putPaymentRows(worker);
    runUpgrade();
    List<RecoveryState> expectedStates = listStatesWithoutPosition();

    for (SimulatedNode node : cluster.getCoordinatorNodes()) {
      SimulatedDisk disk = new SimulatedDisk();
      RaftHost.bootstrapNode(disk, cluster.getConfig().dataDirectory().resolve(node.getId()));
      node.restart(disk);
    }
    worker.process.kill();
    awaitRecovery();
    Worker<PaymentV1> oldWorker = new Worker<>(OLD_BUILD);
    WriteResult result =
        simulation.awaitResult(
            oldWorker.client.getTable(OLD_BUILD).putAsync("payment-0", new PaymentV1("bob", 1)));
    simulation.runFor(Duration.ofSeconds(15));

    assertThatThrownBy(result::getOrThrow).hasMessageContaining("CLUSTER_MISMATCH");
    assertThat(listStatesWithoutPosition()).isEqualTo(expectedStates);
    assertThat(countRecords(StoreKind.TABLE, FORMAT)).isEqualTo(Map.of(2, (long) KEY_COUNT));
  }

  /** A refused write also advances the position. */
  private List<RecoveryState> listStatesWithoutPosition() {
    return listRecoveryStates().stream()
        .map(state -> state.toBuilder().clearPosition().build())
        .toList();
  }

  private void checkContractIsKnown() {
    assertThatThrownBy(() -> new Worker<>(OLD_BUILD)).hasMessageContaining("NOT_ADMITTED");
    Worker<Payment> newWorker = new Worker<>(NEW_BUILD);
    checkMessages(newWorker);
    checkCachedRows(newWorker);
    assertThat(countRecords(StoreKind.TABLE, FORMAT)).isEqualTo(Map.of(2, (long) KEY_COUNT));
  }

  private CompletableFuture<Void> creditAccount(Message<?> message, String key) {
    return message.runOnceAsync(key, transaction -> worker.addToBalance(transaction, key, 1));
  }

  private String findKeyInShard(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(number -> "key-" + number)
        .filter(key -> cluster.getStores().getTable().getShard(key) == shard)
        .findFirst()
        .orElseThrow();
  }
}
