package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Converter;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.BackfillProgress;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.ContractChange;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.PassStatus;
import io.phasegate.internal.protocol.PauseChange;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PhaseTransition;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.internal.protocol.RollbackChange;
import io.phasegate.internal.protocol.ThrottleChange;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.RecordSelection;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.StagingTarget;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Staged changes of a format that loses a field in each conversion. */
class StagingTest extends StagingFixture {
  StagingTest() {
    super(/* addedNodeCount= */ 0);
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
  void freezesNoRecordUntilAWorkerHasTheNewVersion() {
    new Application<>(DUAL_BUILD, /* isWorker= */ false);
    cluster.startChange(FORMAT, 2);
    assertStagedSoon(0);
    assertThat(sumCounts(counts -> counts.getStaging().getFrozenRecordCount())).isZero();

    new Application<>(DUAL_BUILD, /* isWorker= */ true);

    assertStagedSoon(ROW_COUNT);
    assertThat(getLatestChange().getPhase()).isEqualTo(Phase.PENDING);
  }

  @Test
  void checkReadsNoRecordThatItsBuildHasStaged() {
    List<StagingTarget> targets = new ArrayList<>();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof ConvertRequest request && request.hasStagingTarget()) {
                targets.add(request.getStagingTarget());
              }
            });
    new Application<>(DUAL_BUILD, true);
    cluster.startChange(FORMAT, 2);
    assertStagedSoon(ROW_COUNT);
    String build = targets.get(0).getBuilds(0);
    old.putRow(ROW_COUNT, new ItemV1(ROW_COUNT, "late"));
    FormatCapability capability = DUAL_BUILD.getCapability();

    assertThat(scanForCheck(capability, build))
        .singleElement()
        .asString()
        .endsWith("key-" + ROW_COUNT);
    assertThat(scanForCheck(createDualBuild(item -> "other").getCapability(), build))
        .hasSize(ROW_COUNT + 1);
    assertThat(scanForCheck(capability, build + "-hotfix")).hasSize(ROW_COUNT + 1);
  }

  @Test
  void checkListsARecordWhoseResidualCannotBeComputed() {
    old.putRow(7, new ItemV1(7, "unexpected"));
    Format<ItemV2> falselyLossless =
        OLD_BUILD.addVersion(
            2,
            JsonCodec.of(ItemV2.class),
            Converter.of(
                    (ItemV1 item) ->
                        new ItemV2(
                            item.id(), item.onlyV1().equals("unexpected") ? "" : item.onlyV1()))
                .declareLossless(),
            Converter.of((ItemV2 item) -> new ItemV1(item.id(), item.onlyV2())));
    cluster.startChange(FORMAT, 2);

    new Application<>(falselyLossless, true);

    assertStagedSoon(ROW_COUNT - 1);
    assertThat(cluster.getStatus().getPassesList())
        .singleElement()
        .matches(pass -> pass.getFinished() && pass.getProgress().getQuarantinedRecordCount() == 1);
  }

  @Test
  void canDeployWaitsForACheckWhoseWorkerLeftWhileItFollowedStaging() {
    cluster.startChange(FORMAT, 2);
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setThrottle(ThrottleChange.newBuilder().setFormat(FORMAT).setMaxRecordsPerSecond(3)));
    new Application<>(DUAL_BUILD, false);
    Application<ItemV2> worker = new Application<>(DUAL_BUILD, true);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getStatus().getPasses(0).getProgress().getThrottleReason())
        .isEqualTo("the records are checked as they are staged");

    worker.stop();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(countUnfinishedChecks()).as("until a successor connects").isOne();
    new Application<>(DUAL_BUILD, true);
    simulation.runFor(TIMEOUT);
    assertThat(countUnfinishedChecks()).isZero();
    assertThat(cluster.getStatus().getPassesList())
        .singleElement()
        .matches(PassStatus::getFinished);
  }

  private int countUnfinishedChecks() {
    return simulation
        .awaitResult(cluster.getAdmin().checkDeployment(AccountFixture.describeBuild(DUAL_BUILD)))
        .getUnfinishedChecksCount();
  }

  @Test
  void checkListsARecordThatExceedsTheSizeLimitOnlyWithItsResidual() {
    old.putRow(7, new ItemV1(7, "x".repeat(600_000)));
    cluster.startChange(FORMAT, 2);

    new Application<>(createDualBuild(item -> "y".repeat(item.onlyV1().length())), true);

    assertStagedSoon(ROW_COUNT - 1);
    assertThat(cluster.getStatus().getPasses(0).getProgress().getQuarantinedRecordCount()).isOne();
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
  void showsAPauseDuringTheSealAndOffersNoRollback() {
    migrateRows();
    cluster.contractChange(FORMAT);
    runUntilSealIsSent();
    simulation
        .getNetwork()
        .partitionHosts(
            cluster.getCoordinatorNodes().stream().map(SimulatedNode::getId).toList(),
            List.of("table-1", "table-2", "table-3"));

    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setPause(PauseChange.newBuilder().setFormat(FORMAT).setReason("incident")));

    assertThat(cluster.getChangeStatus(FORMAT).getBlockersList())
        .filteredOn(blocker -> blocker.getKind() == Blocker.Kind.PAUSED)
        .extracting(Blocker::getNextAction)
        .containsExactly("run `phasegate resume item`");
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

  @Test
  void keepsTheThrottleInARollback() {
    migrateRows();
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setThrottle(ThrottleChange.newBuilder().setFormat(FORMAT).setMaxRecordsPerSecond(5)));

    cluster.executeCommand(
        AdminCommand.newBuilder().setRollback(RollbackChange.newBuilder().setFormat(FORMAT)));

    assertThat(getLatestChange().getMaxRecordsPerSecond()).isEqualTo(5);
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
}
