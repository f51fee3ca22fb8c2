package io.phasegate.internal.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionTimingTest {
  @ParameterizedTest
  @CsvSource({"10000, 2700, 1000", "10000, 7500, 1500", "10000, 100000, 2000", "1000, 20000, 200"})
  void heartbeatIntervalRisesWithMemberCountUpToFifthOfSessionTimeout(
      int timeoutMillis, int memberCount, int expectedMillis) {
    assertThat(
            new SessionTiming(Duration.ofMillis(timeoutMillis)).getHeartbeatInterval(memberCount))
        .hasMillis(expectedMillis);
  }
}
