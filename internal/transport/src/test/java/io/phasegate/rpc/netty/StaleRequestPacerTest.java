package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleRequestPacerTest {
  private final StaleRequestPacer pacer = new StaleRequestPacer(0);
  private long nowNanos;
  private long timerLatenessNanos;

  @Test
  void passesBurstOfStaleRequests() {
    assertThat(measureDelayMillis(200, 0)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5_000_000})
  void readsStaleRequestsAtFixedRateHoweverLateTimersFire(long latenessNanos) {
    timerLatenessNanos = latenessNanos;
    measureDelayMillis(20_000, 0);

    assertThat(measureDelayMillis(5000, 0)).isBetween(1490L, 1510L);
  }

  @Test
  void sparesConnectionWithMostlyAcceptedRequests() {
    for (int round = 0; round < 100; round++) {
      assertThat(measureDelayMillis(100, 300)).isZero();
    }
  }

  @Test
  void passesBacklogOfBusyClientUnlessItHasPaused() {
    measureDelayMillis(0, 100_000);
    assertThat(measureDelayMillis(16_000, 0)).isZero();

    nowNanos += 5_000_000_000L;
    measureDelayMillis(0, 1);

    assertThat(measureDelayMillis(5000, 0)).isGreaterThan(1000);
  }

  @Test
  void stopsPacingAfterLastStaleRequest() {
    measureDelayMillis(20_000, 0);

    assertThat(measureDelayMillis(0, 100_000)).isLessThanOrEqualTo(100);
  }

  private long measureDelayMillis(int staleCount, int acceptedCount) {
    long startNanos = nowNanos;
    for (int index = 0; index < staleCount + acceptedCount; index++) {
      long delayNanos = pacer.isPacing() ? pacer.computeDelayNanos(nowNanos) : 0;
      nowNanos += delayNanos > 0 ? delayNanos + timerLatenessNanos : 0;
      if (index < staleCount) {
        pacer.recordStaleRequest(nowNanos);
      } else {
        pacer.recordAcceptedRequest(nowNanos);
      }
    }
    return (nowNanos - startNanos) / 1_000_000;
  }
}
