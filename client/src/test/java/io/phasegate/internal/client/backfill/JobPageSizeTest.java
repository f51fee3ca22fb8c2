package io.phasegate.internal.client.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class JobPageSizeTest {
  @Test
  void pageHoldsOnlyRowsThatFunctionHandlesInOneSecond() {
    JobPageSize size = new JobPageSize();
    assertThat(size.getMaxBytes()).isEqualTo(1);

    for (int index = 0; index < 200; index++) {
      size.recordCall(40, 1_000);
    }
    assertThat(size.getMaxBytes()).isEqualTo(4096);

    size.recordCall(40, Duration.ofSeconds(2).toNanos());
    assertThat(size.getMaxBytes()).isLessThan(40);
  }
}
