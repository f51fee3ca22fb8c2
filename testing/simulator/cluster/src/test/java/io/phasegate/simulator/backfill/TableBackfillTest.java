package io.phasegate.simulator.backfill;

import static io.phasegate.simulator.backfill.BackfillFixture.FORMAT;
import static io.phasegate.simulator.backfill.BackfillFixture.SWITCHED;
import static io.phasegate.simulator.backfill.BackfillFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.store.TableStore;
import io.phasegate.internal.coordinator.backfill.BackfillPolicy;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.QuarantineRequest.Action;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.store.driver.TableDriver;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.internal.store.table.TableNode;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RowWrite;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import io.phasegate.store.conformance.SimulatedStoreCluster;
import io.phasegate.store.conformance.StoreFixtures;
import io.phasegate.store.conformance.TableFixtures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backfill against the replicated table. */
class TableBackfillTest {
  private final Simulation simulation = new Simulation(1);
  private final TableStore table = startTable(simulation);
  private final BackfillFixture backfill = new BackfillFixture(simulation, table);

  @Test
  void finishesUnderWritesWithoutUndoingAnUpdateOrADelete() {
    List<String> keys = loadRows(200);
    backfill.startWorker(Carts.NEW_BUILD);
    backfill.setPolicy(new BackfillPolicy("", 100, false));
    backfill.completeStep(SWITCHED);
    Map<String, Envelope> expected = new HashMap<>();
    FormatState state = SWITCHED.getFormatsOrThrow(FORMAT);
    keys.forEach(
        key -> expected.put(key, Carts.NEW_BUILD.convert(Carts.encodeOldCart("old"), state)));
    int insertCount = 0;
    while (!backfill.isConverted()) {
      assertThat(++insertCount).isLessThan(100_000);
      Envelope written = Carts.NEW_BUILD.encode(new Carts.Cart("new" + insertCount), state, null);
      commitWrite(2, TableFixtures.createPut("new-" + insertCount, written));
      String key = keys.get(simulation.getRandom().nextInt(keys.size()));
      if (insertCount % 4 == 0) {
        boolean delete = insertCount % 8 == 0;
        commitWrite(
            2, delete ? TableFixtures.createDelete(key) : TableFixtures.createPut(key, written));
        expected.put(key, delete ? Envelope.getDefaultInstance() : written);
      }
    }
    assertThat(backfill.getProgress().getConvertedRecordCount()).isBetween(1L, (long) insertCount);
    keys.forEach(key -> assertThat(readRow(2, key)).isEqualTo(expected.get(key)));
  }

  @Test
  void keepsUpdateAndDeleteThatCommitBetweenScanAndConversion() {
    List<String> keys = loadRows(200);
    Envelope updated =
        Carts.NEW_BUILD.encode(new Carts.Cart("new"), SWITCHED.getFormatsOrThrow(FORMAT), null);
    Map<String, Envelope> expected = new HashMap<>();
    AtomicReference<SimulatedProcess> worker = new AtomicReference<>();
    worker.set(
        backfill.startWorker(
            Carts.createNewBuild(
                name -> {
                  if (expected.isEmpty()) {
                    worker.get().pause();
                    for (String key : keys) {
                      boolean delete = expected.size() % 2 == 0;
                      expected.put(key, delete ? Envelope.getDefaultInstance() : updated);
                      commitWrite(
                          2,
                          delete
                              ? TableFixtures.createDelete(key)
                              : TableFixtures.createPut(key, updated));
                    }
                    worker.get().resume();
                  }
                  return name;
                })));
    backfill.completeStep(SWITCHED);
    simulation.runFor(Duration.ofSeconds(30));

    keys.forEach(key -> assertThat(readRow(2, key)).isEqualTo(expected.get(key)));
  }

  @Test
  void quarantinesBadRowsUntilEachIsRepairedDiscardedOrRewritten() {
    List<String> keys = loadRows(500);
    commitWrite(1, TableFixtures.createPut("corrupt", StoreFixtures.createEnvelope(1, "{")));
    for (String name : List.of("throws", "grows")) {
      commitWrite(1, TableFixtures.createPut(name, Carts.encodeOldCart(name)));
    }
    backfill.startWorker(
        Carts.createNewBuild(
            name ->
                switch (name) {
                  case "throws" -> throw new IllegalStateException("unexpected name");
                  case "grows" -> "x".repeat(Limits.MAX_ENVELOPE_BYTES);
                  default -> name;
                }));
    backfill.completeStep(
        SWITCHED.toBuilder()
            .addCacheBindings(
                CacheBinding.newBuilder()
                    .setTableFormat(FORMAT)
                    .setCacheFormat(FORMAT)
                    .setKeyPrefix("c:"))
            .build());
    Map<String, QuarantinedRecord> records = new HashMap<>();
    backfill
        .waitUntilQuarantined(3)
        .forEach(
            record ->
                records.put(
                    backfill.manageQuarantine(Action.SHOW, record.getId(), "").getKey(), record));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(backfill.getProgress().getConvertedRecordCount()).isEqualTo(keys.size());
    assertThat(records.get("throws").getReason()).contains("unexpected name");
    assertThat(records.get("grows").getReason()).contains("LIMIT_EXCEEDED");
    assertThat(readRow(2, "grows")).isEqualTo(Carts.encodeOldCart("grows"));

    long corruptId = records.get("corrupt").getId();
    assertThatThrownBy(() -> backfill.manageQuarantine(Action.REPAIR, corruptId, "["))
        .hasMessageContaining("INVALID_ARGUMENT");
    assertThat(
            backfill
                .manageQuarantine(Action.REPAIR, corruptId, "{\"name\":\"repaired\"}")
                .getInvalidationsList())
        .extracting(CacheKey::getKey)
        .containsExactly("c:corrupt");
    backfill.manageQuarantine(Action.DISCARD, records.get("grows").getId(), "");
    assertThat(Carts.NEW_BUILD.decode(readRow(2, "corrupt")).owner()).isEqualTo("repaired");
    assertThat(readRow(2, "grows")).isEqualTo(Envelope.getDefaultInstance());
    assertThat(backfill.auditLog).last().asString().contains("discard", "key=grows");
    assertThat(backfill.isConverted()).isFalse();

    commitWrite(2, TableFixtures.createDelete("throws"));
    backfill.waitUntilConverted();
    assertThat(backfill.waitUntilQuarantined(0)).isEmpty();
  }

  @Test
  void haltsOnMassFailureAndConvertsAfterARetry() {
    loadRows(1500);
    SimulatedProcess defective =
        backfill.startWorker(Carts.createNewBuild(name -> name.substring(10)));
    backfill.completeStep(SWITCHED);
    simulation.runUntil(
        () -> backfill.getProgress().getThrottleReason().contains("StringIndexOutOfBounds"),
        TIMEOUT);
    defective.kill();
    backfill.startWorker(Carts.NEW_BUILD);
    backfill.manageQuarantine(Action.RETRY, 0, "");
    backfill.setPolicy(BackfillPolicy.DEFAULT);
    backfill.waitUntilConverted();
    assertThat(backfill.getProgress().getConvertedRecordCount()).isEqualTo(1500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesNoBatchThatWasConvertedBeforeARollback(boolean evicted) {
    List<String> keys = loadRows(50);
    AtomicReference<SimulatedProcess> worker = new AtomicReference<>();
    AtomicInteger conversionCount = new AtomicInteger();
    worker.set(
        backfill.startWorker(
            Carts.createNewBuild(
                name -> {
                  if ("old".equals(name) && conversionCount.incrementAndGet() == 1) {
                    // The whole rollback runs while this converter call is on the stack.
                    worker.get().pause();
                    if (evicted) {
                      backfill.evictWorkers();
                    }
                    backfill.completeStep(StoreFixtures.createState(3, 1, 1, 2));
                    backfill.waitUntilConverted();
                    backfill.adoptState(StoreFixtures.createState(4, 1, 1));
                    worker.get().resume();
                  }
                  return name;
                })));
    backfill.completeStep(SWITCHED);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(conversionCount.get()).isGreaterThan(1);
    keys.forEach(key -> assertThat(readRow(3, key)).isEqualTo(Carts.encodeOldCart("old")));
  }

  @Test
  void restoresDroppedFieldsInARollbackAndPurgesThemAfterContract() {
    String key = loadRows(300).get(0);
    backfill.startWorker(Carts.NEW_BUILD);
    backfill.completeStep(SWITCHED);
    backfill.waitUntilConverted();
    backfill.completeStep(StoreFixtures.createState(3, 1, 1, 2));
    backfill.waitUntilConverted();
    assertThat(readRow(3, key)).isEqualTo(Carts.encodeOldCart("old"));
    backfill.completeStep(StoreFixtures.createState(4, 2, 1, 2));
    backfill.waitUntilConverted();
    assertThat(readRow(4, key).getResidualsCount()).isEqualTo(1);
    backfill.completeStep(StoreFixtures.createState(5, 2, 2));
    simulation.runFor(Duration.ofSeconds(5));
    for (int shard = 0; shard < table.getShardCount(); shard++) {
      VersionCounts counts =
          simulation.awaitResult(
              table.countVersions(
                  CountVersionsRequest.newBuilder().setShard(shard).setFormat(FORMAT).build()));
      assertThat(counts.getResidualCountsOrDefault(1, 0)).isZero();
    }
  }

  private List<String> loadRows(int rowCount) {
    List<String> keys = TableFixtures.createKeys(rowCount);
    TableFixtures.createLoads(table, 1, keys, Carts.encodeOldCart("old"))
        .forEach(load -> simulation.awaitResult(table.loadRows(load)));
    return keys;
  }

  private void commitWrite(long epoch, RowWrite.Builder write) {
    simulation.awaitResult(table.commit(TableFixtures.createCommit(table, epoch, write).build()));
  }

  private Envelope readRow(long epoch, String key) {
    return simulation
        .awaitResult(table.getRow(TableFixtures.createGet(epoch, key).build()))
        .getEnvelope();
  }

  private static TableStore startTable(Simulation simulation) {
    SimulatedStoreCluster cluster =
        new SimulatedStoreCluster(
            simulation,
            StoreKind.TABLE,
            2,
            Path.of("/data"),
            SimulatedDisk::new,
            (context, disk) -> TableNode.start(context, disk, MemoryStorage::new));
    SimulatedProcess client = simulation.startProcess("client");
    return new TableDriver(
        client, new ChannelPool(client.createTransport()), cluster.getStoreConfig());
  }
}
