package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long cpuNanos = 1;
  private final LoadShedder shedder = new LoadShedder(() -> cpuNanos);

  @Test
  void refusesRestOfLongPassAndAdmitsAgainInNextPass() {
    assertThat(countAdmittedRequests(10_000_000)).isEqualTo(7);
    assertThat(countAdmittedRequests(10_000_000)).isEqualTo(7);
  }

  @Test
  void admitsLargePassThatUsesLittleCpuTime() {
    assertThat(countAdmittedRequests(100_000)).isEqualTo(100);
  }

  private int countAdmittedRequests(long requestCpuNanos) {
    int admittedCount = 0;
    for (int index = 0; index < 100; index++) {
      try {
        shedder.admitRequest();
        shedder.recordServedRequest(tasks::add, 256 << 10);
        cpuNanos += requestCpuNanos;
        admittedCount++;
      } catch (PhasegateException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED);
      }
    }
    tasks.remove().run();
    return admittedCount;
  }
}
