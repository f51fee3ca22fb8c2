package io.phasegate.internal.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScanRequest;
import org.junit.jupiter.api.Test;

class RequestHeadersTest {
  @Test
  void refusesARequestTypeThatIsNeitherFencedNorExempt() {
    assertThatThrownBy(() -> RequestHeaders.findHeader(Envelope.getDefaultInstance()))
        .hasMessageContaining("requestType=Envelope");
  }

  @Test
  void givesAnUnsetHeaderEpochZero() {
    assertThat(RequestHeaders.findHeader(ScanRequest.getDefaultInstance()))
        .isEqualTo(RequestHeader.getDefaultInstance());
  }
}
