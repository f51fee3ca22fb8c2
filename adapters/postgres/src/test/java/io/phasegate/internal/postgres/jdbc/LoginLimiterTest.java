package io.phasegate.internal.postgres.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoginLimiterTest {
  private final SQLException refusal = new SQLException("too many clients", "53300");

  private final LoginLimiter limiter = new LoginLimiter(/* nowNanos= */ 0, () -> 0);

  @Test
  void limitsNothingBeforeFirstRefusal() {
    assertThat(limiter.findRefusal(0)).isEmpty();
    assertThat(limiter.getConnectionLimit(0)).isGreaterThan(10_000);
  }

  @Test
  void doublesBackoffBetweenProbesUpToOneSecond() {
    List<Integer> probeMillis = new ArrayList<>();

    for (int millis = 0; millis < 4_000; millis += 10) {
      if (limiter.findRefusal(toNanos(millis)).isEmpty()) {
        probeMillis.add(millis);
        limiter.recordRefusal(refusal, toNanos(millis));
      }
      assertThat(limiter.getConnectionLimit(toNanos(millis))).isOne();
    }

    assertThat(probeMillis).containsExactly(0, 100, 300, 700, 1_500, 2_500, 3_500);
  }

  @Test
  void doublesLimitAfterSuspension() {
    limiter.recordSuspension(0);

    assertThat(limiter.findRefusal(0)).isEmpty();
    assertThat(List.of(0, 499, 500, 1_000, 1_500))
        .map(millis -> limiter.getConnectionLimit(toNanos(millis)))
        .containsExactly(1, 1, 2, 4, 8);
  }

  private static long toNanos(int millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
