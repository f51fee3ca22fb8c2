package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdaptiveBatchPolicyTest {
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"0.2, 1, 0", "0.5, 1, 12000", "0.75, 1, 24000", "1.0, 1, 48000", "1.0, 32, 1500"})
  void intervalDependsOnUtilizationAndProcessorCount(
      double utilization, int processorCount, long expectedMicros) {
    BatchPolicy policy = new AdaptiveBatchPolicy(() -> utilization, processorCount, () -> nowNanos);
    assertThat(policy.getIntervalNanos()).isZero();

    for (int second = 0; second < 60; second++) {
      nowNanos += 1_000_000_000;
      policy.getIntervalNanos();
    }

    assertThat(Math.round(policy.getIntervalNanos() / 1e3)).isEqualTo(expectedMicros);
  }
}
