package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.phasegate.internal.rpc.Priority;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private static final int MEBIBYTE = 1 << 20;

  private final AdmissionControl control = new AdmissionControl(256 * MEBIBYTE);

  @Test
  void allPrioritiesTogetherLeaveQuarterOfTheMemory() {
    int admittedMebibytes = 0;
    for (Priority priority : Priority.values()) {
      while (catchThrowable(() -> control.createShare().admitRequest(priority, MEBIBYTE)) == null) {
        admittedMebibytes++;
      }
      while (control.tryQueueResponse(priority, MEBIBYTE)) {
        admittedMebibytes++;
      }
    }

    assertThat(admittedMebibytes).isBetween(180, 192);
  }

  @Test
  void admitsMessageAboveTheLimitOnlyAlone() {
    AdmissionControl.Share share = control.createShare();

    Runnable release = share.admitRequest(Priority.FOREGROUND, 64 * MEBIBYTE);
    assertThatThrownBy(() -> share.admitRequest(Priority.FOREGROUND, 1))
        .hasMessageContaining("maxBytes=" + 32 * MEBIBYTE);
    release.run();
    share.admitRequest(Priority.FOREGROUND, 1);

    assertThat(control.tryQueueResponse(Priority.FOREGROUND, 64 * MEBIBYTE)).isTrue();
    assertThat(control.tryQueueResponse(Priority.FOREGROUND, 1)).isFalse();
  }
}
