package io.phasegate.internal.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.BackfillProgress;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.Forecast;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeForecastTest {
  private final ChangeStatus.Builder status = ChangeStatus.newBuilder().putRecordCounts(1, 1000);

  /** Staging needs 40 s, the check 5 s, the 200 unstaged records 20 s, and the delay 7 s. */
  @ParameterizedTest
  @CsvSource({"11000, 72", "110000, 127"})
  void overlapsStagingWithTheRevertWindow(long windowMillis, long expectedSeconds) {
    status
        .getChangeBuilder()
        .setFromVersion(1)
        .setPhase(Phase.PENDING)
        .getRevertWindowBuilder()
        .setDurationMillis(windowMillis)
        .setElapsedMillis(10_000);
    status
        .getBackfillBuilder()
        .setStagedRecordCount(400)
        .setRemainingRecordCount(400)
        .setEtaSeconds(40);
    BackfillProgress check =
        BackfillProgress.newBuilder().setRemainingRecordCount(200).setEtaSeconds(5).build();

    assertThat(ChangeForecast.createForecast(status.build(), Optional.of(check), 7000))
        .isEqualTo(Forecast.newBuilder().setRemainingSeconds(expectedSeconds).build());
  }

  @Test
  void namesTheWaitsOfUnknownLength() {
    status.getChangeBuilder().setPhase(Phase.MIGRATING).addHolds(Hold.BEFORE_CONTRACT);
    status.getBackfillBuilder().setRemainingRecordCount(400);
    status.addBlockers(Blocker.newBuilder().setKind(Blocker.Kind.PAUSED));

    assertThat(
            ChangeForecast.createForecast(status.build(), Optional.empty(), 0)
                .getUncountedWaitsList())
        .containsExactly("the pause", "the backfill", "the hold");
  }
}
