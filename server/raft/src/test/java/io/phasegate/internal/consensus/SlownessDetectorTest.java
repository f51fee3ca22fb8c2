package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.consensus.protocol.NodeDelays;
import io.phasegate.internal.consensus.protocol.NodePing;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlownessDetectorTest {
  @ParameterizedTest
  @CsvSource({"20, 0, true", "20, 1, false", "100, 1, true", "100, 2, false"})
  void onlySevereDelayMakesSecondNodeSlow(
      long roundTripMillis, int slowPeerCount, boolean expectedSlow) {
    SlownessDetector detector = new SlownessDetector(1);
    detector.recordWindow(
        0,
        NodeDelays.newBuilder().setRoundTripNanos(roundTripMillis * 1_000_000).build(),
        List.of(
            NodePing.newBuilder().setSlow(slowPeerCount > 0).build(),
            NodePing.newBuilder().setSlow(slowPeerCount > 1).build()));
    assertThat(detector.isSlow()).isEqualTo(expectedSlow);
  }

  @ParameterizedTest
  @CsvSource({"40, 0, false", "0, 40, true"})
  void coordinatorIsNotSlowBecauseOfItsLoad(
      long loadMillis, long syncMillis, boolean expectedSlow) {
    SlownessDetector detector = SlownessDetector.createForCoordinator();
    NodeDelays delays =
        NodeDelays.newBuilder()
            .setSchedulingNanos(loadMillis * 1_000_000)
            .setRoundTripNanos(loadMillis * 1_000_000)
            .setSyncNanos(syncMillis * 1_000_000)
            .build();
    for (int index = 0; index < 100; index++) {
      detector.recordWindow(
          index, delays, List.of(NodePing.getDefaultInstance(), NodePing.getDefaultInstance()));
    }
    assertThat(detector.isSlow()).isEqualTo(expectedSlow);
  }
}
