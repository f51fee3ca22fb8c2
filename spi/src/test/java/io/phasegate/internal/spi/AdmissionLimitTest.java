package io.phasegate.internal.spi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.store.FenceRules;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.ShardControlState;
import io.phasegate.protocol.UnregisteredProcess;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionLimitTest {
  @ParameterizedTest
  @CsvSource({"20000, 1, unregisteredProcessCount", "33, 1000000, controlStateBytes"})
  void refusesNewProcessAtLimitButAdmitsRecordedOneAgain(
      int processCount, int serviceBytes, String limitName) {
    String service = "s".repeat(serviceBytes);
    ShardControlState control =
        ShardControlState.newBuilder()
            .addAllUnregisteredProcesses(
                LongStream.rangeClosed(1, processCount)
                    .mapToObj(sessionId -> createProcess(sessionId, service))
                    .toList())
            .build();

    assertThatThrownBy(
            () -> FenceRules.admitProcess(control, createProcess(processCount + 1, service)))
        .hasMessageContainingAll("LIMIT_EXCEEDED", limitName);
    assertThat(
            FenceRules.admitProcess(control, createProcess(1, service))
                .getUnregisteredProcessesCount())
        .isEqualTo(processCount);
  }

  private static UnregisteredProcess createProcess(long sessionId, String service) {
    return UnregisteredProcess.newBuilder()
        .setIdentity(MemberIdentity.newBuilder().setSessionId(sessionId).setService(service))
        .build();
  }
}
