package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.rpc.PeerRefusals;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.rpc.tls.CertificateAuthority;
import io.phasegate.internal.rpc.tls.TlsCredentials;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MutualTlsTest extends TransportFixture {
  @TempDir Path tlsDirectory;
  private Address nodeAddress;

  @BeforeEach
  void startNode() throws IOException {
    CertificateAuthority.createCertificates(tlsDirectory);
    nodeAddress = createRoleTransport(Role.TABLE).listen(ANY_PORT, handlers).getAddress();
  }

  @Test
  void permitsMethodOnlyToItsRoles() {
    RpcMethod<StringValue, StringValue> restricted =
        createMethod(2, Priority.CONTROL, Role.COORDINATOR);
    handlers.register(restricted, (peer, request) -> CompletableFuture.completedFuture(request));
    assertThat(
            callMethod(createRoleTransport(Role.COORDINATOR).openChannel(nodeAddress), restricted))
        .succeedsWithin(TIMEOUT);
    for (Role role : List.of(Role.APPLICATION, Role.TABLE, Role.OPERATOR)) {
      RpcChannel channel = createRoleTransport(role).openChannel(nodeAddress);
      assertThat(assertFailure(callMethod(channel, restricted), ErrorCode.PERMISSION_DENIED))
          .hasMessageContaining("COORDINATOR");
      assertServing(channel);
    }
  }

  @Test
  void sendsNoRequestToServerWithCertificateOfAnotherKindOfNode() {
    AtomicInteger requestCount = new AtomicInteger();
    handlers.observeRequests(ECHO, () -> requestCount::incrementAndGet);
    ClusterConfig cluster =
        new ClusterConfig(
            "test",
            tlsDirectory,
            tlsDirectory,
            new CoordinatorConfig(
                List.of(new NodeConfig("coordinator-1", nodeAddress, 0)),
                CoordinatorConfig.DEFAULT_SESSION_TIMEOUT),
            Map.of());

    try (Transport transport = NettyTransport.create(cluster, Role.APPLICATION, 1)) {
      assertThat(
              assertFailure(
                  callMethod(transport.openChannel(nodeAddress), ECHO), ErrorCode.UNAVAILABLE))
          .hasMessageContainingAll("role=TABLE", "[COORDINATOR]");
    }
    assertServing(createRoleTransport(Role.APPLICATION).openChannel(nodeAddress));
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void monitorCertificateCanCallNoMethod() throws IOException {
    for (String extension : List.of(".crt", ".key")) {
      Files.copy(
          tlsDirectory.resolve("monitor" + extension),
          tlsDirectory.resolve("operator" + extension),
          StandardCopyOption.REPLACE_EXISTING);
    }

    assertThat(callMethod(createRoleTransport(Role.OPERATOR).openChannel(nodeAddress), ECHO))
        .failsWithin(TIMEOUT);
  }

  @Test
  void syncsEveryFileBeforeTheAuthorityAppears(@TempDir Path directory) throws IOException {
    Path certificates = directory.resolve("tls");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      CertificateAuthority.createCertificates(certificates);
      recording.dump(directory.resolve("events.jfr"));
    }

    assertThat(
            RecordingFile.readAllEvents(directory.resolve("events.jfr")).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(event.getString("path")).getFileName().toString()))
        .containsSubsequence("table.key", "table.crt", "ca.crt.tmp", "tls", "tls");
  }

  @Test
  void refusesClientWithoutCertificateOfThisCluster(@TempDir Path otherDirectory)
      throws IOException {
    CertificateAuthority.createCertificates(otherDirectory);
    Files.copy(
        tlsDirectory.resolve("ca.crt"),
        otherDirectory.resolve("ca.crt"),
        StandardCopyOption.REPLACE_EXISTING);
    assertFailure(
        callMethod(
            createTransport(TlsCredentials.load(otherDirectory, Role.OPERATOR))
                .openChannel(nodeAddress),
            ECHO),
        ErrorCode.UNAVAILABLE);
    assertFailure(
        callMethod(createTransport(null).openChannel(nodeAddress), ECHO), ErrorCode.UNAVAILABLE);
  }

  @Test
  void distinguishesAnotherAuthorityFromAnUnreachableNode(@TempDir Path otherDirectory)
      throws IOException {
    CertificateAuthority.createCertificates(otherDirectory);
    Transport client = createTransport(TlsCredentials.load(otherDirectory, Role.TABLE));

    assertThat(
            assertFailure(callMethod(client.openChannel(nodeAddress), ECHO), ErrorCode.UNAVAILABLE))
        .matches(PeerRefusals::isRefusal);
    assertThat(
            assertFailure(
                callMethod(createRoleTransport(Role.TABLE).openChannel(ANY_PORT), ECHO),
                ErrorCode.UNAVAILABLE))
        .matches(failure -> !PeerRefusals.isRefusal(failure));
  }

  @Test
  void refusesServerWithApplicationCertificate() {
    Address address = createRoleTransport(Role.APPLICATION).listen(ANY_PORT, handlers).getAddress();
    assertFailure(
        callMethod(createRoleTransport(Role.APPLICATION).openChannel(address), ECHO),
        ErrorCode.UNAVAILABLE);
  }

  @Test
  void backgroundCallsUseNeitherEndsForegroundIoThread() {
    RpcMethod<StringValue, StringValue> blocking = createMethod(2, Priority.CONTROL, Role.TABLE);
    RpcMethod<StringValue, StringValue> background =
        createMethod(3, Priority.BACKGROUND, Role.TABLE);
    CompletableFuture<StringValue> received = new CompletableFuture<>();
    CompletableFuture<StringValue> release = new CompletableFuture<>();
    handlers.register(
        blocking,
        (peer, request) -> {
          received.complete(request);
          return CompletableFuture.completedFuture(release.join());
        });
    handlers.register(background, (peer, request) -> CompletableFuture.completedFuture(request));
    RpcChannel channel = createRoleTransport(Role.TABLE).openChannel(nodeAddress);
    StringValue batch = StringValue.of("x".repeat(1 << 20));
    assertThat(Stream.generate(() -> channel.call(background, batch, TIMEOUT)).limit(8).toList())
        .allSatisfy(call -> assertThat(call).succeedsWithin(TIMEOUT).isEqualTo(batch));
    assertFailure(
        callMethod(createRoleTransport(Role.APPLICATION).openChannel(nodeAddress), background),
        ErrorCode.PERMISSION_DENIED);

    CompletableFuture<StringValue> blockedCall = callMethod(channel, blocking);
    try {
      assertThat(received).succeedsWithin(TIMEOUT);
      channel.execute(release::join);
      assertThat(channel.call(background, batch, TIMEOUT)).succeedsWithin(TIMEOUT).isEqualTo(batch);
    } finally {
      release.complete(batch);
    }
    assertThat(blockedCall).succeedsWithin(TIMEOUT);
    channel.close();
    assertFailure(callMethod(channel, background), ErrorCode.UNAVAILABLE);
  }

  @Test
  void requiresTlsOffLoopback() {
    assertThatThrownBy(() -> createTransport(null).listen(new Address("0.0.0.0", 0), handlers))
        .hasMessageContaining("requires mutual TLS");
  }

  @Test
  void keepsExistingCertificatesAndNamesMissingFile() throws IOException {
    Files.delete(tlsDirectory.resolve("operator.key"));
    CertificateAuthority.createCertificates(tlsDirectory);
    assertThatThrownBy(() -> createRoleTransport(Role.OPERATOR))
        .hasMessageContaining("operator.key");
  }

  private Transport createRoleTransport(Role role) {
    return createTransport(TlsCredentials.load(tlsDirectory, role));
  }
}
