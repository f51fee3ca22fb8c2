package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.BackfillProgress;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.QueueStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusTextTest {
  @Test
  void namesQueueThatNoRunningBuildCanDecode() {
    FleetStatus status =
        FleetStatus.newBuilder()
            .addQueues(
                QueueStatus.newBuilder().setFormat("order").setQueue("checkout").setPendingCount(2))
            .build();

    assertThat(StatusText.formatStatus(status, ""))
        .contains(
            "  order checkout: 2 pending, 0 dead letters; no running build can decode this format");
  }

  @ParameterizedTest
  @CsvSource({"MIGRATING, 25, 150, 2m30s", "ROLLING_BACK, 75, 50, 50s"})
  void computesProgressInTheDirectionOfTheBackfill(
      Phase phase, int expectedPercent, long etaSeconds, String expectedEta) {
    ChangeStatus.Builder change =
        ChangeStatus.newBuilder()
            .setChange(
                Change.newBuilder()
                    .setFormat("cart")
                    .setFromVersion(1)
                    .setTargetVersion(2)
                    .setPhase(phase))
            .putRecordCounts(1, 750)
            .putRecordCounts(2, 250)
            .setBackfill(
                BackfillProgress.newBuilder()
                    .setRecordsPerSecond(5)
                    .setEtaSeconds(etaSeconds)
                    .setThrottleReason("foreground p99"));

    assertThat(
            String.join(
                "\n",
                StatusText.formatStatus(FleetStatus.newBuilder().addChanges(change).build(), "")))
        .contains(
            "backfill: " + expectedPercent + "%, 5 records/s, ETA " + expectedEta,
            "throttled: foreground p99");
  }
}
