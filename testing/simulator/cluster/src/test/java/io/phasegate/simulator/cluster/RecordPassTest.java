package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Converter;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.membership.backfill.BackfillMethods;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ApplyBuild;
import io.phasegate.internal.protocol.CanDeployResponse;
import io.phasegate.internal.protocol.HaltCause;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.ListQuarantineRequest;
import io.phasegate.internal.protocol.PassStatus;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.internal.protocol.QuarantineRequest;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.protocol.RecordPass;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RecordPassTest extends AccountFixture {
  private static final int ROW_COUNT = 300;
  private static final Format<AccountV2> STRICT_BUILD =
      OLD_BUILD.addVersion(
          2,
          JsonCodec.of(AccountV2.class),
          old -> new AccountV2(Math.toIntExact(old.balance()), ""),
          account -> new AccountV1(account.balance(), ""));

  private final Application<AccountV1> old = startApplication("old", OLD_BUILD);

  @Test
  void unconvertibleRowIsListedAndRepairableFromFirstCanary() {
    writeRows();
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    Application<AccountV2> canary = startApplication("canary", STRICT_BUILD);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(listQuarantine(FORMAT)).hasSize(1);
    assertThat(isDeployable(STRICT_BUILD)).isFalse();
    assertThat(isDeployable(OLD_BUILD)).isTrue();

    assertThatThrownBy(() -> repairBalance(Long.MIN_VALUE)).hasMessageContaining("overflow");
    repairBalance(7);

    assertThat(canary.get("broken")).contains(new AccountV2(7, ""));
    assertThat(isDeployable(STRICT_BUILD)).isTrue();
  }

  @Test
  void rowThatEarlierChangeConvertsKeepsFailedChangeRevertible() {
    Format<AccountV2> next =
        DUAL_BUILD.addVersion(
            3,
            JsonCodec.of(AccountV2.class),
            row -> new AccountV2(Math.toIntExact(row.balance()), row.email()),
            row -> row);
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    old.stop();
    Application<AccountV2> previous = startApplication("previous", DUAL_BUILD);
    cluster.startChange(FORMAT, 2, Hold.BEFORE_BACKFILL);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATING);
    applyBuild(next);
    startApplication("next", next);
    previous.stop();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(listQuarantine(FORMAT)).hasSize(1);

    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setPromote(
                PromoteChange.newBuilder().setFormat(FORMAT).setHold(Hold.BEFORE_BACKFILL)));
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(
            cluster.getStatus().getCommittedState().getFormatsOrThrow(FORMAT).getLiveVersionsList())
        .doesNotContain(3);
    assertThat(listQuarantine(FORMAT))
        .singleElement()
        .satisfies(record -> assertThat(record.getVersion()).isEqualTo(2));
  }

  @Test
  void failedReadFindsLaterRowAndKeepsAppliedChangeRevertible() {
    applyStrictBuild();
    Application<AccountV2> canary = startApplication("canary", STRICT_BUILD);
    simulation.runFor(Duration.ofSeconds(5));
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    old.stop();

    assertThatThrownBy(() -> canary.get("broken")).hasMessageContaining("CONVERSION_FAILED");
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.PENDING);

    repairBalance(7);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"window", "promote", "retry"})
  void rowWrittenAfterFirstCheckKeepsAppliedChangeRevertible(String action) {
    applyStrictBuild();
    startApplication("canary", STRICT_BUILD);
    simulation.runFor(Duration.ofSeconds(5));
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    if (action.equals("promote")) {
      cluster.executeCommand(
          AdminCommand.newBuilder().setPromote(PromoteChange.newBuilder().setFormat(FORMAT)));
    }
    old.stop();
    simulation.runFor(Duration.ofSeconds(20));
    if (action.equals("retry")) {
      simulation.awaitResult(
          cluster
              .getAdmin()
              .manageQuarantine(
                  QuarantineRequest.newBuilder()
                      .setAction(QuarantineRequest.Action.RETRY)
                      .setFormat(FORMAT)
                      .build()));
      simulation.runFor(Duration.ofSeconds(20));
    }
    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.PENDING);

    repairBalance(7);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }

  @Test
  void rowWrittenByBuildWithOtherConverterKeepsAppliedChangeRevertible() {
    Format<AccountV2> tolerant =
        OLD_BUILD.addVersion(
            2,
            JsonCodec.of(AccountV2.class),
            Converter.<AccountV1, AccountV2>of(row -> new AccountV2(row.balance(), ""))
                .withRevision(1),
            Converter.of(account -> new AccountV1(account.balance(), "")));
    applyStrictBuild();
    startApplication("hotfix", STRICT_BUILD);
    Application<AccountV2> first = startApplication("first", tolerant);
    old.stop();
    simulation.runFor(Duration.ofSeconds(20));
    first.put("broken", new AccountV2(Long.MAX_VALUE, "")).getOrThrow();
    first.stop();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.PENDING);
    repairBalance(7);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deploymentWaitsForNoCheckWithoutWorkerOrAfterTheRollout(boolean endsRollout) {
    writeRows();
    applyStrictBuild();
    startCanaryWithoutBackfill();
    List.of("table-1", "table-2", "table-3")
        .forEach(nodeId -> simulation.getNetwork().dropTraffic("worker", nodeId));
    Application<AccountV2> worker = startApplication("worker", STRICT_BUILD);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(countUnfinishedChecks()).isOne();

    if (endsRollout) {
      old.stop();
    } else {
      worker.process.kill();
    }
    simulation.runFor(Duration.ofSeconds(endsRollout ? 1 : 15));

    assertThat(cluster.getStatus().getPasses(0).getFinished()).isFalse();
    assertThat(countUnfinishedChecks()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deploymentWaitsForAConnectedWorkerOnlyWhileItAsksForRanges(boolean isPaused) {
    writeRows();
    startCanaryWithoutBackfill();
    List.of("table-1", "table-2", "table-3")
        .forEach(nodeId -> simulation.getNetwork().dropTraffic("worker", nodeId));
    Application<AccountV2> worker = startApplication("worker", STRICT_BUILD);
    simulation.runFor(Duration.ofSeconds(3));

    if (isPaused) {
      worker.process.pause();
    }
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(countUnfinishedChecks()).isOne();
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(countUnfinishedChecks()).isEqualTo(isPaused ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rewrite", "retry", "discard", "correction"})
  void revertedBuildStaysRefusedUntilItsFailureIsResolved(String resolution) {
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    applyStrictBuild();
    Application<AccountV2> canary = startApplication("canary", STRICT_BUILD);
    simulation.runFor(Duration.ofSeconds(5));
    canary.stop();
    applyBuild(OLD_BUILD);
    simulation.runFor(Duration.ofSeconds(10));
    cluster.getNode(cluster.getStatus().getLeaderNodeId()).restart();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(isDeployable(STRICT_BUILD)).isFalse();
    assertThat(isDeployable(OLD_BUILD)).isTrue();
    assertThat(listQuarantine(FORMAT)).hasSize(1);

    QuarantineRequest.Builder request = QuarantineRequest.newBuilder().setFormat(FORMAT);
    switch (resolution) {
      case "rewrite" -> old.put("broken", new AccountV1(7, "")).getOrThrow();
      case "retry" ->
          simulation.awaitResult(
              cluster
                  .getAdmin()
                  .manageQuarantine(request.setAction(QuarantineRequest.Action.RETRY).build()));
      case "discard" ->
          simulation.awaitResult(
              cluster
                  .getAdmin()
                  .manageQuarantine(
                      request
                          .setAction(QuarantineRequest.Action.DISCARD)
                          .setId(listQuarantine(FORMAT).get(0).getId())
                          .build()));
      default ->
          applyBuild(
              OLD_BUILD.addVersion(
                  2,
                  JsonCodec.of(AccountV2.class),
                  Converter.<AccountV1, AccountV2>of(row -> new AccountV2(row.balance(), ""))
                      .withRevision(1),
                  Converter.of(account -> new AccountV1(account.balance(), ""))));
    }
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(listQuarantine(FORMAT)).isEmpty();
    assertThat(cluster.getStatus().getPassesCount())
        .isEqualTo(resolution.equals("correction") ? 1 : 0);
    assertThat(isDeployable(STRICT_BUILD)).isTrue();
  }

  @Test
  void deploymentWaitsForTheCheckOfAHotfixWithOtherConverters() {
    writeRows();
    old.stop();
    startApplication(
        "first",
        OLD_BUILD.addVersion(
            2,
            JsonCodec.of(AccountV2.class),
            Converter.<AccountV1, AccountV2>of(row -> new AccountV2(row.balance(), ""))
                .withRevision(1),
            Converter.of(account -> new AccountV1(account.balance(), ""))));
    applyStrictBuild();
    List.of("table-1", "table-2", "table-3")
        .forEach(nodeId -> simulation.getNetwork().dropTraffic("hotfix", nodeId));
    startApplication("hotfix", STRICT_BUILD);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getChangeStatus(FORMAT).getChange().getRevertWindow().getRunning()).isTrue();
    assertThat(countUnfinishedChecks()).isOne();
  }

  @Test
  void failingBuildIsNeverDeployableBetweenTheScanAndItsResult() {
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    List.of("table-1", "table-2", "table-3")
        .forEach(nodeId -> simulation.getNetwork().dropTraffic("canary", nodeId));
    startApplication("canary", STRICT_BUILD);
    for (int second = 0; second < 40; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(countUnfinishedChecks()).isOne();
    }
    simulation.getNetwork().healPartitions();

    // Overlapping requests also arrive while the log entry of the failed record is replicated.
    List<CompletableFuture<CanDeployResponse>> responses = new ArrayList<>();
    for (int index = 0; index < 40_000; index++) {
      responses.add(cluster.getAdmin().checkDeployment(describeBuild(STRICT_BUILD)));
      simulation.runFor(Duration.ofNanos(250_000));
    }

    assertThat(responses.stream().map(simulation::awaitResult))
        .noneMatch(
            response -> response.getDeployable() && response.getUnfinishedChecksCount() == 0);
    assertThat(isDeployable(STRICT_BUILD)).isFalse();
  }

  private int countUnfinishedChecks() {
    return simulation
        .awaitResult(cluster.getAdmin().checkDeployment(describeBuild(STRICT_BUILD)))
        .getUnfinishedChecksCount();
  }

  @Test
  void correctedEarlierConverterIsCheckedAfresh() {
    JsonCodec<AccountV2> codec = JsonCodec.of(AccountV2.class);
    Format<AccountV2> faulty = STRICT_BUILD.addVersion(3, codec, row -> row, row -> row);
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    startApplication("canary", faulty);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(isDeployable(faulty)).isFalse();
    Format<AccountV2> corrected =
        OLD_BUILD.addVersion(
            2,
            codec,
            Converter.<AccountV1, AccountV2>of(row -> new AccountV2(row.balance(), ""))
                .withRevision(1),
            Converter.of(account -> new AccountV1(account.balance(), "")));
    assertThat(isDeployable(corrected.addVersion(3, codec, row -> row, row -> row))).isTrue();
  }

  @Test
  void releaseWithNextVersionKeepsChangeWithFailedCheckRevertible() {
    Format<AccountV2> next =
        STRICT_BUILD.addVersion(3, JsonCodec.of(AccountV2.class), row -> row, row -> row);
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    applyStrictBuild();
    Application<AccountV2> worker = startApplication("worker", STRICT_BUILD);
    old.stop();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(isDeployable(next)).isFalse();

    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setApply(
                ApplyBuild.newBuilder()
                    .setBuild(describeBuild(next))
                    .setRevertWindowMillis(10_000)));
    cluster.startApplication("next", builder -> builder.buildName(next.toString()).format(next));
    worker.stop();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(
            cluster.getStatus().getCommittedState().getFormatsOrThrow(FORMAT).getLiveVersionsList())
        .containsExactly(1);

    startApplication("next-worker", next);
    simulation.runFor(Duration.ofSeconds(5));
    repairBalance(7);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }

  @Test
  void failedReadNeedsNoWorkerWithTheChainOfAStoppedService() {
    Format<AccountV2> next =
        STRICT_BUILD.addVersion(3, JsonCodec.of(AccountV2.class), row -> row, row -> row);
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    applyStrictBuild();
    Application<AccountV2> current = startApplication("current", next);
    assertThatThrownBy(() -> current.get("broken")).hasMessageContaining("CONVERSION_FAILED");
    old.stop();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.PENDING);

    repairBalance(7);

    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }

  @Test
  void refusedWritesDoNotRepeatTheCheck() {
    Format<AccountV2> widened =
        OLD_BUILD.addVersion(
            2,
            JsonCodec.of(AccountV2.class),
            row -> new AccountV2(row.balance(), ""),
            account -> new AccountV1(Math.toIntExact(account.balance()), ""));
    writeRows();
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setApply(
                ApplyBuild.newBuilder()
                    .setBuild(describeBuild(widened))
                    .setRevertWindowMillis(10_000)));
    Application<AccountV2> current = startApplication("current", widened);
    old.stop();

    WriteResult result;
    int attemptCount = 0;
    do {
      simulation.runFor(Duration.ofSeconds(1));
      result = current.put("large", new AccountV2(Long.MAX_VALUE, ""));
    } while (result instanceof WriteResult.Refused && ++attemptCount < 120);

    assertThat(attemptCount).isPositive();
    assertThat(result).isInstanceOf(WriteResult.Acknowledged.class);
  }

  @Test
  void haltEndsWhenFailuresStop() {
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    old.stop();
    Application<AccountV2> current = startApplication("current", STRICT_BUILD);
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATING);
    for (int index = 0; index < 150; index++) {
      assertThatThrownBy(() -> current.get("broken")).hasMessageContaining("CONVERSION_FAILED");
      simulation.runFor(Duration.ofMillis(200));
    }
    assertThat(cluster.getChangeStatus(FORMAT).getChange().getHaltCause())
        .isEqualTo(HaltCause.FAILURE_RATE);

    repairBalance(7);

    cluster.contractChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }

  @Test
  void haltForQuarantineSizeEndsWhenRowsAreRewritten() {
    List<String> keys = IntStream.range(0, 1_200).mapToObj(index -> "broken-" + index).toList();
    keys.forEach(key -> old.put(key, new AccountV1(Long.MAX_VALUE, "")).getOrThrow());
    old.stop();
    Application<AccountV2> current = startApplication("current", STRICT_BUILD);
    cluster.startChange(FORMAT, 2);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getChangeStatus(FORMAT).getChange().getHaltCause())
        .isEqualTo(HaltCause.QUARANTINE_SIZE);

    keys.forEach(key -> simulation.awaitResult(current.table.deleteAsync(key)).getOrThrow());

    cluster.contractChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }

  @Test
  void canaryThatIsNoBackfillWorkerIsNotDeployableAfterFailedRead() {
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    Application<AccountV2> canary = startCanaryWithoutBackfill();
    assertThatThrownBy(() -> canary.get("broken")).hasMessageContaining("CONVERSION_FAILED");
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(isDeployable(STRICT_BUILD)).isFalse();
    assertThat(isDeployable(OLD_BUILD)).isTrue();

    startApplication("worker", STRICT_BUILD);
    simulation.runFor(Duration.ofSeconds(5));
    repairBalance(7);

    assertThat(isDeployable(STRICT_BUILD)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedReadKeepsAppliedChangeRevertibleWithoutWorkerAndAfterLeaderChange(boolean deletesRow) {
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    applyStrictBuild();
    Application<AccountV2> canary = startCanaryWithoutBackfill();
    old.stop();
    assertThatThrownBy(() -> canary.get("broken")).hasMessageContaining("CONVERSION_FAILED");
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.PENDING);

    cluster.getNode(cluster.getStatus().getLeaderNodeId()).restart();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.PENDING);
    assertThat(cluster.getChangeStatus(FORMAT).getBlockersList())
        .anySatisfy(blocker -> assertThat(blocker.getNextAction()).contains("phasegate worker"));
    assertThat(isDeployable(STRICT_BUILD)).isFalse();
    assertThat(isDeployable(OLD_BUILD)).isTrue();

    if (deletesRow) {
      simulation.awaitResult(canary.table.deleteAsync("broken")).getOrThrow();
    }
    startApplication("worker", STRICT_BUILD);
    if (!deletesRow) {
      simulation.runFor(Duration.ofSeconds(5));
      repairBalance(7);
    }
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }

  @Test
  void repairWaitsForStepOfAnotherFormat() {
    old.put("broken", new AccountV1(Long.MAX_VALUE, "")).getOrThrow();
    Application<AccountV2> canary = startApplication("canary", STRICT_BUILD);
    simulation.runFor(Duration.ofSeconds(5));
    // The registration of a format raises the table's fence, and waits for that of the cache.
    List<String> coordinators =
        cluster.getCoordinatorNodes().stream().map(SimulatedNode::getId).toList();
    simulation.getNetwork().partitionHosts(coordinators, List.of("cache-1", "cache-2", "cache-3"));
    SimulatedProcess other = simulation.startProcess("other");
    cluster
        .createClientBuilder(other)
        .service("other")
        .buildName("1")
        .format(Format.define("other", 1, JsonCodec.of(AccountV1.class)))
        .connectAsync();
    simulation.runFor(Duration.ofSeconds(1));
    other.schedule(Duration.ofSeconds(1), simulation.getNetwork()::healPartitions);

    repairBalance(7);

    assertThat(canary.get("broken")).contains(new AccountV2(7, ""));
  }

  @Test
  void jobChangesEachRowOnceDespiteFaultsAndConcurrentWrites() {
    writeRows();
    SimulatedApplication first =
        startJobWorker("first", (key, row) -> new AccountV1(row.balance() + 1_000, key));
    startJob(50);
    for (int index = 0; index < ROW_COUNT; index++) {
      simulation
          .awaitResult(
              old.table.updateAsync(
                  "key-" + index,
                  row -> new AccountV1(row.orElseThrow().balance() + 1, row.orElseThrow().fax())))
          .getOrThrow();
      simulation.runFor(Duration.ofMillis(5));
    }
    assertThat(getJobStatus().getProgress().getConvertedRecordCount())
        .isBetween(1L, ROW_COUNT - 1L);
    first.process().pause();
    SimulatedNode leader = cluster.getNode(cluster.getStatus().getLeaderNodeId());
    leader.getProcess().kill();
    leader.restart();
    startJobWorker("second", (key, row) -> new AccountV1(row.balance() + 1_000, key));
    simulation.runFor(Duration.ofSeconds(30));
    first.process().resume();
    startJob(0);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(getJobStatus().getFinished()).isTrue();
    IntStream.range(0, ROW_COUNT)
        .forEach(
            index ->
                assertThat(old.get("key-" + index)).contains(new AccountV1(1_001, "key-" + index)));
  }

  @Test
  @ExpectedToFail(
      value = "a row that is created behind the scan counts as created after the job",
      withExceptions = AssertionError.class)
  void jobVisitsRowsThatAreCreatedWhileItRuns() {
    writeRows();
    startJobWorker("worker", (key, row) -> new AccountV1(row.balance(), "done"));
    startJob(50);
    simulation.runFor(Duration.ofSeconds(3));
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> "added-" + index).toList();
    keys.forEach(key -> old.put(key, new AccountV1(0, "")).getOrThrow());
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(keys).allSatisfy(key -> assertThat(old.get(key)).contains(new AccountV1(0, "done")));
  }

  @Test
  void jobKeepsWriteThatCommitsWhileItsFunctionRuns() {
    old.put("key", new AccountV1(0, "")).getOrThrow();
    startJobWorker(
        "worker",
        (key, row) -> {
          if (row.balance() == 0) {
            old.put(key, new AccountV1(5, "")).getOrThrow();
          }
          return new AccountV1(row.balance() + 1_000, key);
        });
    startJob(0);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(old.get("key")).contains(new AccountV1(1_005, "key"));
  }

  @Test
  void jobPassesRowThatIsRewrittenDuringEveryCall() {
    writeRows();
    startJobWorker(
        "worker",
        (key, row) -> {
          if (key.equals("key-0")) {
            old.put(key, new AccountV1(row.balance() + 1, "")).getOrThrow();
          }
          return new AccountV1(row.balance(), "done");
        });
    startJob(0);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(old.get("key-99")).contains(new AccountV1(0, "done"));
    assertThat(listQuarantine(FORMAT + "/credit"))
        .singleElement()
        .satisfies(record -> assertThat(record.getReason()).contains("key=key-0", "rewritten"));
  }

  @Test
  void jobQuarantinesFailedRowAndRetriesOnlyThatRow() {
    writeRows();
    old.put("key-7", new AccountV1(0, "invalid")).getOrThrow();
    startJobWorker("worker", (key, row) -> new AccountV1(Long.parseLong("1" + row.fax()), "done"));
    startJob(0);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(listQuarantine(FORMAT + "/credit"))
        .singleElement()
        .satisfies(record -> assertThat(record.getReason()).contains("key=key-7"));
    assertThat(getJobStatus().getFinished()).isFalse();

    old.put("key-7", new AccountV1(0, "")).getOrThrow();
    simulation.awaitResult(
        cluster
            .getAdmin()
            .manageQuarantine(
                QuarantineRequest.newBuilder()
                    .setAction(QuarantineRequest.Action.RETRY)
                    .setFormat(FORMAT + "/credit")
                    .build()));
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(getJobStatus().getFinished()).isTrue();
    assertThat(old.get("key-7")).contains(new AccountV1(1, "done"));
  }

  @Test
  void retryOfJobCallsTheFunctionForNoRowThatIsDone() {
    writeRows();
    old.put("key-7", new AccountV1(0, "invalid")).getOrThrow();
    List<String> calledKeys = new ArrayList<>();
    startJobWorker(
        "worker",
        (key, row) -> {
          calledKeys.add(key);
          return new AccountV1(Long.parseLong("1" + row.fax()), "0");
        });
    startJob(0);
    simulation.runFor(Duration.ofSeconds(15));
    old.put("key-7", new AccountV1(0, "")).getOrThrow();
    calledKeys.clear();

    simulation.awaitResult(
        cluster
            .getAdmin()
            .manageQuarantine(
                QuarantineRequest.newBuilder()
                    .setAction(QuarantineRequest.Action.RETRY)
                    .setFormat(FORMAT + "/credit")
                    .build()));
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(getJobStatus().getFinished()).isTrue();
    assertThat(calledKeys).containsExactly("key-7");
  }

  @Test
  void jobSkipsRowsThatAreCreatedBehindItsScan() {
    writeRows();
    startJobWorker("worker", (key, row) -> new AccountV1(row.balance(), "done"));
    startJob(50);
    simulation.runFor(Duration.ofSeconds(3));
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> "added-" + index).toList();
    keys.forEach(key -> old.put(key, new AccountV1(0, "")).getOrThrow());
    assertThat(getJobStatus().getFinished()).isFalse();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(getJobStatus().getFinished()).isTrue();
    assertThat(keys)
        .map(key -> old.get(key).orElseThrow().fax())
        .contains("")
        .isSubsetOf("", "done");
  }

  private void applyStrictBuild() {
    applyBuild(STRICT_BUILD);
  }

  private void applyBuild(Format<?> format) {
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setApply(
                ApplyBuild.newBuilder()
                    .setBuild(describeBuild(format))
                    .setRevertWindowMillis(10_000)));
  }

  private Application<AccountV2> startCanaryWithoutBackfill() {
    return new Application<>(
        cluster.startApplication(
            "canary", builder -> builder.buildName(STRICT_BUILD.toString()).format(STRICT_BUILD)),
        STRICT_BUILD);
  }

  private SimulatedApplication startJobWorker(
      String host, BiFunction<String, AccountV1, AccountV1> function) {
    return cluster.startApplication(
        host, builder -> builder.backfillJob(OLD_BUILD, "credit", function));
  }

  private void startJob(long rowsPerSecond) {
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setConfigureJob(
                RecordPass.newBuilder()
                    .setKind(RecordPass.Kind.JOB)
                    .setFormat(FORMAT)
                    .setName("credit")
                    .setMaxRecordsPerSecond(rowsPerSecond)));
  }

  private PassStatus getJobStatus() {
    return cluster.getStatus().getPasses(0);
  }

  private void writeRows() {
    IntStream.range(0, ROW_COUNT)
        .forEach(index -> old.put("key-" + index, new AccountV1(0, "")).getOrThrow());
  }

  private void repairBalance(long balance) {
    simulation.awaitResult(
        cluster
            .getAdmin()
            .manageQuarantine(
                QuarantineRequest.newBuilder()
                    .setAction(QuarantineRequest.Action.REPAIR)
                    .setFormat(FORMAT)
                    .setId(listQuarantine(FORMAT).get(0).getId())
                    .setPayload(
                        ByteString.copyFromUtf8("{\"balance\":" + balance + ",\"fax\":\"\"}"))
                    .build()));
  }

  private List<QuarantinedRecord> listQuarantine(String key) {
    return simulation
        .awaitResult(
            cluster
                .getAdmin()
                .call(
                    BackfillMethods.LIST_QUARANTINE,
                    ListQuarantineRequest.newBuilder().setFormat(key).build()))
        .getRecordsList();
  }

  private boolean isDeployable(Format<?> format) {
    return simulation
        .awaitResult(cluster.getAdmin().checkDeployment(describeBuild(format)))
        .getDeployable();
  }
}
