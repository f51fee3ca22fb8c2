package io.phasegate.harness.checker;

import static io.phasegate.harness.history.Operation.CACHED_READ;
import static io.phasegate.harness.history.Operation.CONVERT;
import static io.phasegate.harness.history.Operation.STAGE;
import static io.phasegate.harness.history.Operation.TABLE_READ;
import static io.phasegate.harness.history.WriteIds.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.phasegate.harness.checker.Report.ChangeOutcome;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.Event.CommandKind;
import io.phasegate.harness.history.Event.Stage;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.spec.KeySlice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportTest extends CheckerTestBase {
  @Test
  void leavesRolloutAndHoldsOutOfUpgradeTime() throws IOException {
    recordSwitch();
    run.logCommand(5_000, CommandKind.PROMOTE);
    run.logCpuTime(4_000, 10);
    newProcess.setKey(1_000).recordSuccess(CONVERT, 0, 6_000, 6_001).setEpoch(3);
    run.logPhase(7_000, "MIGRATED", 3);
    run.logCpuTime(8_000, 50);
    run.logCommand(20_000, CommandKind.CONTRACT);
    run.logState(20_010, 4, 2, List.of(2));
    run.logPhase(20_030, "STABLE", 4);

    Report report = run.assertNoViolation();
    assertThat(report.changes())
        .containsExactly(
            new Report.Change(
                "listing",
                2,
                ChangeOutcome.CONTRACTED,
                80.0,
                2_000.0,
                1_000,
                30.0,
                2_110.0,
                2_110.0,
                null));
    assertThat(report.conversionCpuSeconds()).isEqualTo(20);
  }

  @Test
  void leavesRevertWindowOutOfSwitchDelay() throws IOException {
    recordSwitch();
    run.logRevertWindow(1_000, 50);

    assertThat(run.assertNoViolation().changes().get(0).switchDelayMillis()).isEqualTo(30.0);
  }

  @Test
  void countsStagingBeforeSwitchInUpgradeTimeButNotInWaitAfterRollout() throws IOException {
    recordSwitch();
    newProcess.setKey(600).recordSuccess(STAGE, 0, 1_100, 1_100).setEpoch(1);
    newProcess.setKey(300).recordSuccess(STAGE, 0, 1_600, 1_600).setEpoch(1);
    newProcess.setKey(100).recordSuccess(STAGE, 0, 3_000, 3_000).setEpoch(3);
    run.logPhase(7_000, "MIGRATED", 3);
    run.logState(7_010, 4, 2, List.of(2));
    run.logPhase(7_030, "STABLE", 4);

    Report.Change change = run.assertNoViolation().changes().get(0);
    assertThat(change.convertedRecordCount()).isEqualTo(1_000);
    assertThat(change.upgradeMillis() - change.waitAfterRolloutMillis()).isEqualTo(500);
  }

  @Test
  void measuresRollbackUntilOldBuildIsAdmitted() throws IOException {
    recordSwitch();
    run.logCommand(3_000, CommandKind.ROLLBACK);
    run.logState(3_010, 4, 1, List.of(1, 2));
    run.logState(3_500, 5, 1, List.of(1));
    run.logPhase(3_600, "STABLE", 5);
    oldProcess.setKey(8).recordAdmission(5, 3_700);
    run.logCommand(4_000, CommandKind.START);
    run.logCommand(4_100, CommandKind.ROLLBACK);
    run.logCommand(5_000, CommandKind.START);
    run.logCommand(5_100, CommandKind.START);

    assertThat(run.assertNoViolation().changes())
        .extracting(Report.Change::outcome, Report.Change::rollbackMillis)
        .containsExactly(
            tuple(ChangeOutcome.ROLLED_BACK, 700.0),
            tuple(ChangeOutcome.ROLLED_BACK, 0.0),
            tuple(ChangeOutcome.BLOCKED, null));
  }

  @Test
  void acceptsSteadyLatencyAndHitRatio() throws IOException {
    recordCacheReads(run, newProcess, 0, 0);
    Report report = run.createReport();
    assertThat(report.latencyConditionHeld()).isTrue();
    assertThat(report.hitRatioConditionHeld()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "0, 0"})
  void judgesARepairFromTheEndOfItsDelay(int sendDelayMillis, int expectedFailureCount)
      throws IOException {
    recordCacheReads(run, newProcess, sendDelayMillis, 0);
    run.logFaultStart(Event.FaultKind.KILL, "table-1", 21_000);
    run.logRepair("table-1", 30_000, 5_000, 1_000_000_000);

    Report report = run.createReport();
    assertThat(report.repairs())
        .containsExactly(new Report.Repair("table-1", 4_000, 1_000_000_000, 250.0));
    assertThat(report.faultLatencies())
        .extracting(Report.FaultLatency::operationCount)
        .containsExactly(40L);
    assertThat(report.describeExceededFaultLatencies()).hasSize(expectedFailureCount);
  }

  @Test
  void ordersFaultLatenciesByOperation() throws IOException {
    newProcess.recordSuccess(TABLE_READ, ABSENT, 26_000, 26_001).setScheduledMicros(26_000_000);
    newProcess.recordSuccess(CACHED_READ, ABSENT, 27_000, 27_001).setScheduledMicros(27_000_000);
    run.logFaultStart(Event.FaultKind.KILL, "table-1", 21_000);
    run.logRepair("table-1", 30_000, 5_000, 1);

    assertThat(run.createReport().faultLatencies())
        .extracting(Report.FaultLatency::operation)
        .containsExactly("CACHED_READ", "TABLE_READ");
  }

  @Test
  void mergesLatencyFromScheduledTimeAndHitRatioOfTwoHosts(@TempDir Path directory)
      throws IOException {
    RecordedRun otherHost = new RecordedRun(directory, new KeySlice(1, 2));
    recordCacheReads(run, newProcess, 0, 0);
    recordCacheReads(otherHost, otherHost.startProcess("other", 1), 4, 1);

    Report report = Checker.mergeReports(List.of(run.checkHost(), otherHost.checkHost()));
    assertThat(report.operationCount()).isEqualTo(600);
    assertThat(report.latencies())
        .extracting(Report.Latency::phase)
        .containsExactly("BASELINE", "MIGRATING");
    assertThat(report.latencies().get(1).baselineP99Millis()).isCloseTo(1, within(0.01));
    assertThat(report.latencies().get(1).p99Millis()).isCloseTo(5, within(0.05));
    assertThat(report.latencyConditionHeld()).isFalse();
    assertThat(report.maxP99Ratio()).isCloseTo(5, within(0.1));
    assertThat(report.cacheHitRatioDrop()).isEqualTo(5);
    assertThat(report.hitRatioConditionHeld()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"4, true", "0, false"})
  void judgesAPhaseByItsPairedWindows(int stoppedDelayMillis, boolean expectedHeld)
      throws IOException {
    recordCacheReads(run, newProcess, 4, 0);
    run.logBackfillStop(30_010, 30_090);
    newProcess
        .recordSuccess(CACHED_READ, ABSENT, 30_050, 30_051)
        .setScheduledMicros(1000L * (30_050 - stoppedDelayMillis));

    Report report = run.createReport();

    assertThat(report.pairedLatencies())
        .extracting(Report.Latency::phase)
        .containsExactly("MIGRATING");
    assertThat(report.maxP99Ratio()).isCloseTo(5, within(0.1));
    assertThat(report.latencyConditionHeld()).isEqualTo(expectedHeld);
    assertThat(report.describeFailedConditions()).hasSize(expectedHeld ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({
    // Latencies in microseconds: baseline, redeployment, rollout, migration.
    "4000, 5400, 6400, 4900, ",
    "4000, 5400, 6600, 4900, PENDING",
    "4000, 4000, 5100, 4900, PENDING",
    "4000, 5600, 5600, 4900, REDEPLOYMENT",
    "4900, 6500, 6500, 4900, ",
    "4900, 6700, 6500, 4900, REDEPLOYMENT",
    "4000, 5400, 5400, 5100, MIGRATING",
    "5100, 5100, 5100, 5100, BASELINE"
  })
  void judgesOnlyTheRolloutByTheRedeployment(
      int baselineMicros,
      int redeploymentMicros,
      int rolloutMicros,
      int migrationMicros,
      @Nullable String expectedFailedPhase)
      throws IOException {
    run.logStage(10_000, Stage.BASELINE);
    run.logStage(20_000, Stage.REDEPLOYMENT);
    run.logStage(30_000, Stage.CHANGE);
    run.logPhase(30_000, "PENDING", 1);
    run.logPhase(40_000, "MIGRATING", 3);
    run.logStage(50_000, Stage.VERIFICATION);
    int[] latencyMicros = {baselineMicros, redeploymentMicros, rolloutMicros, migrationMicros};
    for (int millis = 10_000; millis < 50_000; millis += 100) {
      newProcess
          .recordSuccess(CACHED_READ, ABSENT, millis, millis + 1)
          .setScheduledMicros(1000L * (millis + 1) - latencyMicros[millis / 10_000 - 1]);
    }

    Report report = run.createReport();

    assertThat(report.latencies()).hasSize(4);
    assertThat(report.rolloutLatencies())
        .extracting(Report.Latency::phase)
        .containsExactly("PENDING");
    assertThat(report.latencyConditionHeld()).isEqualTo(expectedFailedPhase == null);
    assertThat(report.describeFailedConditions())
        .hasSize(expectedFailedPhase == null ? 0 : 1)
        .allMatch(failure -> failure.contains("phase=" + expectedFailedPhase));
  }

  @Test
  void judgesTheRolloutByTheBaselineIfTheRedeploymentIsTooShort() throws IOException {
    run.logStage(10_000, Stage.BASELINE);
    run.logStage(20_000, Stage.REDEPLOYMENT);
    run.logStage(21_000, Stage.CHANGE);
    run.logStage(40_000, Stage.VERIFICATION);
    for (int millis = 10_000; millis < 40_000; millis += 100) {
      newProcess
          .recordSuccess(CACHED_READ, ABSENT, millis, millis + (millis < 20_000 ? 1 : 9))
          .setScheduledMicros(1000L * millis);
    }

    Report report = run.createReport();

    assertThat(report.rolloutLatencies()).isEmpty();
    assertThat(report.latencyConditionHeld()).isFalse();
  }

  @Test
  void reportsMeanCoresOfEachPhaseAndGroup() throws IOException {
    recordCacheReads(run, newProcess, 0, 0);
    run.logCpuTime(0, 0);
    run.logCpuTime(20_000, 80);
    run.logCpuTime(40_000, 240);

    Report report = run.createReport();

    assertThat(report.baselineCoreCount()).isEqualTo(4);
    assertThat(report.cpuUsage())
        .containsExactly(
            new Report.CpuUsage("BASELINE", 10, 4, 0.4, Map.of("web", 3.0, "table", 1.0)),
            new Report.CpuUsage("MIGRATING", 20, 8, 0.8, Map.of("web", 6.0, "table", 2.0)));
  }

  private void recordSwitch() {
    run.logState(1, 1, 1, List.of(1));
    oldProcess.recordAdmission(1, 10);
    newProcess.recordAdmission(1, 10);
    run.logCommand(100, CommandKind.START);
    oldProcess.recordExit(1_000);
    run.logState(1_020, 2, 1, List.of(1, 2));
    run.logState(1_050, 3, 2, List.of(1, 2));
    newProcess.recordAdoption(3, 1_080);
    run.logPhase(1_100, "MIGRATING", 3);
  }

  /** Records 10 s of baseline and 20 s of migration, which begins with seconds of misses. */
  private static void recordCacheReads(
      RecordedRun host, RecordedProcess process, int sendDelayMillis, int missSeconds) {
    host.logStage(10_000, Stage.BASELINE);
    host.logStage(20_000, Stage.CHANGE);
    host.logPhase(20_000, "MIGRATING", 3);
    host.logStage(40_000, Stage.VERIFICATION);
    for (long millis = 10_000; millis < 40_000; millis += 100) {
      HistoryEntry read = process.recordSuccess(CACHED_READ, ABSENT, millis, millis + 1);
      read.setScheduledMicros(1000 * (millis < 20_000 ? millis : millis - sendDelayMillis));
      if (millis < 20_000 || millis >= 20_000 + 1000L * missSeconds) {
        read.markCacheHit();
      }
    }
  }
}
