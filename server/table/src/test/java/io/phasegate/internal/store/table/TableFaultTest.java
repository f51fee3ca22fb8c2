package io.phasegate.internal.store.table;

import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createState;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createDelete;
import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createKeys;
import static io.phasegate.store.conformance.TableFixtures.createLoads;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.CommitResponse.Outcome;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RowWrite;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedNetwork;
import io.phasegate.simulator.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableFaultTest extends SimulatedTableFixture {
  private static final Envelope OLD_ROW = createEnvelope(1, "1".repeat(200));

  @Test
  void refusesDelayedWriteAfterFailoverAndAfterFullRestart(@TempDir Path directory) {
    table = SimulatedTable.startOnRocksDb(directory);
    raiseFence(1, 1, 1);
    CommitRequest delayed = createCommit(table.driver, 1, createPut("a", OLD_ROW)).build();
    raiseFence(4, 2, 2);
    assertFailure(table.driver.commit(delayed), ErrorCode.STALE_EPOCH);

    for (NodeConfig node : table.getReplicas("a")) {
      table.cluster.stopNode(node);
      assertFailure(table.driver.commit(delayed), ErrorCode.STALE_EPOCH);
      table.cluster.startNode(node);
      table.cluster.waitUntilReady();
    }
    table.getReplicas("a").forEach(table.cluster::stopNode);
    table.getReplicas("a").forEach(table.cluster::startNode);
    assertFailure(table.driver.commit(delayed), ErrorCode.STALE_EPOCH);
    assertThat(countRecords()).isEmpty();
  }

  @Test
  void recoversWithoutRestartOnceStorageAcceptsWritesAgain() {
    AtomicBoolean diskFull = new AtomicBoolean();
    table =
        SimulatedTable.startOnEngine(
            1,
            (disk, directory) ->
                failWritesWhile(diskFull::get, new MemoryStorage(disk, directory)));
    raiseFence(1, 1, 1);
    long revision = awaitResult(commit(1, createPut("a", OLD_ROW))).getRevision();

    diskFull.set(true);
    commit(1, createPut("{a}large", createEnvelope(1, "1".repeat(100_000))));
    table.simulation.runFor(Duration.ofSeconds(1));
    CompletableFuture<CommitResponse> delete =
        commit(1, createDelete("a").setExpectedRevision(revision));
    table.simulation.runFor(Duration.ofSeconds(7));
    assertThat(delete).isNotDone();
    diskFull.set(false);

    assertThat(awaitResult(delete).getOutcome()).isEqualTo(Outcome.COMMITTED);
    table.cluster.waitUntilReady();
  }

  @Test
  void nodeWhoseDatabaseCannotOpenAnswersSurveysAndThenRejoins(@TempDir Path directory)
      throws IOException {
    table = SimulatedTable.startOnRocksDb(directory);
    raiseFence(1, 1, 1);
    awaitResult(commit(1, createPut("a", OLD_ROW)));
    List<NodeConfig> replicas = table.getReplicas("a");
    table.cluster.stopNode(replicas.get(0));
    // RocksDB fails to open without its lock file, as it does on a full disk.
    Path lockFile =
        directory.resolve(replicas.get(0).id() + "/shards/" + table.driver.getShard("a") + "/LOCK");
    Files.delete(lockFile);
    Files.createDirectory(lockFile);

    table.cluster.startNode(replicas.get(0));
    table.cluster.stopNode(replicas.get(1));
    table.cluster.startNode(replicas.get(1));

    awaitResult(commit(1, createPut("{a}b", OLD_ROW)));
    assertThat(table.cluster.findUnreadyReason(replicas.get(0)).orElse(""))
        .contains("storage failed", "LOCK");
    Files.delete(lockFile);
    table.cluster.waitUntilReady();
    table.cluster.stopNode(replicas.get(2));
    assertThat(countRecords()).isEqualTo(Map.of(1, 2L));
  }

  @Test
  void leaderWithFullDiskFailsOverAndThenCatchesUp() {
    AtomicReference<Disk> fullDisk = new AtomicReference<>();
    table =
        SimulatedTable.startOnEngine(
            1,
            (disk, directory) ->
                failWritesWhile(
                    () -> disk.equals(fullDisk.get()), new MemoryStorage(disk, directory)));
    raiseFence(1, 1, 1);
    table.cluster.waitUntilReady();
    List<NodeConfig> replicas = table.getReplicas("a");
    Envelope large = createEnvelope(1, "1".repeat(100_000));

    fullDisk.set(table.cluster.getDisk(replicas.get(0)));
    for (int index = 0; index < 20; index++) {
      assertThat(awaitResult(commit(1, createPut("{a}" + index, large))).getOutcome())
          .isEqualTo(Outcome.COMMITTED);
      table.simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(table.cluster.findUnreadyReason(replicas.get(0)))
        .get()
        .asString()
        .contains("No space left");
    fullDisk.set(null);
    table.cluster.waitUntilReady();
    table.cluster.killNode(replicas.get(1));

    awaitResult(commit(1, createPut("a", OLD_ROW)));
    assertThat(countRecords()).isEqualTo(Map.of(1, 21L));
  }

  @Test
  void starvedLeaderDelaysNoWriteAfterThreeSeconds() {
    table = SimulatedTable.startInMemory(1);
    raiseFence(1, 1, 1);
    SimulatedProcess leader = table.cluster.getProcess(table.getReplicas("a").get(0));

    for (int cycle = 0; cycle < 200; cycle++) {
      leader.pause();
      CompletableFuture<CommitResponse> write = commit(1, createPut("a", OLD_ROW));
      table.simulation.runFor(Duration.ofMillis(80));
      if (cycle >= 30) {
        assertThat(write).as("cycle=" + cycle).isCompleted();
      }
      leader.resume();
      table.simulation.runFor(Duration.ofMillis(20));
    }
  }

  private static KeyValueStorage failWritesWhile(
      BooleanSupplier diskFull, KeyValueStorage storage) {
    return (KeyValueStorage)
        Proxy.newProxyInstance(
            KeyValueStorage.class.getClassLoader(),
            new Class<?>[] {KeyValueStorage.class},
            (proxy, method, arguments) -> {
              if (diskFull.getAsBoolean() && List.of("write", "flush").contains(method.getName())) {
                throw new UncheckedIOException(new IOException("No space left on device"));
              }
              return method.invoke(storage, arguments);
            });
  }

  @Test
  void refusesStaleWriteWithoutRoundTripToFollowers() {
    table = SimulatedTable.startInMemory(1);
    raiseFence(2, 1, 1);
    awaitResult(commit(2, createPut("a", OLD_ROW)));
    List<String> hosts = table.getReplicas("a").stream().map(NodeConfig::id).toList();
    SimulatedNetwork network = table.simulation.getNetwork();
    network.partitionHosts(hosts.subList(0, 1), hosts.subList(1, 3));
    network.partitionHosts(hosts.subList(1, 2), hosts.subList(2, 3));

    assertFailure(commit(1, createPut("a", OLD_ROW)), ErrorCode.STALE_EPOCH);
  }

  @Test
  void acknowledgesRetryOfCommittedWriteAfterFenceRose() {
    table = SimulatedTable.startInMemory(1);
    raiseFence(1, 1, 1);
    long revision = awaitResult(commit(1, createPut("a", OLD_ROW))).getRevision();
    SimulatedNetwork network = table.simulation.getNetwork();
    table
        .getReplicas("a")
        .forEach(node -> network.dropTraffic(node.id(), SimulatedTable.CLIENT_HOST));
    CompletableFuture<CommitResponse> delete =
        commit(1, createDelete("a").setExpectedRevision(revision));
    table.simulation.runFor(Duration.ofMillis(100));
    table.driver.raiseFence(
        RaiseFenceRequest.newBuilder()
            .setShard(table.driver.getShard("a"))
            .setState(createState(2, 1, 1, 2))
            .build());
    table.simulation.runFor(Duration.ofMillis(100));
    network.healPartitions();

    assertThat(countVersions(table.driver.getShard("a")).getFenceEpoch()).isEqualTo(2);
    assertThat(delete).isNotDone();
    assertThat(awaitResult(delete).getOutcome()).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void copiesRowsAndCountsToNodeWithEmptyDisk(@TempDir Path directory) {
    table = SimulatedTable.startOnRocksDb(directory);
    raiseFence(1, 1, 1);
    loadRows(2000);
    for (NodeConfig node : table.getReplicas("a")) {
      table.cluster.stopNode(node);
      table.cluster.getDisk(node).deleteRecursively(directory.resolve(node.id()));
      table.cluster.startNode(node);
      table.cluster.waitUntilReady();
    }
    assertThat(countRecords()).isEqualTo(Map.of(1, 2000L));
    assertThat(listRecords(1)).hasSize(2000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void matchesModelThroughConversionsPowerLossAndNetworkFaults(long seed) {
    table = SimulatedTable.startInMemory(seed);
    raiseFence(1, 1, 1, 2);
    loadRows(400);
    Map<String, ByteString> expectedPayloads = new HashMap<>();
    createKeys(400).forEach(key -> expectedPayloads.put(key, OLD_ROW.getPayload()));
    table.simulation.getNetwork().setFaultRates(0.01, 0.05, 0.05);

    for (long epoch = 2; epoch < 12; epoch++) {
      int version = epoch % 2 == 0 ? 2 : 1;
      raiseFence(epoch, version, 1, 2);
      for (ConvertRequest conversion : prepareConversions(epoch, version)) {
        writeRandomRow(epoch, version, expectedPayloads);
        CompletableFuture<ConvertResponse> response = table.driver.convertRecords(conversion);
        if (table.simulation.getRandom().nextInt(8) == 0) {
          restartRandomNodeAfterPowerLoss();
        }
        awaitResult(response);
      }
      assertThat(countRecords()).isEqualTo(Map.of(version, (long) expectedPayloads.size()));
    }
    for (String key : createKeys(450)) {
      assertThat(
              awaitResult(table.driver.getRow(createGet(12, key).build()))
                  .getEnvelope()
                  .getPayload())
          .as(key)
          .isEqualTo(expectedPayloads.getOrDefault(key, ByteString.EMPTY));
    }
  }

  private void writeRandomRow(long epoch, int version, Map<String, ByteString> expectedPayloads) {
    SplittableRandom random = table.simulation.getRandom();
    String key = "key-" + random.nextInt(450);
    RowWrite.Builder write =
        random.nextInt(3) == 0
            ? createDelete(key)
            : createPut(key, createEnvelope(version, Long.toString(random.nextLong())));
    write.setExpectedRevision(
        awaitResult(table.driver.getRow(createGet(epoch, key).build())).getRevision());
    // A retry that was applied again would conflict with its own first attempt.
    assertThat(awaitResult(commit(epoch, write)).getOutcome()).isEqualTo(Outcome.COMMITTED);
    expectedPayloads.compute(
        key, (unused, payload) -> write.hasPut() ? write.getPut().getPayload() : null);
  }

  private void restartRandomNodeAfterPowerLoss() {
    SplittableRandom random = table.simulation.getRandom();
    NodeConfig node = table.getReplicas("a").get(random.nextInt(3));
    table.simulation.runFor(Duration.ofNanos(random.nextLong(2_000_000)));
    table.cluster.killNode(node);
    ((SimulatedDisk) table.cluster.getDisk(node)).losePower(random);
    table.cluster.startNode(node);
    table.cluster.waitUntilReady();
  }

  private void loadRows(int rowCount) {
    createLoads(table.driver, 1, createKeys(rowCount), OLD_ROW)
        .forEach(request -> awaitResult(table.driver.loadRows(request)));
  }
}
