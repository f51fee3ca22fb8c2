package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.harness.servers.FreePorts;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.Node;
import io.phasegate.internal.node.NodeKind;
import io.phasegate.internal.protocol.ForwardRequest;
import io.phasegate.internal.routing.RelayMethods;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.rpc.tls.CertificateAuthority;
import io.phasegate.internal.rpc.tls.TlsCredentials;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A relay under mutual TLS must give no caller the rights of another role. */
class RelayRolesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "APPLICATION, APPLICATION, served",
    "APPLICATION, TABLE, PERMISSION_DENIED: method=test.restricted",
    "APPLICATION, COORDINATOR, PERMISSION_DENIED: method=test.restricted",
    "APPLICATION, OPERATOR, PERMISSION_DENIED: method=test.restricted",
    "APPLICATION, RELAY, PERMISSION_DENIED: method=test.restricted",
    "TABLE, APPLICATION, PERMISSION_DENIED: method=relay.forwardControl"
  })
  void forwardsOnlyForAndAsApplication(Role callerRole, Role requiredRole, String expectedOutcome)
      throws Exception {
    CertificateAuthority.createCertificates(directory);
    RpcMethod<Empty, Empty> method =
        new RpcMethod<>(
            1,
            "test.restricted",
            Empty.parser(),
            Empty.parser(),
            Priority.CONTROL,
            Set.of(requiredRole));
    RpcHandlers handlers = new RpcHandlers();
    handlers.registerOneWay(method, (peer, request) -> {});
    NodeConfig relay =
        new NodeConfig("relay-1", new Address("127.0.0.1", FreePorts.allocatePort()), 0);

    try (SystemEnvironment environment = new SystemEnvironment();
        Transport server = new NettyTransport(1, TlsCredentials.load(directory, Role.CACHE));
        Transport caller = new NettyTransport(1, TlsCredentials.load(directory, callerRole));
        Listener listener = server.listen(new Address("127.0.0.1", 0), handlers);
        Node node =
            Node.start(
                createCluster(listener.getAddress(), relay),
                new ClusterNode(NodeKind.RELAY, relay),
                environment)) {
      node.waitUntilReady(reason -> {});
      ForwardRequest request =
          ForwardRequest.newBuilder()
              .setAddress(listener.getAddress().toString())
              .setMethodId(method.id())
              .setTimeoutMillis((int) TIMEOUT.toMillis())
              .build();

      String outcome =
          caller
              .openChannel(relay.address())
              .call(RelayMethods.FORWARD_CONTROL, request, TIMEOUT)
              .handle((response, error) -> error == null ? "served" : error.getMessage())
              .join();

      assertThat(outcome).startsWith(expectedOutcome);
    }
  }

  private ClusterConfig createCluster(Address storeAddress, NodeConfig relay) {
    StoreConfig cache =
        new StoreConfig(
            StoreConfig.BUILT_IN,
            1,
            1,
            List.of(new NodeConfig("cache-1", storeAddress, 0)),
            JsonNodeFactory.instance.objectNode());
    return new ClusterConfig(
        "test",
        directory,
        directory,
        new CoordinatorConfig(
            List.of(new NodeConfig("coordinator-1", new Address("127.0.0.1", 1), 0)), TIMEOUT),
        Map.of(StoreKind.CACHE, cache),
        new RelayConfig(List.of(relay), 1, Duration.ofMillis(5)));
  }
}
