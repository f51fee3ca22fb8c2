package io.phasegate.internal.store.cache;

import static io.phasegate.store.conformance.StoreFixtures.createConversion;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static io.phasegate.store.conformance.StoreFixtures.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.internal.store.driver.StoredGroups;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import io.phasegate.store.conformance.CacheConformance;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three replicas with no coordinator running. */
class CacheNodeTest extends CacheConformance {
  private final Simulation simulation = new Simulation(1);
  private final StoreConfig config =
      new StoreConfig(
          StoreConfig.BUILT_IN,
          1,
          3,
          Stream.of("a", "b", "c").map(CacheNodeTest::createNode).toList(),
          JsonNodeFactory.instance.objectNode().put("maxMebibytes", 4));
  private final SimulatedProcess[] processes = new SimulatedProcess[3];
  private final SimulatedProcess clientProcess = simulation.startProcess("client");
  private final CacheStore store =
      new CacheDriver(clientProcess, new ChannelPool(clientProcess.createTransport()), config);

  @BeforeEach
  void startNodes() {
    IntStream.range(0, 3)
        .forEach(
            shard ->
                startNode(shard)
                    .recovery
                    .applyStart(new ReplicaStart(FleetState.getDefaultInstance(), 1)));
    advanceTime(Duration.ofSeconds(1));
  }

  @Override
  protected CacheStore getStore() {
    return store;
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.awaitResult(future);
  }

  @Override
  protected void restartReplica() {
    processes[0].kill();
    startNode(0);
    advanceTime(Duration.ofSeconds(5));
  }

  @Override
  protected void advanceTime(Duration duration) {
    simulation.runFor(duration);
  }

  @Test
  void convertsPackedRecordsOnEveryReplica() {
    raiseFence(1, 1, 1);
    IntStream.range(0, 50)
        .forEach(index -> awaitResult(writeRecord(1, "key" + index, createEnvelope(1, "old"))));
    raiseFence(3, 2, 1, 2);
    ScanRequest scan = createScan(3, 0, 2).setMaxBytes(1 << 20).build();
    ScanResponse parsed = awaitResult(store.scanRecords(scan));

    ScanResponse packed =
        awaitResult(store.scanRecords(scan.toBuilder().setAcceptsStoredGroups(true).build()));
    ConvertRequest request = createConversion(scan, parsed);
    ByteString records =
        ConvertRequest.newBuilder().addAllRecords(request.getRecordsList()).build().toByteString();
    ConvertRequest.Builder packedRequest = request.toBuilder().clearRecords();
    assertFailure(
        store.convertRecords(packedRequest.setPackedRecords(records.substring(0, 5)).build()),
        ErrorCode.INVALID_ARGUMENT);
    awaitResult(store.convertRecords(packedRequest.setPackedRecords(records).build()));
    simulation.runFor(Duration.ofMillis(100));

    assertThat(packed.getRecordsList()).isEmpty();
    assertThat(StoredGroups.listRecords(packed)).hasSize(50).isEqualTo(parsed.getRecordsList());
    assertThat(countRecords()).containsOnlyKeys(2);
  }

  @Test
  void refusesRestOfBatchOnceItsRepliesHaveFourMebibytes() {
    raiseFence(1, 1, 1);
    awaitResult(writeRecord(2, "key", createEnvelope(1, "x".repeat(500_000))));
    EntryBatch.Builder batch = EntryBatch.newBuilder();
    IntStream.range(0, 20)
        .forEach(index -> batch.addCommands(createCommand(EntryCommand.Kind.READ)));

    List<EntryReply> replies = awaitResult(store.runBatch(batch.build())).getRepliesList();

    assertThat(replies.subList(0, 9)).allMatch(reply -> reply.getSerializedSize() > 500_000);
    assertThat(replies.subList(9, 20))
        .allMatch(reply -> reply.getFailure().getCode() == ErrorCode.OVERLOADED);
  }

  @Test
  void answersNothingAfterRestartUntilEveryPeerReportsItsFence() {
    raiseFence(1, 1, 1);
    for (int shard : List.of(0, 1)) {
      awaitResult(
          store.raiseFence(
              RaiseFenceRequest.newBuilder()
                  .setShard(shard)
                  .setState(createState(4, 2, 2))
                  .build()));
    }
    processes[1].pause();
    restartReplica();
    assertFailure(writeRecord(1, "key", createEnvelope(1, "1")), ErrorCode.UNAVAILABLE);
    processes[1].resume();
    advanceTime(Duration.ofSeconds(5));
    assertFailure(writeRecord(1, "key", createEnvelope(1, "1")), ErrorCode.STALE_EPOCH);
  }

  @Test
  void evictsUnusedEntriesAtSizeLimit() {
    raiseFence(1, 1, 1);
    Envelope kibibyte = createEnvelope(1, "1".repeat(1024));
    awaitResult(writeRecord(1, "key", kibibyte));
    for (int index = 0; index < 10_000; index++) {
      awaitResult(writeRecord(1, "cold-" + index, kibibyte));
      assertThat(awaitResult(sendRead(1, 1)).getRevision()).isPositive();
    }
    assertThat(countRecords().get(1)).isBetween(2000L, 4096L);
  }

  @Test
  void refusesInvalidationUnderSealedReplicaMap() {
    FleetState sealed =
        createState(2, 1, 1).toBuilder()
            .setCacheReplicaMap(CacheReplicaMap.newBuilder().setSealed(true))
            .build();
    awaitResult(store.raiseFence(RaiseFenceRequest.newBuilder().setState(sealed).build()));
    EntryCommand.Builder invalidation = createCommand(EntryCommand.Kind.INVALIDATE);
    assertFailure(sendCommand(invalidation), ErrorCode.STALE_REPLICA_MAP);
    awaitResult(sendCommand(invalidation.setGeneration(1)));
  }

  @Test
  void permitsCoordinatorOnlyToInvalidate() {
    assertThat(CacheMethods.RUN_BATCH.allowedRoles()).contains(Role.COORDINATOR);
    EntryBatch.Builder batch =
        EntryBatch.newBuilder().addCommands(createCommand(EntryCommand.Kind.INVALIDATE));
    BatchHandler.checkPermission(Role.COORDINATOR::equals, batch.build());

    batch.addCommands(createCommand(EntryCommand.Kind.READ));

    BatchHandler.checkPermission(Role.APPLICATION::equals, batch.build());
    assertThatThrownBy(() -> BatchHandler.checkPermission(Role.COORDINATOR::equals, batch.build()))
        .hasMessageContaining("PERMISSION_DENIED");
  }

  @Test
  void refusesOversizedKeyAndValue() {
    raiseFence(1, 1, 1);
    assertFailure(
        writeRecord(1, "k".repeat(Limits.MAX_KEY_BYTES + 1), createEnvelope(1, "1")),
        ErrorCode.LIMIT_EXCEEDED);
    assertFailure(
        writeRecord(1, "key", createEnvelope(1, "1".repeat(Limits.MAX_ENVELOPE_BYTES))),
        ErrorCode.LIMIT_EXCEEDED);
    assertThat(countRecords()).isEmpty();
  }

  private CacheNode startNode(int shard) {
    NodeConfig node = config.nodes().get(shard);
    SimulatedProcess process = simulation.startProcess(node.id());
    processes[shard] = process;
    return process.startNode(createCluster(config), node, CacheNode::start);
  }

  static ClusterConfig createCluster(StoreConfig cache) {
    return new ClusterConfig(
        "test",
        Path.of("unused"),
        null,
        new CoordinatorConfig(List.of(createNode("coordinator")), Duration.ofSeconds(10)),
        Map.of(StoreKind.CACHE, cache));
  }

  static NodeConfig createNode(String id) {
    return new NodeConfig(id, new Address(id, 7000), 0);
  }
}
