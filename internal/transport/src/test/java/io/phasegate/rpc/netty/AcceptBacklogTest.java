package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.protobuf.StringValue;
import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Depends on Linux, which ignores a connection attempt while the accept backlog is full. */
@EnabledOnOs(OS.LINUX)
class AcceptBacklogTest extends TransportFixture {
  /** Above the default of net.core.somaxconn, 4,096, and below the number of ephemeral ports. */
  private static final int MAX_CONNECTION_COUNT = 10_000;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  private final Transport node = createTransport(null);
  private final Transport prober = createTransport(null);
  private final CompletableFuture<StringValue> resumed = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    resumeNode();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void probePortOfPausedNodeAcceptsWhileServiceBacklogIsFull() throws IOException {
    Address serviceAddress = node.listen(ANY_PORT, handlers).getAddress();
    Address probeAddress = node.listenForProbes(ANY_PORT, 7).getAddress();
    pauseNode(serviceAddress);

    fillBacklog(serviceAddress);

    assertThat(prober.probe(serviceAddress, CONNECT_TIMEOUT).join())
        .isEqualTo(new ProbeResult.Unreachable());
    assertThat(prober.probe(probeAddress, CONNECT_TIMEOUT).join())
        .isEqualTo(new ProbeResult.Silent());
    resumeNode();
    assertThat(prober.probe(probeAddress, TIMEOUT).join()).isEqualTo(new ProbeResult.Answered(7));
  }

  /** Blocks the node's only I/O thread, so that only the kernel serves its ports. */
  private void pauseNode(Address serviceAddress) {
    RpcMethod<StringValue, StringValue> pause = createMethod(2, Priority.CONTROL, Role.values());
    CompletableFuture<Boolean> paused = new CompletableFuture<>();
    handlers.register(
        pause,
        (peer, request) -> {
          paused.complete(NettyTransport.isIoThread());
          return CompletableFuture.completedFuture(resumed.join());
        });
    callMethod(prober.openChannel(serviceAddress), pause);
    assertThat(paused).succeedsWithin(TIMEOUT).isEqualTo(true);
  }

  private void resumeNode() {
    resumed.complete(StringValue.getDefaultInstance());
  }

  private void fillBacklog(Address address) throws IOException {
    while (sockets.size() < MAX_CONNECTION_COUNT) {
      Socket socket = new Socket();
      sockets.add(socket);
      // A reset on close leaves no ephemeral port in TIME_WAIT.
      socket.setSoLinger(true, 0);
      try {
        socket.connect(
            new InetSocketAddress(address.host(), address.port()),
            (int) CONNECT_TIMEOUT.toMillis());
      } catch (SocketTimeoutException expected) {
        return;
      }
    }
    String reason = "net.core.somaxconn exceeds connectionCount=" + MAX_CONNECTION_COUNT;
    assertThat(Boolean.parseBoolean(System.getenv("CI"))).as(reason).isFalse();
    abort(reason);
  }
}
