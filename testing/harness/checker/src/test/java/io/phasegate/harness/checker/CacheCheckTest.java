package io.phasegate.harness.checker;

import static io.phasegate.harness.history.Operation.CACHED_READ;
import static io.phasegate.harness.history.Operation.CACHE_DELETE;
import static io.phasegate.harness.history.Operation.CACHE_READ;
import static io.phasegate.harness.history.Operation.CACHE_WRITE;
import static io.phasegate.harness.history.Operation.TABLE_READ;
import static io.phasegate.harness.history.Operation.TABLE_WRITE;
import static io.phasegate.harness.history.WriteIds.ABSENT;
import static io.phasegate.harness.history.WriteIds.BULK_LOAD;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.history.Event.FaultKind;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CacheCheckTest extends CheckerTestBase {
  @BeforeEach
  void loadRecords() {
    oldProcess.recordLoad(10);
  }

  @Test
  void reportsCachedValueReplacedByAcknowledgedWrite() throws IOException {
    oldProcess.recordSuccess(TABLE_WRITE, 100, 10, 20);
    newProcess.recordSuccess(CACHED_READ, BULK_LOAD, 21, 22);
    run.assertViolations(Promise.P5);
  }

  @Test
  void acceptsOldCachedValueBetweenCommitAndAcknowledgement() throws IOException {
    oldProcess.recordSuccess(TABLE_WRITE, 100, 10, 20);
    newProcess.recordSuccess(TABLE_READ, 100, 11, 12);
    newProcess.recordSuccess(CACHED_READ, BULK_LOAD, 20, 22);
    run.assertNoViolation();
  }

  @Test
  void reportsSetThatUndoesLaterDelete() throws IOException {
    oldProcess.recordSuccess(CACHE_WRITE, 100, 10, 20);
    oldProcess.recordSuccess(CACHE_DELETE, ABSENT, 30, 40);
    newProcess.recordSuccess(CACHE_READ, ABSENT, 41, 42);
    newProcess.recordSuccess(CACHE_READ, 100, 50, 60);
    run.assertViolations(Promise.P2);
  }

  @Test
  void reportsAbandonedSetThatReturnsAfterLaterSet() throws IOException {
    oldProcess.recordPending(CACHE_WRITE, 100, 10);
    newProcess.recordSuccess(CACHE_READ, 100, 20, 21);
    newProcess.recordSuccess(CACHE_WRITE, 200, 30, 40);
    newProcess.recordSuccess(CACHE_READ, 100, 50, 60);

    // No logged fault excuses the set that got no response.
    run.assertViolations(Promise.P2, Promise.P8);
  }

  @Test
  void reportsSetOfKilledWriterThatIsFirstReadAfterLaterSet() throws IOException {
    oldProcess.recordPending(CACHE_WRITE, 100, 10);
    run.logFault(FaultKind.KILL, "old", 15, 16);
    newProcess.recordSuccess(CACHE_WRITE, 200, 30, 40);
    newProcess.recordSuccess(CACHE_READ, 100, 50, 60);
    run.assertViolations(Promise.P2);
  }

  @Test
  void acceptsSetOfWriterThatWasKilledAfterAnotherSetBegan() throws IOException {
    oldProcess.recordPending(CACHE_WRITE, 100, 10);
    run.logFault(FaultKind.KILL, "old", 35, 36);
    newProcess.recordSuccess(CACHE_WRITE, 200, 30, 40);
    newProcess.recordSuccess(CACHE_READ, 100, 50, 60);
    run.assertNoViolation();
  }

  @Test
  void reportsLostCacheOnlyEntries() throws IOException {
    oldProcess.recordSuccess(CACHE_WRITE, 100, 10, 20);
    newProcess.recordSuccess(CACHE_READ, ABSENT, 50, 60);
    newProcess.setKey(8).recordSuccess(CACHE_READ, ABSENT, 50, 60);
    run.assertViolations(Promise.P2, Promise.P2);
  }

  @Test
  void reportsMissDuringSetAndAfterConcurrentSets() throws IOException {
    oldProcess.recordSuccess(CACHE_WRITE, 100, 10, 20);
    newProcess.recordSuccess(CACHE_READ, ABSENT, 11, 12);
    newProcess.recordSuccess(CACHE_WRITE, 200, 15, 25);
    newProcess.recordSuccess(CACHE_READ, ABSENT, 50, 60);
    run.assertViolations(Promise.P2, Promise.P2);
  }

  @Test
  void acceptsMissAfterDeleteThatOverlapsSet() throws IOException {
    oldProcess.recordSuccess(CACHE_DELETE, ABSENT, 10, 20);
    newProcess.recordSuccess(CACHE_WRITE, 200, 15, 25);
    newProcess.recordSuccess(CACHE_READ, ABSENT, 50, 60);
    run.assertNoViolation();
  }

  @Test
  void fullCacheExcusesOnlyMissesOfOldEntries() throws IOException {
    run.expectEvictionAfter(1000);
    newProcess.recordSuccess(CACHE_WRITE, 100, 10, 20);
    newProcess.recordSuccess(CACHE_WRITE, 200, 2000, 2010);
    newProcess.recordSuccess(CACHE_READ, ABSENT, 2900, 2910);
    newProcess.recordSuccess(CACHE_READ, ABSENT, 3100, 3110);
    newProcess.recordSuccess(CACHE_READ, 100, 3200, 3210);
    Report report = run.assertViolations(Promise.P2, Promise.P2);
    assertThat(report.evictedEntryMissRatio()).isEqualTo(1.0 / 3);
  }

  @Test
  void acceptsMissAfterCacheFault() throws IOException {
    run.logFault(FaultKind.KILL, "cache-1", 30, 40);
    newProcess.recordSuccess(CACHE_READ, ABSENT, 50_000, 50_001);
    run.assertNoViolation();
  }
}
