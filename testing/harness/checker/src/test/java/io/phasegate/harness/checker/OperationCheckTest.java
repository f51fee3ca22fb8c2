package io.phasegate.harness.checker;

import static io.phasegate.harness.history.Operation.CACHED_READ;
import static io.phasegate.harness.history.Operation.SESSION_OPEN;
import static io.phasegate.harness.history.Operation.STALE_WRITE;
import static io.phasegate.harness.history.Operation.TABLE_READ;
import static io.phasegate.harness.history.Operation.TABLE_WRITE;
import static io.phasegate.harness.history.WriteIds.ABSENT;
import static io.phasegate.harness.history.WriteIds.BULK_LOAD;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.Event.FaultKind;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperationCheckTest extends CheckerTestBase {
  @Test
  void reportsRecordOfVersionWithoutCodec() throws IOException {
    oldProcess.recordLoad(10);
    oldProcess.recordSuccess(CACHED_READ, BULK_LOAD, 10, 20).setVersion(2);
    newProcess.recordSuccess(CACHED_READ, BULK_LOAD, 10, 20).setVersion(2);
    run.assertViolations(Promise.P1);
  }

  @Test
  void reportsDecodeFailureButNotRefusalOfUnhealthyProcess() throws IOException {
    run.logFault(FaultKind.PAUSE, "old", 5, 50);
    oldProcess.recordRefusal(TABLE_READ, ABSENT, 51, ErrorCode.CONVERSION_FAILED);
    oldProcess.recordRefusal(TABLE_READ, ABSENT, 52, ErrorCode.UNREADABLE_VERSION);
    run.assertViolations(Promise.P1);
  }

  @Test
  void reportsAcceptedStaleWrite() throws IOException {
    oldProcess.recordRefusal(STALE_WRITE, 100, 10, ErrorCode.STALE_EPOCH);
    oldProcess.recordRefusal(STALE_WRITE, 150, 10, ErrorCode.UNAVAILABLE);
    oldProcess.recordSuccess(STALE_WRITE, 200, 20, 30);
    Report report = run.assertViolations(Promise.P4);
    assertThat(report.staleWriteAttemptCount()).isEqualTo(2);
    assertThat(report.staleWriteAcceptedCount()).isEqualTo(1);
  }

  @Test
  void reportsWriteOfPreviousBuildAfterFinalization() throws IOException {
    run.logFinalization(100, "old");
    oldProcess.recordSuccess(TABLE_WRITE, 100, 90, 95);
    oldProcess.recordRefusal(TABLE_WRITE, 200, 101, ErrorCode.NOT_ADMITTED);
    oldProcess.recordSuccess(TABLE_WRITE, 300, 110, 120);
    newProcess.recordSuccess(TABLE_WRITE, 400, 130, 140);
    Report report = run.assertViolations(Promise.P4);
    assertThat(report.staleWriteAcceptedCount()).isEqualTo(1);
    assertThat(report.counters()).containsEntry("outdatedWriteCount", 1L);
  }

  @Test
  void reportsOldEpochOnlyIfWriteBeganAfterStepWasComplete() throws IOException {
    run.logPhase(100, "MIGRATING", 3);
    newProcess.recordSuccess(TABLE_WRITE, 100, 99, 120).setEpoch(2);
    newProcess.recordSuccess(TABLE_WRITE, 200, 101, 120).setEpoch(3);
    newProcess.recordSuccess(TABLE_WRITE, 300, 101, 120).setEpoch(2);
    run.assertViolations(Promise.P4);
  }

  @Test
  void reportsErrorsOfHealthyProcessWhileOneReplicaIsDown() throws IOException {
    run.logFault(FaultKind.KILL, "table-1", 5, 50);
    newProcess.recordTimeout(TABLE_WRITE, 100, 10);
    newProcess.recordRefusal(TABLE_READ, ABSENT, 20, ErrorCode.STALE_EPOCH);
    newProcess.recordPending(TABLE_READ, ABSENT, 30);
    assertThat(run.assertViolations(Promise.P8, Promise.P8, Promise.P8).applicationErrorCount())
        .isEqualTo(3);
  }

  @Test
  void acceptsOnlyOverloadedErrorsAndOnlyInOverloadStage() throws IOException {
    run.logStage(100, Event.Stage.OVERLOAD);
    run.logStage(200, Event.Stage.VERIFICATION);
    newProcess.recordRefusal(TABLE_WRITE, 100, 150, ErrorCode.OVERLOADED);
    newProcess.recordTimeout(TABLE_WRITE, 200, 160);
    newProcess.recordRefusal(TABLE_WRITE, 300, 250, ErrorCode.OVERLOADED);
    assertThat(run.assertViolations(Promise.P8, Promise.P8).counters())
        .containsEntry("overloadedErrorCount", 1L);
  }

  @Test
  void reportsErrorOnlyAfterPausedProcessHasRecovered() throws IOException {
    run.logFault(FaultKind.PAUSE, "new", 10, 30_000);
    newProcess.recordTimeout(TABLE_WRITE, 100, 10);
    newProcess.recordTimeout(TABLE_WRITE, 200, 40_000);
    run.assertViolations(Promise.P8);
  }

  @Test
  void acceptsErrorOnlyOfPartitionedProcessWhileHealIsIncomplete() throws IOException {
    run.logHealStart(run.logFaultStart(FaultKind.PARTITION, "new", 10), 1000);
    newProcess.recordTimeout(TABLE_WRITE, 100, 90_000);
    oldProcess.recordTimeout(TABLE_WRITE, 200, 90_000);

    assertThat(run.assertViolations(Promise.P8).violationExamples().get(Promise.P8))
        .singleElement()
        .asString()
        .startsWith("process=old");
  }

  @Test
  void reportsErrorOfPartitionedProcessAfterHealIsComplete() throws IOException {
    int faultId = run.logFaultStart(FaultKind.PARTITION, "new", 10);
    run.logHealStart(faultId, 1000);
    run.logFaultEnd(faultId, 30_000);
    newProcess.recordTimeout(TABLE_WRITE, 100, 20_000);
    newProcess.recordTimeout(TABLE_WRITE, 200, 32_001);

    run.assertViolations(Promise.P8);
  }

  @Test
  void acceptsRefusalsOfBuildThatIsNoLongerCapable() throws IOException {
    run.logFault(FaultKind.PAUSE, "old", 10, 30_000);
    run.logState(20_000, 2, 1, List.of(1, 2));
    oldProcess.recordRefusal(TABLE_WRITE, 100, 60_000, ErrorCode.NOT_ADMITTED);
    run.startProcess("late", 1).recordRefusal(SESSION_OPEN, 0, 60_000, ErrorCode.NOT_ADMITTED);
    run.assertNoViolation();
  }

  @Test
  void reportsErrorOfOldBuildThatRecoveredBeforeExpand() throws IOException {
    run.logFault(FaultKind.PAUSE, "old", 10, 30_000);
    oldProcess.recordTimeout(TABLE_WRITE, 100, 40_000);
    run.logState(50_000, 2, 1, List.of(1, 2));
    run.assertViolations(Promise.P8);
  }

  @Test
  void reportsRefusedAdmissionOfCapableBuild() throws IOException {
    run.logState(10, 2, 1, List.of(1, 2));
    newProcess.recordRefusal(SESSION_OPEN, 0, 20, ErrorCode.NOT_ADMITTED);
    run.assertViolations(Promise.P8);
  }
}
