package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.Peer;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class BroadcastsTest extends TransportFixture {
  private static final RpcMethod<StringValue, StringValue> SUBSCRIBE =
      createMethod(2, Priority.CONTROL, Role.values());
  private static final RpcMethod<StringValue, Empty> PUSH =
      new RpcMethod<>(
          3, "push", StringValue.parser(), Empty.parser(), Priority.CONTROL, Set.of(Role.values()));

  @Test
  void reachesTheConnectionsOfEveryIoThread() {
    List<Peer> peers = new CopyOnWriteArrayList<>();
    handlers.register(
        SUBSCRIBE,
        (peer, request) -> {
          peers.add(peer);
          return CompletableFuture.completedFuture(request);
        });
    try (Transport server = new NettyTransport(3)) {
      Address address = server.listen(ANY_PORT, handlers).getAddress();
      Transport client = createTransport(null);
      List<CompletableFuture<String>> received = new ArrayList<>();
      for (int index = 0; index < 7; index++) {
        CompletableFuture<String> text = new CompletableFuture<>();
        RpcHandlers pushHandlers = new RpcHandlers();
        pushHandlers.registerOneWay(PUSH, (peer, message) -> text.complete(message.getValue()));
        callMethod(client.openChannel(address, pushHandlers), SUBSCRIBE).join();
        received.add(text);
      }

      server.sendToAll(peers, PUSH, StringValue.of("pushed"));

      received.forEach(text -> assertThat(text).succeedsWithin(TIMEOUT).isEqualTo("pushed"));
    }
  }
}
