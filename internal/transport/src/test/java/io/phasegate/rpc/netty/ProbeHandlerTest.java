package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.rpc.ProbeResult;
import java.net.ConnectException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProbeHandlerTest {
  @ParameterizedTest
  @ValueSource(strings = {"Operation not permitted", "Cannot assign requested address"})
  void localErrorIsNotRefusal(String error) {
    assertThat(ProbeHandler.classifyFailure(new ConnectException("connect(..) failed: " + error)))
        .isInstanceOf(ProbeResult.Unreachable.class);
  }
}
