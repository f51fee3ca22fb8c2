package io.phasegate.internal.postgres.jdbc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProbeScheduleTest {
  private final ProbeSchedule<String> schedule = new ProbeSchedule<>();

  /** Makes an attempt each millisecond, and counts those that reach a suspended server. */
  private int countProbes(long startMillis, long endMillis) {
    int probeCount = 0;
    for (long millis = startMillis; millis < endMillis; millis++) {
      if (schedule.findRefusal(MILLISECONDS.toNanos(millis)).isEmpty()) {
        schedule.recordRefusal("suspended", MILLISECONDS.toNanos(millis));
        probeCount++;
      }
    }
    return probeCount;
  }

  @Test
  void probesOftenAtFirstAndThenOnceEachSecond() {
    assertThat(countProbes(0, 3_000)).isBetween(10, 20);
    assertThat(countProbes(3_000, 13_000)).isEqualTo(10);
  }

  @Test
  void admitsOneProbeWhileItIsUnansweredAndEveryAttemptAfterwards() {
    schedule.recordRefusal("suspended", 0);
    long nowNanos = MILLISECONDS.toNanos(5_000);
    assertThat(schedule.findRefusal(nowNanos)).isEmpty();
    assertThat(schedule.findRefusal(nowNanos)).contains("suspended");

    schedule.recordAnswer();

    assertThat(schedule.findRefusal(nowNanos)).isEmpty();
    assertThat(schedule.findRefusal(nowNanos)).isEmpty();
  }
}
