package io.phasegate.harness.checker;

import static io.phasegate.harness.history.Operation.CONSUME;
import static io.phasegate.harness.history.Operation.DRAIN;
import static io.phasegate.harness.history.Operation.EFFECT_READ;
import static io.phasegate.harness.history.Operation.ENQUEUE;
import static io.phasegate.harness.history.Operation.STALE_WRITE;
import static io.phasegate.harness.history.WriteIds.ABSENT;
import static io.phasegate.harness.history.WriteIds.BULK_LOAD;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.history.Event.FaultKind;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MessageCheckTest extends CheckerTestBase {
  @Test
  void reportsEffectAppliedTwice() throws IOException {
    oldProcess.recordSuccess(ENQUEUE, 100, 10, 20);
    recordEffectCount(2);
    run.assertViolations(Promise.P3);
  }

  @Test
  void reportsDeliveredMessageWithoutEffect() throws IOException {
    oldProcess.recordLoad(10);
    newProcess.recordSuccess(CONSUME, BULK_LOAD, 30, 40);
    recordEffectCount(0);
    run.assertViolations(Promise.P3);
  }

  @Test
  void reportsMessageThatWasNeverDelivered() throws IOException {
    oldProcess.recordSuccess(ENQUEUE, 100, 10, 20);
    recordEffectCount(0);
    run.assertViolations(Promise.P2);
  }

  @Test
  void reportsEffectOfRefusedMessage() throws IOException {
    oldProcess.recordRefusal(STALE_WRITE, 100, 10, ErrorCode.STALE_EPOCH);
    recordEffectCount(1);
    run.assertViolations(Promise.P3);
  }

  @Test
  void reportsDeliveryThatLostField() throws IOException {
    newProcess.setGroupMask(0b11).recordSuccess(ENQUEUE, 100, 10, 20);
    newProcess.recordSuccess(CONSUME, 100, 30, 40).setWriteId(1, ABSENT);
    run.assertViolations(Promise.P2);
  }

  @Test
  void acceptsRedeliveryWithOneEffect() throws IOException {
    oldProcess.recordSuccess(ENQUEUE, 100, 10, 20);
    oldProcess.recordSuccess(CONSUME, 100, 15, 40);
    newProcess.recordSuccess(CONSUME, 100, 50, 60);
    recordEffectCount(1);
    assertThat(run.assertNoViolation().counters()).doesNotContainKey("unverifiedKeyCount");
  }

  @Test
  void acceptsMissingEffectOfTimedOutEnqueue() throws IOException {
    run.logFault(FaultKind.PARTITION, "old", 5, 15);
    oldProcess.recordTimeout(ENQUEUE, 100, 10);
    recordEffectCount(0);
    run.assertNoViolation();
  }

  @Test
  void countsMessageThatMayStillBeQueued() throws IOException {
    oldProcess.recordSuccess(ENQUEUE, 100, 10, 20);
    newProcess.recordSuccess(EFFECT_READ, 0, 110, 120);
    assertThat(run.assertNoViolation().counters()).containsEntry("undrainedMessageCount", 1L);
  }

  private void recordEffectCount(int effectCount) {
    newProcess.recordSuccess(DRAIN, 0, 90, 100);
    newProcess.recordSuccess(EFFECT_READ, effectCount, 110, 120);
  }
}
