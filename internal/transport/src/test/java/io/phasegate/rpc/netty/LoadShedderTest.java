package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long cpuNanos = 1;
  private final LoadShedder shedder = new LoadShedder(() -> cpuNanos);

  private final LoadShedder.Share busyShare = new LoadShedder.Share();

  @Test
  void admitsLightConnectionInPassThatRefusesBusyOne() {
    for (int index = 0; index < 2; index++) {
      shedder.admitRequest(busyShare, 256 << 10);
      shedder.recordServedRequest(tasks::add, 256 << 10);
      cpuNanos += 60_000_000;
    }

    assertThatThrownBy(() -> shedder.admitRequest(busyShare, 100))
        .hasMessageContaining("maxCpuMillis=50");
    shedder.admitRequest(new LoadShedder.Share(), 100);
    cpuNanos += 60_000_000;
    assertThatThrownBy(() -> shedder.admitRequest(new LoadShedder.Share(), 100))
        .hasMessageContaining("maxCpuMillis=100");
  }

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
        shedder.admitRequest(busyShare, 256 << 10);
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
