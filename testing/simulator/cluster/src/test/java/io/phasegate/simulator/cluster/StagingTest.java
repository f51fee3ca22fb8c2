package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.BackfillProgress;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ContractChange;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.PauseChange;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PhaseTransition;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.internal.protocol.RollbackChange;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecordSelection;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Staged changes of a format that loses a field in each conversion. */
class StagingTest {
  record ItemV1(long id, String onlyV1) {}

  record ItemV2(long id, String onlyV2) {}

  record ItemV3(long id) {}

  private static final String FORMAT = "item";
  private static final int ROW_COUNT = 100;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Format<ItemV1> OLD_BUILD =
      Format.define(FORMAT, 1, JsonCodec.of(ItemV1.class));
  private static final Format<ItemV2> DUAL_BUILD = createDualBuild(item -> "derived");
  private static final Format<ItemV2> NEW_BUILD =
      Format.define(FORMAT, 2, JsonCodec.of(ItemV2.class));
  private static final Format<ItemV3> CHAINED_BUILD =
      DUAL_BUILD.addVersion(
          3,
          JsonCodec.of(ItemV3.class),
          item -> new ItemV3(item.id()),
          item -> new ItemV2(item.id(), ""));

  private final Simulation simulation = new Simulation(1);

  /** The log is short, so that a replica that was down needs a snapshot. */
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new ClusterOptions(
                  3,
                  kind -> 3,
                  0,
                  Duration.ofSeconds(2),
                  new RaftOptions(2048, 2, RaftOptions.DEFAULT.restartRule()),
                  (nodeId, term) -> {})
              .withMinStagedRecordCount(1),
          StoreKind.TABLE,
          StoreKind.QUEUE);

  private final List<ConvertRequest> conversionsInPlace = new ArrayList<>();
  private int applicationCount;
  private Application<ItemV1> old;

  private final class Application<T> {
    final SimulatedProcess process;
    final Phasegate client;
    final Table<T> table;
    final Queue<T> queue;

    Application(Format<T> format, boolean isWorker) {
      String host = "application-" + ++applicationCount;
      SimulatedApplication application =
          cluster.startApplication(
              host, builder -> builder.buildName(host).format(format).backfill(isWorker));
      process = application.process();
      client = application.client();
      table = client.getTable(format);
      queue = client.getQueue(format, "items");
    }

    void putRow(int id, T value) {
      simulation.awaitResult(table.putAsync("key-" + id, value)).getOrThrow();
    }

    void deleteRow(int id) {
      simulation.awaitResult(table.deleteAsync("key-" + id)).getOrThrow();
    }

    Optional<T> getRow(int id) {
      return simulation.awaitResult(table.getAsync("key-" + id)).getOrThrow();
    }

    Map<Integer, T> readRows() {
      Map<Integer, T> rows = new HashMap<>();
      IntStream.range(0, ROW_COUNT).forEach(id -> getRow(id).ifPresent(row -> rows.put(id, row)));
      return rows;
    }

    void stop() {
      simulation.awaitResult(client.closeAsync());
      process.kill();
    }
  }

  @BeforeEach
  void writeRows() {
    old = new Application<>(OLD_BUILD, true);
    IntStream.range(0, ROW_COUNT).forEach(id -> old.putRow(id, new ItemV1(id, "original")));
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof ConvertRequest request && !request.hasStagingTarget()) {
                conversionsInPlace.add(request);
              }
            });
  }

  @Test
  void stagesDuringRolloutAndConvertsOnlyLaterWritesInPlace() {
    Application<ItemV2> canary = new Application<>(DUAL_BUILD, true);
    cluster.startChange(FORMAT, 2);
    assertStagedSoon(ROW_COUNT);
    assertThat(getLatestChange().getPhase()).isEqualTo(Phase.PENDING);
    old.putRow(1, new ItemV1(-1, "updated"));
    old.deleteRow(2);
    old.stop();
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    assertThat(countRecords(1)).isEqualTo(ROW_COUNT - 2);
    assertThat(countConversionsInPlace()).isEqualTo(1);

    finishChange(canary);

    Map<Integer, ItemV2> expected = createConvertedRows("derived");
    expected.put(1, new ItemV2(-1, "derived"));
    expected.remove(2);
    assertThat(new Application<>(NEW_BUILD, false).readRows()).isEqualTo(expected);
  }

  @Test
  void keepsCopyCurrentUntilSwitch() {
    Application<ItemV2> canary = new Application<>(DUAL_BUILD, true);
    cluster.startChange(FORMAT, 2);
    assertStagedSoon(ROW_COUNT);
    Map<Integer, ItemV2> expected = createConvertedRows("derived");
    SplittableRandom random = new SplittableRandom(1);
    for (int number = 0; number < 300; number++) {
      int id = random.nextInt(ROW_COUNT);
      if (random.nextInt(4) == 0) {
        old.deleteRow(id);
        expected.remove(id);
      } else {
        old.putRow(id, new ItemV1(-number, "updated"));
        expected.put(id, new ItemV2(-number, "derived"));
      }
      simulation
          .awaitResult(
              old.queue
                  .createBatch(List.of(new ItemV1(number, "enqueued")), Duration.ZERO)
                  .sendAsync())
          .getOrThrow();
      simulation.runFor(Duration.ofMillis(100));
    }
    simulation.runFor(Duration.ofSeconds(5));
    assertStagedSoon(expected.size() + 300L);

    old.stop();
    finishChange(canary);

    assertThat(countConversionsInPlace()).isZero();
    Application<ItemV2> successor = new Application<>(NEW_BUILD, false);
    assertThat(successor.readRows()).isEqualTo(expected);
    List<ItemV2> received = new ArrayList<>();
    successor.queue.consumeAsync(
        ConsumerOptions.DEFAULT,
        message -> CompletableFuture.completedFuture(received.add(message.getValue())));
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(received)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 300).mapToObj(id -> new ItemV2(id, "derived")).toList());
  }

  @Test
  void rollbackConvertsOnlyRowsWrittenSinceSwitch() {
    Application<ItemV2> current = migrateRows();
    current.putRow(1, new ItemV2(-1, "updated"));

    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);

    assertThat(countConversionsInPlace()).isEqualTo(1);
    assertThat(sumCounts(counts -> counts.hasStaging() ? 1 : 0)).isZero();
    assertThat(new Application<>(OLD_BUILD, false).readRows())
        .hasSize(ROW_COUNT)
        .allSatisfy(
            (id, row) -> assertThat(row).isEqualTo(new ItemV1(id == 1 ? -1 : id, "original")));
  }

  @Test
  void discardsCopyOfCanaryWhoseConverterIsReplaced() {
    Application<ItemV2> faulty = new Application<>(createDualBuild(item -> "wrong"), true);
    cluster.startChange(FORMAT, 2);
    assertStagedSoon(ROW_COUNT);
    Application<ItemV2> corrected = new Application<>(DUAL_BUILD, true);
    faulty.stop();
    old.stop();

    finishChange(corrected);

    assertThat(new Application<>(NEW_BUILD, false).readRows())
        .isEqualTo(createConvertedRows("derived"));
  }

  @Test
  void discardsCopyOfReplacedBuildWhoseCorrectionNoSampleShows() {
    Application<ItemV2> faulty =
        new Application<>(
            createDualBuild(item -> item.equals(new ItemV1(77, "original")) ? "wrong" : "derived"),
            true);
    cluster.startChange(FORMAT, 2);
    assertStagedSoon(ROW_COUNT);
    Application<ItemV2> corrected = new Application<>(DUAL_BUILD, true);
    faulty.stop();
    old.stop();

    finishChange(corrected);

    assertThat(new Application<>(NEW_BUILD, false).readRows())
        .isEqualTo(createConvertedRows("derived"));
  }

  @Test
  void cancellationDiscardsCopy() {
    new Application<>(DUAL_BUILD, true);
    cluster.startChange(FORMAT, 2);
    assertStagedSoon(ROW_COUNT);

    cluster.rollBackChange(FORMAT);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(sumCounts(counts -> counts.hasStaging() ? 1 : 0)).isZero();
  }

  @Test
  void stagesNothingWhileHeldOrPaused() {
    cluster.startChange(FORMAT, 2, Hold.BEFORE_BACKFILL);
    new Application<>(DUAL_BUILD, true);
    simulation.runFor(Duration.ofSeconds(5));
    cluster.executeCommand(
        AdminCommand.newBuilder().setPause(PauseChange.newBuilder().setFormat(FORMAT)));
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setPromote(
                PromoteChange.newBuilder().setFormat(FORMAT).setHold(Hold.BEFORE_BACKFILL)));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(sumCounts(VersionCounts::getStagedRecordCount)).isZero();
  }

  @Test
  void unconvertibleRowBlocksSealUntilItIsDeleted() {
    old.putRow(1, new ItemV1(Long.MAX_VALUE, "overflows"));
    Application<ItemV2> current = new Application<>(DUAL_BUILD, true);
    cluster.startChange(FORMAT, 2);
    simulation.runFor(Duration.ofSeconds(5));
    old.stop();
    cluster.contractChange(FORMAT);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getLatestChange().getPhase()).isEqualTo(Phase.MIGRATING);
    assertThat(getFormatState().getSealed()).isFalse();
    assertThat(cluster.getChangeStatus(FORMAT).getBackfill().getQuarantinedRecordCount())
        .isEqualTo(1);
    assertThat(sumCounts(VersionCounts::getStagedRecordCount)).isEqualTo(ROW_COUNT - 1);

    current.deleteRow(1);
    finishChange(current);

    assertThat(new Application<>(NEW_BUILD, false).readRows()).hasSize(ROW_COUNT - 1);
  }

  @Test
  void refusesRollbackAndBuildWithoutOldCodecBetweenSealAndSwap() {
    Application<ItemV2> current = migrateRows();
    List<String> coordinators =
        cluster.getCoordinatorNodes().stream().map(SimulatedNode::getId).toList();
    cluster.contractChange(FORMAT);
    runUntilSealIsSent();
    simulation.getNetwork().partitionHosts(coordinators, List.of("table-1", "table-2", "table-3"));
    simulation.runFor(Duration.ofSeconds(5));

    assertThatThrownBy(() -> cluster.rollBackChange(FORMAT))
        .hasMessageContaining("contract has begun");
    assertThatThrownBy(() -> new Application<>(NEW_BUILD, false))
        .hasMessageContaining("NOT_ADMITTED");

    simulation.getNetwork().healPartitions();
    finishChange(current);
    assertThat(new Application<>(NEW_BUILD, false).readRows())
        .isEqualTo(createConvertedRows("derived"));
  }

  @Test
  void laterSwitchResumesMigrationAndItsRollbackKeepsAllFields() {
    Application<ItemV2> current = migrateRows();
    current.putRow(1, new ItemV2(1, "written"));
    current.stop();
    Application<ItemV3> chained = new Application<>(CHAINED_BUILD, true);
    cluster.startChange(FORMAT, 3);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    assertThat(countRecords(3)).isEqualTo(ROW_COUNT);
    assertThat(cluster.getStatus().getChanges(0).getChange().getTransitionsList())
        .extracting(PhaseTransition::getPhase)
        .endsWith(Phase.MIGRATED, Phase.MIGRATING, Phase.MIGRATED);

    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setRollback(RollbackChange.newBuilder().setFormat(FORMAT).setToVersion(1)));
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    simulation.runFor(Duration.ofSeconds(1));
    chained.stop();

    assertThat(new Application<>(DUAL_BUILD, false).getRow(1)).contains(new ItemV2(1, "written"));
    assertThat(new Application<>(OLD_BUILD, false).readRows())
        .hasSize(ROW_COUNT)
        .allSatisfy((id, row) -> assertThat(row).isEqualTo(new ItemV1(id, "original")));
  }

  @Test
  void sealOfOldestVersionPermitsRollbackOfLaterOne() {
    migrateRows().stop();
    Application<ItemV3> chained = new Application<>(CHAINED_BUILD, true);
    cluster.startChange(FORMAT, 3, Hold.BEFORE_SWITCH);
    cluster.runUntilPhase(FORMAT, Phase.EXPANDED);
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setContract(ContractChange.newBuilder().setFormat(FORMAT).setTargetVersion(2)));
    runUntilSealIsSent();

    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    simulation.runFor(Duration.ofSeconds(2));
    chained.stop();

    assertThat(new Application<>(NEW_BUILD, false).readRows())
        .isEqualTo(createConvertedRows("derived"));
  }

  @Test
  void workerThatResumesAfterContractChangesNothing() {
    old.stop();
    Application<ItemV2> current = new Application<>(DUAL_BUILD, false);
    Application<ItemV2> paused = new Application<>(DUAL_BUILD, true);
    AtomicBoolean hasScanned = new AtomicBoolean();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof ScanRequest scan
                  && scan.getSelection() == RecordSelection.UNSTAGED_RECORDS) {
                call.response().thenRun(() -> hasScanned.set(true));
              }
            });
    cluster.startChange(FORMAT, 2);
    simulation.runUntil(hasScanned::get, TIMEOUT);
    paused.process.pause();
    IntStream.range(0, 10).forEach(current::deleteRow);
    finishChange(new Application<>(DUAL_BUILD, true));

    paused.process.resume();
    simulation.runFor(Duration.ofSeconds(5));

    Map<Integer, ItemV2> expected = createConvertedRows("derived");
    expected.keySet().removeIf(id -> id < 10);
    assertThat(current.readRows()).isEqualTo(expected);
  }

  @Test
  void swapKeepsLeasedAndDeadMessagesAndNoAcknowledgedOne() {
    simulation
        .awaitResult(
            old.queue
                .createBatch(
                    IntStream.range(0, 30).mapToObj(id -> new ItemV1(id, "original")).toList(),
                    Duration.ZERO)
                .sendAsync())
        .getOrThrow();
    Application<ItemV2> current = migrateRows();
    ConsumerOptions options =
        ConsumerOptions.DEFAULT
            .withConcurrency(30)
            .withVisibilityTimeout(Duration.ofSeconds(20))
            .withErrorListener(failure -> {});
    current.queue.consumeAsync(
        options.withMaxAttempts(2).withRetryDelay(Duration.ofMillis(1)),
        message ->
            switch ((int) message.getValue().id() / 10) {
              case 0 -> CompletableFuture.allOf();
              case 1 -> CompletableFuture.failedFuture(new IllegalStateException("handler failed"));
              default -> new CompletableFuture<>();
            });
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(simulation.awaitResult(current.queue.getDeadLetters().listAsync(100))).hasSize(10);
    cluster.contractChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
    current.process.kill();

    Application<ItemV2> successor = new Application<>(NEW_BUILD, false);
    simulation.awaitResult(successor.queue.getDeadLetters().replayAllAsync());
    List<ItemV2> received = new ArrayList<>();
    successor.queue.consumeAsync(
        options, message -> CompletableFuture.completedFuture(received.add(message.getValue())));
    simulation.runFor(TIMEOUT);

    assertThat(received)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(10, 30).mapToObj(id -> new ItemV2(id, "derived")).toList());
    assertThat(countConversionsInPlace()).isZero();
  }

  /**
   * Each replica in turn loses its disk, so that every copy of the staged pages came from a
   * snapshot.
   */
  @Test
  void swapsCopyThatSnapshotsRestored() {
    Application<ItemV2> current = migrateRows();
    Map<Integer, ItemV2> expected = createConvertedRows("derived");
    for (int number = 1; number <= 3; number++) {
      current.deleteRow(number);
      expected.remove(number);
      for (int count = 0; count < 200; count++) {
        current.putRow(10 + count % 10, new ItemV2(10 + count % 10, "derived"));
      }
      SimulatedNode node = cluster.getNode("table-" + number);
      node.restart(new SimulatedDisk());
      simulation.runUntil(node::isReady, TIMEOUT);
    }

    finishChange(current);

    assertThat(new Application<>(NEW_BUILD, false).readRows()).isEqualTo(expected);
  }

  /** Updates and deletes run from before the seal until the power fails on every node. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 500, 1_000, 2_000, 4_000, 8_000, 16_000})
  void survivesPowerLossAroundSwap(int delayMicros) {
    Application<ItemV2> current = migrateRows();
    Map<Integer, ItemV2> expected = createConvertedRows("derived");
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    cluster.contractChange(FORMAT);
    for (int id = 0; id < 60; id++) {
      String key = "key-" + id;
      ItemV2 value = id % 2 == 0 ? new ItemV2(id, "updated") : null;
      expected.compute(id, (unusedId, previous) -> value);
      current.process.schedule(
          Duration.ofNanos(id * 300_000L),
          () ->
              writes.add(
                  value == null
                      ? current.table.deleteAsync(key)
                      : current.table.putAsync(key, value)));
    }
    runUntilSealIsSent();
    simulation.runFor(Duration.ofNanos(delayMicros * 1_000L));

    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess().kill();
      node.getDisk().losePower(simulation.getRandom());
    }
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);

    assertThat(writes).hasSize(60).allSatisfy(write -> simulation.awaitResult(write).getOrThrow());
    assertThat(new Application<>(NEW_BUILD, false).readRows()).isEqualTo(expected);
    assertThat(countRecords(2)).isEqualTo(expected.size());
  }

  private static Format<ItemV2> createDualBuild(Function<ItemV1, String> derivation) {
    return OLD_BUILD.addVersion(
        2,
        JsonCodec.of(ItemV2.class),
        item -> new ItemV2(Math.toIntExact(item.id()), derivation.apply(item)),
        item -> new ItemV1(item.id(), ""));
  }

  private static Map<Integer, ItemV2> createConvertedRows(String derivedValue) {
    Map<Integer, ItemV2> rows = new HashMap<>();
    IntStream.range(0, ROW_COUNT).forEach(id -> rows.put(id, new ItemV2(id, derivedValue)));
    return rows;
  }

  @Test
  void newLeaderCountsNoEarlierWorkInTheRate() {
    migrateRows();

    cluster.getNode(cluster.getStatus().getLeaderNodeId()).restart();

    long highestStagedCount = 0;
    for (int index = 0; index < 50; index++) {
      simulation.runFor(Duration.ofMillis(100));
      BackfillProgress progress = cluster.getChangeStatus(FORMAT).getBackfill();
      assertThat(progress.getRecordsPerSecond()).isZero();
      highestStagedCount = Math.max(highestStagedCount, progress.getStagedRecordCount());
    }
    assertThat(highestStagedCount).isEqualTo(ROW_COUNT);
  }

  /** Runs the change until it is MIGRATED with every row staged, and returns its worker. */
  private Application<ItemV2> migrateRows() {
    old.stop();
    Application<ItemV2> current = new Application<>(DUAL_BUILD, true);
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    assertThat(countRecords(1)).isEqualTo(ROW_COUNT);
    return current;
  }

  private void finishChange(Application<?> worker) {
    cluster.contractChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
    worker.stop();
  }

  private void runUntilSealIsSent() {
    AtomicBoolean isSent = new AtomicBoolean();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof RaiseFenceRequest request
                  && request.getState().getFormatsOrThrow(FORMAT).getSealed()) {
                isSent.set(true);
              }
            });
    simulation.runUntil(isSent::get, TIMEOUT);
  }

  private void assertStagedSoon(long recordCount) {
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getChangeStatus(FORMAT).getBackfill().getStagedRecordCount())
        .isEqualTo(recordCount);
  }

  private Change getLatestChange() {
    return cluster.getChangeStatus(FORMAT).getChange();
  }

  private FormatState getFormatState() {
    return simulation
        .awaitResult(cluster.getStores().getTable().getRecoveryState(0))
        .getFence()
        .getFormatsOrThrow(FORMAT);
  }

  /** Counts neither a repeated request nor the removal of residuals. */
  private long countConversionsInPlace() {
    return conversionsInPlace.stream()
        .flatMap(request -> request.getRecordsList().stream())
        .filter(record -> record.getExpectedVersion() != record.getEnvelope().getVersion())
        .distinct()
        .count();
  }

  private long countRecords(int version) {
    return sumCounts(counts -> counts.getRecordCountsOrDefault(version, 0));
  }

  private long sumCounts(ToLongFunction<VersionCounts> selector) {
    FencedStore table = cluster.getStores().getTable();
    return IntStream.range(0, table.getShardCount())
        .mapToObj(
            shard ->
                table.countVersions(
                    CountVersionsRequest.newBuilder().setShard(shard).setFormat(FORMAT).build()))
        .map(simulation::awaitResult)
        .mapToLong(selector)
        .sum();
  }
}
