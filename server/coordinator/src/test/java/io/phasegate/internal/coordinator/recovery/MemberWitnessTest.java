package io.phasegate.internal.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.FleetState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberWitnessTest {
  @ParameterizedTest
  @CsvSource({"9, 7, false", "9, 0, false", "8, 5, false", "9, 5, true", "10, 7, true"})
  void takesEqualEpochOfAnotherLineageForLostOne(long epoch, long lineageId, boolean isLost) {
    FleetState committed =
        FleetState.newBuilder().setEpoch(9).putRecoveryIds(Generations.LINEAGE_KEY, 7).build();

    assertThat(MemberWitness.getEpochToExceed(committed, epoch, lineageId) > committed.getEpoch())
        .isEqualTo(isLost);
  }
}
