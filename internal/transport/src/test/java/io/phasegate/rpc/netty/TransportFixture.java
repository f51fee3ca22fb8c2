package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.rpc.tls.TlsCredentials;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;

/** An echo server and helpers for tests on real loopback sockets. */
abstract class TransportFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final Address ANY_PORT = new Address("127.0.0.1", 0);
  static final RpcMethod<StringValue, StringValue> ECHO =
      createMethod(1, Priority.CONTROL, Role.values());

  final RpcHandlers handlers = new RpcHandlers();
  private final List<Transport> transports = new ArrayList<>();

  TransportFixture() {
    handlers.register(ECHO, (peer, request) -> CompletableFuture.completedFuture(request));
  }

  @AfterEach
  void closeTransports() {
    transports.forEach(Transport::close);
  }

  Transport createTransport(TlsCredentials credentials) {
    Transport transport = new NettyTransport(1, credentials);
    transports.add(transport);
    return transport;
  }

  static RpcMethod<StringValue, StringValue> createMethod(
      int id, Priority priority, Role... roles) {
    return new RpcMethod<>(
        id, "test" + id, StringValue.parser(), StringValue.parser(), priority, Set.of(roles));
  }

  static CompletableFuture<StringValue> callMethod(
      RpcChannel channel, RpcMethod<StringValue, StringValue> method) {
    return channel.call(method, StringValue.of("text"), TIMEOUT);
  }

  static void assertServing(RpcChannel channel) {
    assertThat(callMethod(channel, ECHO).join().getValue()).isEqualTo("text");
  }

  static PhasegateException assertFailure(CompletableFuture<?> call, ErrorCode expectedCode) {
    Throwable error = call.handle((value, cause) -> cause).join();
    assertThat(error).isNotNull();
    PhasegateException failure = PhasegateException.from(error);
    assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(expectedCode);
    return failure;
  }
}
