package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.Address;
import io.phasegate.rpc.Transport;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ControlTransportTest extends TransportFixture {
  @Test
  void callsWhileTheIoThreadIsBlocked() {
    Address address = createTransport(null).listen(ANY_PORT, handlers).getAddress();
    Transport node = createTransport(null);
    CompletableFuture<Void> released = new CompletableFuture<>();
    node.openChannel(address).execute(released::join);

    try {
      assertThat(callMethod(node.getControlTransport().openChannel(address), ECHO))
          .succeedsWithin(TIMEOUT);
    } finally {
      released.complete(null);
    }
  }
}
