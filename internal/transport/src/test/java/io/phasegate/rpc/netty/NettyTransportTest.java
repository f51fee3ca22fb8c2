package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyTransportTest extends TransportFixture {
  private final Transport server = createTransport(null);
  private final Transport client = createTransport(null);
  private final Listener listener = server.listen(ANY_PORT, handlers);
  private final RpcChannel channel = client.openChannel(listener.getAddress());

  @Test
  void matchesResponsesToConcurrentCallsOfMixedSizes() {
    List<String> texts =
        IntStream.range(0, 5000)
            .mapToObj(index -> index + "x".repeat(index % 500 == 0 ? 1 << 20 : index % 300))
            .toList();
    List<CompletableFuture<StringValue>> calls =
        texts.parallelStream()
            .map(text -> channel.call(ECHO, StringValue.of(text), TIMEOUT))
            .toList();
    assertThat(calls.stream().map(call -> call.join().getValue()).toList()).isEqualTo(texts);
  }

  @Test
  void reportsWhetherFailedCallMayHaveArrived() {
    RpcMethod<StringValue, StringValue> silent =
        createMethod(2, Priority.FOREGROUND, Role.APPLICATION);
    handlers.register(silent, (peer, request) -> new CompletableFuture<>());
    assertThat(
            assertFailure(
                    channel.call(silent, StringValue.of(""), Duration.ofMillis(20)),
                    ErrorCode.TIMEOUT)
                .isOutcomeUnknown())
        .isTrue();
    CompletableFuture<StringValue> interrupted = callMethod(channel, silent);
    assertServing(channel);
    CompletableFuture<Boolean> disconnected = new CompletableFuture<>();
    channel.addDisconnectListener(() -> disconnected.complete(true));
    listener.close();
    assertThat(assertFailure(interrupted, ErrorCode.UNAVAILABLE).isOutcomeUnknown()).isTrue();
    assertThat(disconnected).succeedsWithin(TIMEOUT);
    PhasegateException refusal =
        assertFailure(
            callMethod(client.openChannel(listener.getAddress()), ECHO), ErrorCode.UNAVAILABLE);
    assertThat(refusal.isOutcomeUnknown()).isFalse();
    assertThat(refusal).hasMessageContaining("refused");
    server.listen(listener.getAddress(), handlers);
    assertServing(channel);
  }

  @Test
  void refusesExcessRequestsWhileControlRequestsPass() {
    RpcMethod<StringValue, StringValue> slow =
        createMethod(2, Priority.FOREGROUND, Role.APPLICATION);
    CompletableFuture<StringValue> response = new CompletableFuture<>();
    handlers.register(slow, (peer, request) -> response);
    StringValue mebibyte = StringValue.of("x".repeat(1 << 20));
    for (int index = 0; index < 128; index++) {
      channel.call(slow, mebibyte, TIMEOUT);
      assertServing(channel);
    }
    assertFailure(channel.call(slow, mebibyte, TIMEOUT), ErrorCode.OVERLOADED);
    response.complete(StringValue.of("done"));
    assertServing(channel);
    assertThat(channel.call(slow, mebibyte, TIMEOUT).join().getValue()).isEqualTo("done");
  }

  @Test
  void refusesRequestBeforeItsBodyArrivesAndReleasesThoseOfClosedConnections() throws IOException {
    byte[] body = StringValue.of("x".repeat(60 << 20)).toByteArray();
    byte[] header = createFrame(Frame.WIRE_VERSION, Frame.REQUEST, 1, body.length, new byte[0]);
    byte[] emptyRequest = createFrame(Frame.WIRE_VERSION, Frame.REQUEST, 1, 0, new byte[0]);
    try (Socket first = openSocket();
        Socket second = openSocket();
        Socket third = openSocket()) {
      for (Socket socket : List.of(first, second)) {
        // The server decodes both frames in one pass, and then answers the first.
        socket
            .getOutputStream()
            .write(
                ByteBuffer.allocate(2 * Frame.HEADER_BYTES).put(emptyRequest).put(header).array());
        assertThat(socket.getInputStream().readNBytes(Frame.HEADER_BYTES)[1])
            .isEqualTo(Frame.RESPONSE);
      }

      third.getOutputStream().write(header);
      assertThat(readFailure(third)).contains("exceed its share");
      third.getOutputStream().write(body);
      third.getOutputStream().write(emptyRequest);
      assertThat(third.getInputStream().readNBytes(Frame.HEADER_BYTES)[1])
          .isEqualTo(Frame.RESPONSE);

      first.shutdownOutput();
      assertThat(first.getInputStream().read()).isEqualTo(-1);
      assertServing(channel);
      third.getOutputStream().write(header);
      third.getOutputStream().write(body);
      assertThat(third.getInputStream().readNBytes(Frame.HEADER_BYTES)[1])
          .isEqualTo(Frame.RESPONSE);
    }
  }

  @Test
  void refusesReadsWhoseResponsesExceedMemoryLimit() {
    RpcMethod<StringValue, StringValue> read =
        createMethod(2, Priority.FOREGROUND, Role.APPLICATION);
    RpcMethod<StringValue, StringValue> blocking =
        createMethod(3, Priority.CONTROL, Role.APPLICATION);
    CompletableFuture<StringValue> row = new CompletableFuture<>();
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<StringValue> released = new CompletableFuture<>();
    handlers.registerRead(read, (peer, request) -> row);
    handlers.register(
        blocking,
        (peer, request) -> {
          blocked.complete(null);
          return CompletableFuture.completedFuture(released.join());
        });
    List<CompletableFuture<Integer>> calls =
        IntStream.range(0, 200)
            .mapToObj(index -> callMethod(channel, read).thenApply(StringValue::getSerializedSize))
            .toList();
    callMethod(channel, blocking);
    blocked.join();

    row.complete(StringValue.of("x".repeat(1 << 20)));
    released.complete(StringValue.of(""));

    List<CompletableFuture<Integer>> failed =
        calls.stream().filter(call -> call.handle((size, error) -> error != null).join()).toList();
    assertThat(failed)
        .hasSize(200 - 127)
        .allSatisfy(
            call ->
                assertThat(assertFailure(call, ErrorCode.OVERLOADED).isOutcomeUnknown()).isFalse());
    assertThat(callMethod(channel, read).join().getValue()).hasSize(1 << 20);
  }

  @Test
  void answersEveryRequestOfThrottledStaleClient() {
    RpcMethod<StringValue, StringValue> stale =
        createMethod(2, Priority.FOREGROUND, Role.APPLICATION);
    handlers.register(
        stale,
        (peer, request) -> {
          throw new PhasegateException(ErrorCode.STALE_EPOCH, "epoch=1");
        });
    IntStream.range(0, 15_000)
        .mapToObj(index -> callMethod(channel, stale))
        .toList()
        .forEach(call -> assertFailure(call, ErrorCode.STALE_EPOCH));
    assertServing(channel);
  }

  @Test
  void distinguishesCloseByProcessFromReset() throws IOException {
    for (boolean reset : List.of(false, true)) {
      int methodId = reset ? 2 : 3;
      CompletableFuture<Boolean> closedByProcess = new CompletableFuture<>();
      handlers.register(
          createMethod(methodId, Priority.CONTROL, Role.APPLICATION),
          (peer, request) -> {
            peer.addCloseListener(() -> closedByProcess.complete(peer.isClosedByRemoteProcess()));
            return CompletableFuture.completedFuture(request);
          });
      try (Socket socket = openSocket()) {
        socket
            .getOutputStream()
            .write(createFrame(Frame.WIRE_VERSION, Frame.REQUEST, methodId, 0, new byte[0]));
        assertThat(socket.getInputStream().readNBytes(Frame.HEADER_BYTES)[1])
            .isEqualTo(Frame.RESPONSE);
        socket.setSoLinger(reset, 0);
      }
      assertThat(closedByProcess).succeedsWithin(TIMEOUT).isEqualTo(!reset);
    }
  }

  @Test
  void namesCauseOfMalformedFrameAndKeepsServing() throws IOException {
    assertThat(readFailure(createFrame(71, Frame.REQUEST, 1, 0, new byte[0])))
        .contains("wireVersion=71");
    assertThat(readFailure(createFrame(Frame.WIRE_VERSION, 9, 1, 0, new byte[0])))
        .contains("frameType=9");
    assertThat(readFailure(createFrame(Frame.WIRE_VERSION, Frame.REQUEST, 1, -1, new byte[0])))
        .contains("frameBytes=4294967295");
    assertThat(readFailure(createFrame(Frame.WIRE_VERSION, Frame.REQUEST, 77, 0, new byte[0])))
        .contains("methodId=77");
    assertThat(
            readFailure(createFrame(Frame.WIRE_VERSION, Frame.REQUEST, 1, 2, new byte[] {10, 99})))
        .contains("malformed request for method=test1");
    assertServing(channel);
  }

  @Test
  void answersOrClosesOnEveryMutatedFrame() throws IOException {
    Random random = new Random(1);
    byte[] body = StringValue.of("text").toByteArray();
    for (int index = 0; index < 2000; index++) {
      byte[] frame = createFrame(Frame.WIRE_VERSION, Frame.REQUEST, ECHO.id(), body.length, body);
      random
          .ints(1 + index % 3, 0, frame.length)
          .forEach(offset -> frame[offset] = (byte) random.nextInt());
      try (Socket socket = openSocket()) {
        socket.getOutputStream().write(frame);
        socket.shutdownOutput();
        byte[] reply = socket.getInputStream().readAllBytes();
        assertThat(reply.length == 0 || reply[1] == Frame.RESPONSE || reply[1] == Frame.FAILURE)
            .as("frame %s", Arrays.toString(frame))
            .isTrue();
      }
    }
    assertServing(channel);
  }

  @Test
  void classifiesProbeResults() throws IOException {
    Listener probePort = server.listenForProbes(ANY_PORT, -42);
    assertThat(client.probe(probePort.getAddress(), TIMEOUT).join())
        .isEqualTo(new ProbeResult.Answered(-42));
    probePort.close();
    assertThat(client.probe(probePort.getAddress(), TIMEOUT).join())
        .isEqualTo(new ProbeResult.Refused());
    try (ServerSocket neverAccepting = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      assertThat(
              client
                  .probe(
                      new Address(ANY_PORT.host(), neverAccepting.getLocalPort()),
                      Duration.ofSeconds(2))
                  .join())
          .isEqualTo(new ProbeResult.Silent());
    }
  }

  @Test
  void closedPortOfProbeListenerRefuses() {
    try (Listener probePort = server.listenForProbes(ANY_PORT, 1)) {
      assertThat(
              client.probe(new Address(ANY_PORT.host(), probePort.getClosedPort()), TIMEOUT).join())
          .isEqualTo(new ProbeResult.Refused());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void probeThatProxyClosesShowsNeitherPauseNorCrash(boolean resets) throws IOException {
    try (ServerSocket proxy = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      CompletableFuture<ProbeResult> result =
          client.probe(new Address(ANY_PORT.host(), proxy.getLocalPort()), TIMEOUT);
      try (Socket accepted = proxy.accept()) {
        accepted.setSoLinger(resets, 0);
      }

      assertThat(result.join()).isEqualTo(new ProbeResult.Unreachable());
    }
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket(listener.getAddress().host(), listener.getAddress().port());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }

  private String readFailure(byte[] frame) throws IOException {
    try (Socket socket = openSocket()) {
      socket.getOutputStream().write(frame);
      return readFailure(socket);
    }
  }

  private static String readFailure(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    assertThat(input.readNBytes(8)[1]).isEqualTo(Frame.FAILURE);
    return Failure.parseFrom(input.readNBytes(input.readInt())).getMessage();
  }

  private static byte[] createFrame(
      int version, int type, int methodId, int bodyBytes, byte[] body) {
    return ByteBuffer.allocate(Frame.HEADER_BYTES + body.length)
        .put((byte) version)
        .put((byte) type)
        .putShort((short) methodId)
        .putInt(1)
        .putInt(bodyBytes)
        .put(body)
        .array();
  }
}
