package io.phasegate.internal.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.FleetState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GenerationScansTest {
  @Test
  void repeatsScanAfterEachGenerationButNotAfterAStep() {
    Iterator<FleetState> states =
        Stream.of(7, 1_000_007, 2_000_007, 2_000_009)
            .map(epoch -> FleetState.newBuilder().setEpoch(epoch).build())
            .iterator();
    List<Long> scannedEpochs = new ArrayList<>();

    int runCount =
        GenerationScans.runInOneGeneration(
            states::next,
            state -> {
              scannedEpochs.add(state.getEpoch());
              return scannedEpochs.size();
            });

    assertThat(scannedEpochs).containsExactly(7L, 1_000_007L, 2_000_007L);
    assertThat(runCount).isEqualTo(3);
  }
}
