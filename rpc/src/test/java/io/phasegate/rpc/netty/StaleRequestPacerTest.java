package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StaleRequestPacerTest {
  private final StaleRequestPacer pacer = new StaleRequestPacer(0);
  private long nowNanos;

  @Test
  void passesBurstOfStaleRequests() {
    assertThat(measureDelayMillis(200, 0)).isZero();
  }

  @Test
  void limitsSustainedStaleRequestsToFivePerMillisecond() {
    measureDelayMillis(20_000, 0);

    assertThat(measureDelayMillis(5000, 0)).isEqualTo(1000);
  }

  @Test
  void sparesConnectionWithMostlyAcceptedRequests() {
    for (int round = 0; round < 100; round++) {
      assertThat(measureDelayMillis(100, 300)).isZero();
    }
  }

  @Test
  void stopsPacingAfterLastStaleRequest() {
    measureDelayMillis(20_000, 0);

    assertThat(measureDelayMillis(0, 100_000)).isLessThanOrEqualTo(100);
  }

  private long measureDelayMillis(int staleCount, int acceptedCount) {
    long startNanos = nowNanos;
    for (int index = 0; index < staleCount + acceptedCount; index++) {
      nowNanos += pacer.isPacing() ? pacer.computeDelayNanos(nowNanos) : 0;
      if (index < staleCount) {
        pacer.recordStaleRequest(nowNanos);
      } else {
        pacer.recordAcceptedRequest();
      }
    }
    return (nowNanos - startNanos) / 1_000_000;
  }
}
