package io.phasegate.harness.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.history.Event.CommandKind;
import io.phasegate.harness.history.Event.FaultKind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BarrierCheckTest extends CheckerTestBase {
  @BeforeEach
  void registerFormat() {
    run.logState(1, 1, 1, List.of(1));
  }

  @Test
  void reportsExpandWhileOldProcessIsLive() throws IOException {
    oldProcess.recordAdmission(1, 10);
    logExpand(100);
    oldProcess.recordExit(101);
    run.assertViolations(Promise.P7);
  }

  @Test
  void reportsOldProcessAdmittedFromEarlierState() throws IOException {
    logExpand(100);
    oldProcess.recordAdmission(1, 200);
    run.assertViolations(Promise.P7);
  }

  @Test
  void reportsOldProcessAdmittedAfterExpand() throws IOException {
    logExpand(100);
    oldProcess.recordAdmission(2, 200);
    run.assertViolations(Promise.P7);
  }

  @Test
  void reportsExpandThatDidNotWaitForPausedProcess() throws IOException {
    oldProcess.recordAdmission(1, 10);
    run.logFault(FaultKind.PAUSE, "old", 50, 60_000);
    logExpand(100);
    run.assertViolations(Promise.P7);
  }

  @Test
  void acceptsStepsAfterOldProcessesExitedWereKilledOrTimedOut() throws IOException {
    oldProcess.recordAdmission(1, 10);
    oldProcess.recordExit(11_000);
    run.startProcess("killed", 1).recordAdmission(1, 10);
    run.logFault(FaultKind.KILL, "killed", 10_999, 10_999);
    run.startProcess("paused", 1).recordAdmission(1, 10);
    run.logFault(FaultKind.PAUSE, "paused", 1_000, 20_000);
    logExpand(11_000);
    run.logState(60_000, 3, 2, List.of(1, 2));
    assertThat(run.assertNoViolation().sessionCount()).isEqualTo(3);
  }

  @Test
  void reportsEachForwardStepUnderPartition() throws IOException {
    run.logFault(FaultKind.PARTITION, "new", 50, 1_000);
    run.logCommand(60, CommandKind.START);
    logExpand(100);
    run.logState(200, 3, 2, List.of(1, 2));
    run.logState(300, 4, 2, List.of(2));
    run.assertViolations(Promise.P6, Promise.P6, Promise.P6);
  }

  @Test
  void reportsStepWhoseConfirmationsExpiredUnderPartition() throws IOException {
    run.logCommand(40, CommandKind.START);
    run.logFault(FaultKind.PARTITION, "new", 50, 100_000);
    logExpand(60_000);
    run.assertViolations(Promise.P6);
  }

  @Test
  void acceptsStepProposedBeforePartitionAndStepAfterIt() throws IOException {
    run.logCommand(40, CommandKind.START);
    run.logFault(FaultKind.PARTITION, "new", 50, 1_000);
    logExpand(100);
    run.logState(1_001, 3, 2, List.of(1, 2));
    run.assertNoViolation();
  }

  @Test
  void reportsStepUnderPartitionOnlyBeforeHealStarts() throws IOException {
    run.logHealStart(run.logFaultStart(FaultKind.PARTITION, "new", 50), 1_000);
    run.logCommand(60, CommandKind.START);
    logExpand(999);
    run.logState(1_001, 3, 2, List.of(1, 2));
    run.assertViolations(Promise.P6);
  }

  @Test
  void acceptsRollbackUnderPartition() throws IOException {
    logExpand(10);
    run.logState(20, 3, 2, List.of(1, 2));
    run.logFault(FaultKind.PARTITION, "new", 50, 1_000);
    run.logState(100, 4, 1, List.of(1, 2));
    run.logState(200, 5, 1, List.of(1));
    run.assertNoViolation();
  }

  private void logExpand(long millis) {
    run.logState(millis, 2, 1, List.of(1, 2));
  }
}
