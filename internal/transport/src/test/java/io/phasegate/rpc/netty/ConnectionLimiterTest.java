package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.rpc.tls.CertificateAuthority;
import io.phasegate.internal.rpc.tls.TlsCredentials;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node whose files have taken its budget, so that only the minimum of connections remains. */
class ConnectionLimiterTest extends TransportFixture {
  private static final int MAX_OPEN_FILE_COUNT = 48;
  private static final int RESERVE_COUNT = 12;
  private static final int MIN_CONNECTION_COUNT = 3;
  private static final RpcMethod<StringValue, StringValue> REPLICATE =
      createMethod(2, Priority.CONTROL, Role.TABLE);

  private final AtomicLong openFileCount = new AtomicLong(MAX_OPEN_FILE_COUNT);
  private final ConnectionLimiter limiter =
      new ConnectionLimiter(MAX_OPEN_FILE_COUNT, RESERVE_COUNT, openFileCount::get);
  private Address address;

  @Test
  void refusesApplicationBeyondBudgetButNotPeer() {
    startNode(null);
    Transport client = createTransport(null);
    List<RpcChannel> admitted = openChannels(client, MIN_CONNECTION_COUNT);

    assertThat(assertFailure(callMethod(client.openChannel(address), ECHO), ErrorCode.UNAVAILABLE))
        .hasMessageContaining("maxOpenFileCount=48 permits maxConnectionCount=3");

    assertThat(callMethod(client.openChannel(address), REPLICATE)).succeedsWithin(TIMEOUT);
    admitted.forEach(TransportFixture::assertServing);
  }

  @Test
  void recognizesOperatorByCertificate(@TempDir Path directory) throws IOException {
    CertificateAuthority.createCertificates(directory);
    startNode(TlsCredentials.load(directory, Role.TABLE));
    Transport application = createTransport(TlsCredentials.load(directory, Role.APPLICATION));
    openChannels(application, MIN_CONNECTION_COUNT);

    assertFailure(callMethod(application.openChannel(address), ECHO), ErrorCode.UNAVAILABLE);

    Transport operator = createTransport(TlsCredentials.load(directory, Role.OPERATOR));
    assertThat(waitForAdmission(operator.openChannel(address))).isTrue();
  }

  @Test
  void admitsApplicationAfterAnotherHasLeft() {
    startNode(null);
    Transport client = createTransport(null);

    openChannels(client, MIN_CONNECTION_COUNT).get(0).close();

    assertThat(waitForAdmission(client.openChannel(address))).isTrue();
  }

  @Test
  void closesSilentConnectionBeyondBudget() throws IOException {
    startNode(null);
    openChannels(createTransport(null), MIN_CONNECTION_COUNT);

    try (Socket silent = new Socket(address.host(), address.port())) {
      silent.setSoTimeout((int) TIMEOUT.toMillis());
      assertThat(silent.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void closesNewestApplicationWhenFilesTakeReserve() {
    openFileCount.set(0);
    limiter.updateBudget();
    startNode(null);
    int keptCount = MIN_CONNECTION_COUNT + RESERVE_COUNT / 2;
    List<RpcChannel> channels = openChannels(createTransport(null), keptCount + 1);
    CompletableFuture<RpcChannel> disconnected = new CompletableFuture<>();
    channels.forEach(
        channel -> channel.addDisconnectListener(() -> disconnected.complete(channel)));

    openFileCount.set(MAX_OPEN_FILE_COUNT);

    assertThat(disconnected).succeedsWithin(TIMEOUT).isSameAs(channels.get(keptCount));
    channels.subList(0, keptCount).forEach(TransportFixture::assertServing);
  }

  private void startNode(TlsCredentials credentials) {
    handlers.register(REPLICATE, (peer, request) -> CompletableFuture.completedFuture(request));
    NettyTransport transport = (NettyTransport) createTransport(credentials);
    transport.setLimiterFactory(() -> limiter);
    address = transport.listen(ANY_PORT, handlers).getAddress();
  }

  private List<RpcChannel> openChannels(Transport client, int count) {
    List<RpcChannel> channels = new ArrayList<>();
    while (channels.size() < count) {
      RpcChannel channel = client.openChannel(address);
      assertServing(channel);
      channels.add(channel);
    }
    return channels;
  }

  private static boolean waitForAdmission(RpcChannel channel) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      if (callMethod(channel, ECHO).handle((response, error) -> error == null).join()) {
        return true;
      }
    }
    return false;
  }
}
