package io.phasegate.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TimerSlackTest {
  @Test
  void alignsLongTimersAndExtendsEachByAtMostFourPercent() {
    Duration delay = Duration.ofSeconds(1);
    Set<Long> deadlines = new HashSet<>();
    for (long nowNanos = -500_000_000; nowNanos < 500_000_000; nowNanos += 1_000_003) {
      Duration extended = TimerSlack.extendDelay(nowNanos, delay);
      assertThat(extended).isBetween(delay, delay.plusMillis(40));
      deadlines.add(nowNanos + extended.toNanos());
    }

    assertThat(deadlines).hasSizeLessThan(32);
  }

  @Test
  void keepsShortDelaysExact() {
    assertThat(TimerSlack.extendDelay(12_345, Duration.ofMillis(499))).hasMillis(499);
  }
}
