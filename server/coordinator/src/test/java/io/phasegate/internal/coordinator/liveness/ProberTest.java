package io.phasegate.internal.coordinator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProberTest {
  @ParameterizedTest
  @CsvSource({"20000, 2100, 5766", "20000, 19000, 133", "20000, 19700, 8", "1024, 5000, 8"})
  void probesLeaveFileDescriptorForEachMember(
      long maxOpenFileCount, int memberCount, long expectedCount) {
    assertThat(Prober.computeMaxProbeCount(maxOpenFileCount, memberCount)).isEqualTo(expectedCount);
  }
}
