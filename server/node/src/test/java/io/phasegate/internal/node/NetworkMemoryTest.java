package io.phasegate.internal.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.netty.NettyTransport;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Runs a JVM with a node's options, whose direct memory is taken as by a full cache. */
class NetworkMemoryTest {
  private static final int DIRECT_MEBIBYTES = 32;

  static final class Server {
    private static final RpcMethod<StringValue, StringValue> READ =
        new RpcMethod<>(
            1,
            "read",
            StringValue.parser(),
            StringValue.parser(),
            Priority.FOREGROUND,
            Set.of(Role.APPLICATION));

    public static void main(String[] responseMebibytes) {
      ByteBuffer entries = ByteBuffer.allocateDirect((DIRECT_MEBIBYTES - 1) << 20);
      RpcHandlers handlers = new RpcHandlers();
      handlers.registerRead(
          READ,
          (peer, request) ->
              CompletableFuture.completedFuture(
                  StringValue.of("x".repeat(Integer.parseInt(request.getValue()) << 20))));
      try (NettyTransport transport = new NettyTransport(1)) {
        RpcChannel channel =
            transport.openChannel(
                transport.listen(new Address("127.0.0.1", 0), handlers).getAddress());
        for (String mebibytes : responseMebibytes) {
          System.out.println(
              channel
                  .call(READ, StringValue.of(mebibytes), Duration.ofSeconds(60))
                  .handle(
                      (response, error) ->
                          error == null
                              ? "mebibytes=" + (response.getValue().length() >> 20)
                              : PhasegateException.from(error).getCode().name())
                  .join());
        }
      } finally {
        Reference.reachabilityFence(entries);
      }
    }
  }

  @Test
  void sendsResponsesBesideFullCacheAndRefusesOneThatCannotBeAllocated() throws Exception {
    Process process =
        new ProcessBuilder(
                JavaCommand.createCommand(
                    List.of("-Xmx512m", "-XX:MaxDirectMemorySize=" + DIRECT_MEBIBYTES + "m"),
                    Server.class.getName(),
                    List.of("2", "40", "2")))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).lines())
        .endsWith("mebibytes=2", "OVERLOADED", "mebibytes=2");
    assertThat(process.waitFor()).isZero();
  }
}
