package io.phasegate.harness.checker;

import static io.phasegate.harness.history.Operation.TABLE_DELETE;
import static io.phasegate.harness.history.Operation.TABLE_READ;
import static io.phasegate.harness.history.Operation.TABLE_WRITE;
import static io.phasegate.harness.history.WriteIds.ABSENT;
import static io.phasegate.harness.history.WriteIds.BULK_LOAD;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.history.Event.FaultKind;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Outcome;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TableCheckTest extends CheckerTestBase {
  @Test
  void reportsLostAcknowledgedWrite() throws IOException {
    oldProcess.recordLoad(10);
    oldProcess.recordSuccess(TABLE_WRITE, 100, 10, 20);
    newProcess.recordSuccess(TABLE_READ, BULK_LOAD, 30, 40);
    assertThat(run.assertViolations(Promise.P2).violationExamples().get(Promise.P2))
        .singleElement()
        .asString()
        .contains("process=new", "key=7", "replaced by writeId=100");
  }

  @Test
  void reportsMissingBulkLoadedRow() throws IOException {
    oldProcess.recordLoad(10);
    newProcess.setKey(9).recordSuccess(TABLE_READ, ABSENT, 30, 40);
    newProcess.setKey(10).recordSuccess(TABLE_READ, ABSENT, 30, 40);
    run.assertViolations(Promise.P2);
  }

  @Test
  void reportsRestoredDeletedRow() throws IOException {
    oldProcess.recordLoad(10);
    oldProcess.recordSuccess(TABLE_DELETE, ABSENT, 10, 20);
    newProcess.recordSuccess(TABLE_READ, ABSENT, 21, 22);
    newProcess.recordSuccess(TABLE_READ, BULK_LOAD, 30, 40);
    run.assertViolations(Promise.P2);
  }

  @Test
  void reportsNewFieldErasedByOldWriter() throws IOException {
    recordOldWriteAfterNewWrite().setWriteId(2, ABSENT);
    run.assertViolations(Promise.P2);
  }

  @Test
  void acceptsNewFieldKeptByOldWriter() throws IOException {
    recordOldWriteAfterNewWrite().setWriteId(2, 100);
    run.assertNoViolation();
  }

  @Test
  void reportsCorruptValue() throws IOException {
    newProcess.recordPending(TABLE_READ, 100, 10).complete(Outcome.CORRUPT, 20_000);
    run.assertViolations(Promise.P2);
  }

  @Test
  void reportsVisibleRefusedWrite() throws IOException {
    run.logFault(FaultKind.PARTITION, "old", 5, 15);
    oldProcess.recordRefusal(TABLE_WRITE, 100, 10, ErrorCode.UNAVAILABLE);
    newProcess.recordSuccess(TABLE_READ, 100, 30, 40);
    run.assertViolations(Promise.P2);
  }

  @Test
  void acceptsWriteOfKilledProcessThatTakesEffectLate() throws IOException {
    run.logFault(FaultKind.KILL, "old", 11, 12);
    oldProcess.recordPending(TABLE_WRITE, 100, 10);
    newProcess.recordSuccess(TABLE_WRITE, 200, 20, 30);
    newProcess.recordSuccess(TABLE_READ, 200, 40, 50);
    newProcess.recordSuccess(TABLE_READ, 100, 60, 70);
    run.assertNoViolation();
  }

  @Test
  void countsWriteThatNoReadVerified() throws IOException {
    oldProcess.recordSuccess(TABLE_WRITE, 100, 10, 20);
    oldProcess.setKey(8).recordSuccess(TABLE_WRITE, 200, 10, 20);
    oldProcess.recordSuccess(TABLE_READ, 200, 30, 40);
    assertThat(run.assertNoViolation().counters()).containsEntry("unverifiedKeyCount", 1L);
  }

  private HistoryEntry recordOldWriteAfterNewWrite() {
    newProcess.setGroupMask(0b101).recordSuccess(TABLE_WRITE, 100, 10, 20);
    oldProcess.recordSuccess(TABLE_WRITE, 200, 30, 40);
    return newProcess.recordSuccess(TABLE_READ, 200, 50, 60);
  }
}
