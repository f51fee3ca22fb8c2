package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import io.phasegate.client.cache.Cache;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.CacheStore;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.store.cache.CacheNode;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryCopyRequest;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.protocol.WriteOrder;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts and replacements of cache replicas after one of them has been silent. */
class CacheCopyTest extends AccountFixture {
  private static final List<String> KEYS =
      IntStream.range(0, 200).mapToObj(index -> "key-" + index).toList();
  private static final AccountV1 VALUE = new AccountV1(1, "");
  private static final int SKIPPED_REMOVAL_COUNT = 70_000;

  private final List<Application<AccountV1>> oldApplications =
      List.of(startApplication("reader", OLD_BUILD), startApplication("writer", OLD_BUILD));
  private final Cache<AccountV1> reader = oldApplications.get(0).client.getCache(OLD_BUILD);
  private final Cache<AccountV1> writer = oldApplications.get(1).client.getCache(OLD_BUILD);

  @ParameterizedTest
  @ValueSource(strings = {"paused", "isolated", "restartedDuringPause", "olderEntryExpires"})
  void keepsEntriesThatOneReplicaMissedBeforeItSkippedRemovals(String variant) {
    if (variant.equals("olderEntryExpires")) {
      KEYS.forEach(
          key ->
              simulation
                  .awaitResult(writer.setAsync(key, new AccountV1(0, ""), Duration.ofSeconds(15)))
                  .getOrThrow());
    }
    simulation.getNetwork().dropTraffic("writer", "cache-3");
    setEntries();
    oldApplications.get(1).process.kill();
    if (variant.equals("isolated")) {
      simulation.getNetwork().partitionHosts(List.of("cache-3"), List.of("cache-1", "cache-2"));
    } else {
      cluster.getNode("cache-1").getProcess().pause();
    }
    removeOtherKeys(/* shard= */ 2);
    if (variant.equals("restartedDuringPause")) {
      cluster.getNode("cache-2").restart();
      simulation.runFor(Duration.ofSeconds(5));
    }
    endFaults();

    restartReplicas();

    assertEntries(Optional.of(VALUE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEntriesThatOneReplicaMissedAfterItSkippedRemovals(boolean isPeerStillPaused) {
    cluster.getNode("cache-1").getProcess().pause();
    removeOtherKeys(/* shard= */ 2);
    if (!isPeerStillPaused) {
      endFaults();
    }
    simulation.getNetwork().dropTraffic("writer", "cache-3");
    cluster.getNode("cache-1").getProcess().resume();
    setEntries();
    // It would deliver its missed writes after the partition.
    oldApplications.get(1).process.kill();
    endFaults();

    restartReplicas();

    assertEntries(Optional.of(VALUE));
  }

  @Test
  void restoresNoEntryWhoseRemovalWasSkipped() {
    setEntries();
    simulation.getNetwork().partitionHosts(List.of("cache-1"), List.of("cache-2", "cache-3"));
    simulation.getNetwork().dropTraffic("writer", "cache-1");
    KEYS.forEach(key -> simulation.awaitResult(writer.deleteAsync(key)).getOrThrow());
    simulation.runFor(Duration.ofMinutes(1));
    KEYS.forEach(key -> simulation.awaitResult(writer.getAsync(key)).getOrThrow());
    removeOtherKeys(/* shard= */ 1);
    removeOtherKeys(/* shard= */ 2);
    endFaults();

    restartReplicas();

    assertEntries(Optional.empty());
  }

  @Test
  void replicaKeepsEntriesThroughReplacementsOfAnotherNode() {
    setEntries();
    simulation
        .getNetwork()
        .partitionHosts(
            List.of("cache-1"),
            List.of(
                "coordinator-1",
                "coordinator-2",
                "coordinator-3",
                "first-replacement",
                "second-replacement"));
    replaceReplica("cache-2", "first-replacement");
    simulation.runFor(Duration.ofSeconds(2));
    replaceReplica("cache-2", "second-replacement");
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getNetwork().healPartitions();
    // The replica learns both generations before the replacement can copy from it.
    simulation.getNetwork().partitionHosts(List.of("cache-1"), List.of("second-replacement"));
    simulation.runFor(Duration.ofSeconds(15));

    endFaults();

    assertEntries(Optional.of(VALUE));
  }

  @Test
  void replacementWaitsUntilEarlierOneHasCopied() {
    setEntries();
    simulation.getNetwork().partitionHosts(List.of("new-1"), List.of("cache-3"));
    replaceReplica("cache-1", "new-1");
    simulation.runFor(Duration.ofSeconds(2));

    assertThatThrownBy(() -> replaceReplica("cache-2", "new-2"))
        .hasMessageContaining("nodeId=cache-1 is still copying");

    endFaults();
    replaceReplica("cache-2", "other-2");
    simulation.runFor(Duration.ofMillis(100));
    replaceReplica("cache-3", "new-3");
    simulation.runFor(Duration.ofSeconds(5));
    assertEntries(Optional.of(VALUE));
  }

  @ParameterizedTest
  @ValueSource(strings = {"new-1", "cache-2"})
  void replacementWaitsForCopyThatSlowReplicaReports(String slowHost) {
    setEntries();
    simulation.getNetwork().partitionHosts(List.of("new-1"), List.of("cache-3"));
    SimulatedNode copying = replaceReplica("cache-1", "new-1");
    startReplacement("cache-2", "new-2");
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedProcess slow =
        (slowHost.equals("new-1") ? copying : cluster.getNode(slowHost)).getProcess();
    slow.pause();
    simulation.startProcess("timer").schedule(Duration.ofMillis(2_500), slow::resume);

    assertThatThrownBy(() -> runReplaceCommand("cache-2", "new-2"))
        .hasMessageContaining("nodeId=cache-1 is still copying");
  }

  @Test
  void restartedReplicaWaitsForRunningPeerBehindRejectingFirewall() {
    setEntries();
    simulation.getNetwork().rejectTraffic("cache-2", "cache-1");

    cluster.getNode("cache-2").restart();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNode("cache-2").isReady()).isFalse();
    endFaults();
    restartNode("cache-3");
    assertEntries(Optional.of(VALUE));
  }

  @Test
  void restartedReplicaWaitsForRunningPeersThatAreAllBehindRejectingFirewall() {
    setEntries();
    List.of("cache-1", "cache-3")
        .forEach(host -> simulation.getNetwork().rejectTraffic("cache-2", host));

    cluster.getNode("cache-2").restart();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNode("cache-2").isReady()).isFalse();
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getNode("cache-2").isReady()).isFalse();
  }

  @Test
  void restartedReplicaWaitsForRunningPeerThatRejectsBothOthers() {
    setEntries();
    List.of("cache-1", "cache-2")
        .forEach(host -> simulation.getNetwork().rejectTraffic(host, "cache-3"));

    cluster.getNode("cache-2").restart();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNode("cache-2").isReady()).isFalse();
    endFaults();
    restartReplicas();
    assertEntries(Optional.of(VALUE));
  }

  @Test
  void restartedReplicaWaitsForRunningPeerThatRejectsTheCoordinatorToo() {
    setEntries();
    for (String host :
        List.of("cache-1", "cache-2", "coordinator-1", "coordinator-2", "coordinator-3")) {
      simulation.getNetwork().rejectTraffic(host, "cache-3");
      simulation.getNetwork().rejectTraffic("cache-3", host);
    }
    cluster.getNode("cache-2").restart();
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getNode("cache-2").isReady()).isFalse();

    cluster.executeCommand(
        AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setInstance("cache-3")));
    simulation.runUntil(cluster.getNode("cache-2")::isReady, Duration.ofSeconds(5));
  }

  @Test
  void restartedReplicaWithStoppedPeerKeepsServingWhenCoordinatorIsLost() {
    cluster.getNode("cache-3").getProcess().kill();
    restartNode("cache-2");

    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNode("cache-2").isReady()).isTrue();
    assertEntries(Optional.empty());
  }

  @Test
  void peerRefusesNoSenderWhileNeitherOfItsAddressesAnswers() {
    cluster.getNode("cache-1").getProcess().pause();
    RpcChannel channel =
        simulation
            .startProcess("sender")
            .createTransport()
            .openChannel(new Address("cache-2", 7000));
    EntryCopyRequest request =
        EntryCopyRequest.newBuilder().setNodeId("cache-1").setAddress("alias-1:7000").build();

    for (int callCount = 0; callCount < 10; callCount++) {
      assertThatThrownBy(
              () ->
                  simulation.awaitResult(
                      channel.call(CacheMethods.LIST_KEYS, request, Duration.ofSeconds(1))))
          .hasMessageContaining("needs an answer from address=alias-1:7000");
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  /** For the peers, it could be the member under another spelling of its address. */
  @Test
  void replicaAtUnknownAddressIsUnreadyWhileItsPeersReachNeitherAddress() {
    setEntries();
    cluster.getNode("cache-1").getProcess().kill();
    List.of("cache-2", "cache-3")
        .forEach(host -> simulation.getNetwork().rejectTraffic(host, "alias-1"));

    SimulatedNode started = startReplacement("cache-1", "alias-1");
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(started.isReady()).isFalse();
    endFaults();
    assertThat(started.isReady()).isTrue();
  }

  @Test
  void refusesReplacementWhoseFileHasTheLaterMoves() {
    setEntries();
    Map<String, String> hosts = Map.of("cache-1", "new-1", "cache-2", "new-2", "cache-3", "new-3");
    List.of("cache-1", "cache-2", "cache-3").forEach(nodeId -> startReplacement(nodeId, hosts));

    assertThatThrownBy(() -> runReplaceCommand("cache-1", "new-1"))
        .hasMessageContaining("has nodeId=cache-2 at address=new-2:7000");
    assertEntries(Optional.of(VALUE));
  }

  @Test
  void refusesReplacementThatHasCopiedFromOtherWaitingReplacements() {
    setEntries();
    Map<String, String> hosts = Map.of("cache-1", "new-1", "cache-2", "new-2", "cache-3", "new-3");
    List.of("cache-1", "cache-2", "cache-3").forEach(nodeId -> startReplacement(nodeId, hosts));
    simulation.runFor(Duration.ofSeconds(5));
    startReplacement("cache-1", "other-1");
    runReplaceCommand("cache-1", "other-1");
    simulation.runFor(Duration.ofSeconds(5));

    assertThatThrownBy(() -> runReplaceCommand("cache-2", "new-2"))
        .hasMessageContaining("has nodeId=cache-3 at address=new-3:7000");
    assertEntries(Optional.of(VALUE));
  }

  @Test
  void refusesLastReplacementThatHasCopiedFromOtherWaitingReplacements() {
    setEntries();
    Map<String, String> hosts = Map.of("cache-1", "new-1", "cache-2", "new-2", "cache-3", "new-3");
    List.of("cache-1", "cache-2", "cache-3").forEach(nodeId -> startReplacement(nodeId, hosts));
    simulation.runFor(Duration.ofSeconds(5));
    for (int number = 1; number <= 2; number++) {
      replaceReplica("cache-" + number, "other-" + number);
      simulation.runFor(Duration.ofSeconds(5));
    }

    assertThatThrownBy(() -> runReplaceCommand("cache-3", "new-3"))
        .hasMessageContaining("has copied from nodes outside the group");
  }

  @Test
  void keepsEntriesIfFileOfReplacementHasOneLaterMove() {
    setEntries();
    Map<String, String> hosts = Map.of("cache-1", "new-1", "cache-2", "new-2");
    List.of("cache-1", "cache-2").forEach(nodeId -> startReplacement(nodeId, hosts));

    runReplaceCommand("cache-1", "new-1");
    simulation.runFor(Duration.ofSeconds(5));

    assertThatThrownBy(() -> runReplaceCommand("cache-2", "new-2")).hasMessageContaining("copy");
    assertEntries(Optional.of(VALUE));
  }

  @Test
  void keepsEntriesThroughMovesWhoseFilesHaveTheEarlierOnes() {
    setEntries();
    Map<String, String> hosts = new HashMap<>();

    for (int number = 1; number <= 3; number++) {
      String nodeId = "cache-" + number;
      hosts.put(nodeId, "new-" + number);
      startReplacement(nodeId, hosts);
      runReplaceCommand(nodeId, "new-" + number);
      simulation.runFor(Duration.ofSeconds(2));
      cluster.getNode(nodeId).getProcess().kill();
    }

    assertEntries(Optional.of(VALUE));
  }

  @Test
  void replacementAcknowledgesNoInvalidationBeforeTheCommand() {
    startReplacement("cache-1", "new-1");
    RpcChannel channel =
        simulation.startProcess("edited").createTransport().openChannel(new Address("new-1", 7000));
    EntryBatch.Builder batch = EntryBatch.newBuilder();
    batch
        .addCommandsBuilder()
        .setKind(EntryCommand.Kind.INVALIDATE)
        .setFormat(FORMAT)
        .setKey(ByteString.copyFromUtf8("key"));

    assertThatThrownBy(
            () ->
                simulation.awaitResult(
                    channel.call(CacheMethods.RUN_BATCH, batch.build(), Duration.ofSeconds(1))))
        .hasMessageContaining("phasegate cache replace cache-1 new-1:7000");
    assertThat(cluster.getNodes()).allMatch(SimulatedNode::isReady);
  }

  /** A coordinator with the edited cluster file sends its fences to the replacement. */
  @Test
  void replacementConfirmsNoFenceBeforeTheCommand() {
    startReplacement("cache-1", "new-1");
    RpcChannel channel =
        simulation.startProcess("edited").createTransport().openChannel(new Address("new-1", 7000));

    assertThatThrownBy(
            () ->
                simulation.awaitResult(
                    channel.call(
                        CacheMethods.CHECK_FENCE_RECOVERABLE,
                        UInt64Value.of(1),
                        Duration.ofSeconds(1))))
        .hasMessageContaining("phasegate cache replace cache-1 new-1:7000");
  }

  @Test
  void peersOfLostReplicaAreUnreadyWhileItsReplacementWaitsForTheCommand() {
    setEntries();
    cluster.getNode("cache-1").getProcess().kill();
    SimulatedNode replacement = startReplacement("cache-1", "new-1");

    simulation.runUntil(replacement::isReady, Duration.ofSeconds(5));
    assertThat(List.of("cache-2", "cache-3"))
        .allMatch(
            id -> cluster.getNode(id).findUnreadyReason().orElse("").contains("cache replace"));
    runReplaceCommand("cache-1", "new-1");
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(List.of(replacement, cluster.getNode("cache-2"), cluster.getNode("cache-3")))
        .allMatch(SimulatedNode::isReady);
    List.of("cache-2", "cache-3").forEach(this::restartNode);
    assertEntries(Optional.of(VALUE));
  }

  @Test
  void copiesConvertedEntryInsteadOfThatOfReplicaWhichMissedContract() {
    Cache<AccountV2> cache = startCache("dual", DUAL_BUILD);
    setEntries();
    oldApplications.forEach(Application::stop);
    simulation.getNetwork().dropTraffic("dual", "cache-1");
    cluster.getNode("cache-1").getProcess().pause();
    simulation.runFor(Duration.ofSeconds(30));
    cluster.executeCommand(
        AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setInstance("cache-1")));
    runUpgrade();
    endFaults();

    List.of("cache-2", "cache-3").forEach(this::restartNode);

    assertThat(KEYS.stream().map(key -> simulation.awaitResult(cache.getAsync(key)).getOrThrow()))
        .containsOnly(Optional.of(new AccountV2(1, "")));
  }

  @Test
  void restartOfPeerRaisesCopyEpochOfCounts() {
    long earlierEpoch = countVersions(/* shard= */ 1).getCopyEpoch();

    restartNode("cache-1");

    assertThat(countVersions(/* shard= */ 1).getCopyEpoch()).isGreaterThan(earlierEpoch);
  }

  private VersionCounts countVersions(int shard) {
    return simulation.awaitResult(
        cluster
            .getStores()
            .getCache()
            .countVersions(
                CountVersionsRequest.newBuilder().setShard(shard).setFormat(FORMAT).build()));
  }

  private void setEntries() {
    KEYS.forEach(key -> simulation.awaitResult(writer.setAsync(key, VALUE)).getOrThrow());
    simulation.runFor(Duration.ofMillis(10));
  }

  private void assertEntries(Optional<AccountV1> expected) {
    assertThat(KEYS.stream().map(key -> simulation.awaitResult(reader.getAsync(key)).getOrThrow()))
        .containsOnly(expected);
  }

  /** Deletes keys of nearly every hash slot, with an order above those of {@link #KEYS}. */
  private void removeOtherKeys(int shard) {
    EntryCommand.Builder command =
        EntryCommand.newBuilder()
            .setKind(EntryCommand.Kind.RESERVE)
            .setHeader(
                RequestHeader.newBuilder()
                    .setEpoch(cluster.getStatus().getCommittedState().getEpoch()))
            .setFormat(FORMAT)
            .setKey(ByteString.copyFromUtf8("other"));
    WriteOrder order =
        runBatch(EntryBatch.newBuilder().setShard(shard).addCommands(command))
            .get(0)
            .getReservedOrder();
    command.setKind(EntryCommand.Kind.DELETE).setOrder(order.toBuilder().setSequence(10_000));
    for (int index = 0; index < SKIPPED_REMOVAL_COUNT; ) {
      EntryBatch.Builder batch = EntryBatch.newBuilder().setShard(shard);
      while (batch.getCommandsCount() < CacheStore.MAX_COMMAND_COUNT) {
        batch.addCommands(command.setKey(ByteString.copyFromUtf8("other-" + index++)));
      }
      assertThat(runBatch(batch)).noneMatch(EntryReply::hasFailure);
    }
    simulation.runFor(Duration.ofSeconds(8));
  }

  private List<EntryReply> runBatch(EntryBatch.Builder batch) {
    return simulation
        .awaitResult(cluster.getStores().getCache().runBatch(batch.build()))
        .getRepliesList();
  }

  private void endFaults() {
    cluster.getNode("cache-1").getProcess().resume();
    simulation.getNetwork().healPartitions();
    simulation.runFor(Duration.ofSeconds(15));
  }

  private void restartReplicas() {
    List.of("cache-2", "cache-1", "cache-3").forEach(this::restartNode);
  }

  private void restartNode(String nodeId) {
    cluster.getNode(nodeId).restart();
    simulation.runUntil(cluster.getNode(nodeId)::isReady, Duration.ofSeconds(5));
  }

  private SimulatedNode replaceReplica(String nodeId, String host) {
    SimulatedNode node = startReplacement(nodeId, host);
    runReplaceCommand(nodeId, host);
    return node;
  }

  private SimulatedNode startReplacement(String nodeId, String host) {
    return startReplacement(nodeId, Map.of(nodeId, host));
  }

  private SimulatedNode startReplacement(String nodeId, Map<String, String> hostsByNodeId) {
    ClusterConfig config = cluster.getConfig();
    StoreConfig cache = config.getStore(StoreKind.CACHE);
    NodeConfig replacement =
        new NodeConfig(nodeId, new Address(hostsByNodeId.get(nodeId), 7000), 0);
    List<NodeConfig> nodes =
        cache.nodes().stream()
            .map(
                node ->
                    hostsByNodeId.containsKey(node.id())
                        ? new NodeConfig(
                            node.id(), new Address(hostsByNodeId.get(node.id()), 7000), 0)
                        : node)
            .toList();
    SimulatedNode started =
        new SimulatedNode(
            simulation,
            new ClusterConfig(
                config.name(),
                config.dataDirectory(),
                null,
                config.coordinator(),
                Map.of(
                    StoreKind.CACHE, new StoreConfig(cache.type(), 1, 3, nodes, cache.options()))),
            replacement,
            (context, disk) -> CacheNode.start(context));
    simulation.runFor(Duration.ofSeconds(1));
    return started;
  }

  private void runReplaceCommand(String nodeId, String host) {
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setReplaceCacheReplica(
                ReplaceCacheReplica.newBuilder()
                    .setNodeId(nodeId)
                    .setAddress(new Address(host, 7000).toString())));
  }
}
