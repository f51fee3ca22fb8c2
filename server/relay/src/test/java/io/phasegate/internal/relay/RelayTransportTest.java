package io.phasegate.internal.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.ForwardRequest;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.internal.routing.RelayMethods;
import io.phasegate.internal.rpc.ForwardingTransport;
import io.phasegate.internal.rpc.Peer;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.store.driver.StoreMethods;
import io.phasegate.membership.TrackingTransport;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.StoreKind;
import io.phasegate.relay.RelayTransport;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RelayTransportTest {
  private static final RpcMethod<FleetState, FleetState> ECHO =
      new RpcMethod<>(
          1,
          "test.echo",
          FleetState.parser(),
          FleetState.parser(),
          Priority.FOREGROUND,
          Set.of(Role.APPLICATION));
  private static final FleetState REQUEST = FleetState.newBuilder().setEpoch(7).build();
  private static final Failure REFUSAL =
      Failure.newBuilder().setCode(ErrorCode.NOT_LEADER).setLeaderNodeId("cache-2").build();

  private final Simulation simulation = new Simulation(1);
  private final List<NodeConfig> nodes = createNodes("cache", 30);
  private final List<NodeConfig> relays = createNodes("relay", 9);
  private final ClusterConfig cluster =
      new ClusterConfig(
          "test",
          Path.of("/data"),
          null,
          new CoordinatorConfig(List.of(), Duration.ofSeconds(10)),
          Map.of(
              StoreKind.CACHE,
              new StoreConfig(
                  StoreConfig.BUILT_IN, 10, 3, nodes, JsonNodeFactory.instance.objectNode())),
          new RelayConfig(relays, 3, Duration.ZERO));
  private final Map<String, SimulatedProcess> processes = new HashMap<>();
  private final Set<Peer> callers = new HashSet<>();
  private final SimulatedProcess application = simulation.startProcess("web");
  private final TrackingTransport transport =
      new TrackingTransport(
          cluster,
          new RelayTransport(
              cluster, application, application.createTransport(), /* affinity= */ 0));

  enum Fault {
    KILL,
    PAUSE,
    PARTITION
  }

  private static List<NodeConfig> createNodes(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> prefix + "-" + index)
        .map(id -> new NodeConfig(id, new Address(id, 7000), 0))
        .toList();
  }

  @BeforeEach
  void startNodes() {
    nodes.forEach(this::startEchoServer);
    for (NodeConfig relay : relays) {
      SimulatedProcess process = processes.computeIfAbsent(relay.id(), simulation::startProcess);
      process.startNode(cluster, relay, RelayNode::start);
    }
  }

  private void startEchoServer(NodeConfig node) {
    RpcHandlers handlers = new RpcHandlers();
    handlers.registerOneWay(SessionMethods.CHECK_PEER, (peer, request) -> {});
    handlers.register(
        StoreMethods.SCAN_RECORDS,
        (peer, request) -> CompletableFuture.completedFuture(ScanResponse.getDefaultInstance()));
    handlers.register(
        ECHO,
        (peer, request) -> {
          callers.add(peer);
          return request.getEpoch() == 0
              ? CompletableFuture.failedFuture(new PhasegateException(REFUSAL))
              : CompletableFuture.completedFuture(request);
        });
    processes
        .computeIfAbsent(node.id(), simulation::startProcess)
        .createTransport()
        .listen(node.address(), handlers);
  }

  private CompletableFuture<FleetState> callNode(NodeConfig node, FleetState request) {
    return transport.openChannel(node.address()).call(ECHO, request, Duration.ofMinutes(1));
  }

  private void assertEchoed(NodeConfig node) {
    assertThat(simulation.awaitResult(callNode(node, REQUEST))).isEqualTo(REQUEST);
  }

  private PhasegateException awaitFailure(CompletableFuture<?> call) {
    return PhasegateException.from(simulation.awaitResult(call.handle((response, error) -> error)));
  }

  @Test
  void reachesEveryNodeOverOneLinkPerGroup() {
    Stream.concat(nodes.stream(), relays.stream().skip(3))
        .forEach(node -> simulation.getNetwork().dropTraffic("web", node.id()));

    nodes.forEach(this::assertEchoed);
  }

  @Test
  void sendsBackfillBatchesDirectly() {
    relays.forEach(relay -> processes.get(relay.id()).kill());
    RpcChannel channel = transport.openChannel(nodes.get(0).address());

    assertThat(
            simulation.awaitResult(
                channel.call(
                    StoreMethods.SCAN_RECORDS,
                    ScanRequest.getDefaultInstance(),
                    Duration.ofSeconds(1))))
        .isEqualTo(ScanResponse.getDefaultInstance());
  }

  @Test
  void returnsRefusalUnchanged() {
    assertThat(awaitFailure(callNode(nodes.get(0), FleetState.getDefaultInstance())).getFailure())
        .isEqualTo(REFUSAL);
  }

  @Test
  void callsAddressOutsideClusterFileDirectlyAndNeverThroughRelay() {
    NodeConfig replacement = createNodes("replacement", 1).get(0);
    startEchoServer(replacement);
    ForwardRequest request =
        ForwardRequest.newBuilder()
            .setAddress(replacement.address().toString())
            .setMethodId(ECHO.id())
            .setTimeoutMillis(1000)
            .build();

    assertThat(
            awaitFailure(
                transport
                    .openChannel(relays.get(0).address())
                    .call(RelayMethods.FORWARD_FOREGROUND, request, Duration.ofSeconds(1))))
        .hasMessageContaining("is not a store node");
    assertThat(callers).isEmpty();
    assertEchoed(replacement);
  }

  @ParameterizedTest
  @EnumSource
  void failsOverPastTwoFailedRelaysAndReleasesCallsInProgress(Fault fault) {
    assertEchoed(nodes.get(0));
    for (String relayId : List.of("relay-0", "relay-3")) {
      switch (fault) {
        case KILL -> processes.get(relayId).kill();
        case PAUSE -> processes.get(relayId).pause();
        case PARTITION -> simulation.getNetwork().dropTraffic(relayId, "web");
      }
    }
    CompletableFuture<FleetState> interruptedCall = callNode(nodes.get(0), REQUEST);

    simulation.runFor(Duration.ofSeconds(6));

    assertThat(interruptedCall).isDone();
    assertThat(awaitFailure(interruptedCall).isRetryable()).isTrue();
    assertEchoed(nodes.get(0));
  }

  @Test
  void spreadsProcessesOfKilledRelayOverRelaysOfAllGroups() {
    List<RpcChannel> channels = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      SimulatedProcess process = simulation.startProcess("worker-" + index);
      channels.add(
          new RelayTransport(cluster, process, process.createTransport(), /* affinity= */ 0)
              .openChannel(nodes.get(0).address()));
    }
    Map<String, Integer> callCountsByRelay = new HashMap<>();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.method().id() == ECHO.id()) {
                callCountsByRelay.merge(call.sender().getHost(), 1, Integer::sum);
              }
            });
    processes.get("relay-0").kill();
    simulation.runFor(Duration.ofSeconds(15));

    channels.forEach(
        channel -> simulation.awaitResult(channel.call(ECHO, REQUEST, Duration.ofSeconds(1))));

    assertThat(callCountsByRelay.values()).hasSize(8).allMatch(callCount -> callCount <= 40);
  }

  @Test
  void findsOnlyAnsweringRelayWithinSevenSeconds() {
    assertEchoed(nodes.get(0));
    relays.subList(0, 8).forEach(relay -> processes.get(relay.id()).pause());
    nodes.subList(0, 3).forEach(node -> callNode(node, REQUEST));

    simulation.runFor(Duration.ofSeconds(7));

    nodes.subList(0, 3).forEach(this::assertEchoed);
  }

  @Test
  void returnsToPreferredRelay() {
    assertEchoed(nodes.get(0));
    Set<Peer> preferredCallers = Set.copyOf(callers);
    processes.get("relay-0").pause();
    simulation.runFor(Duration.ofSeconds(15));
    assertEchoed(nodes.get(0));
    assertThat(callers).hasSize(2);

    processes.get("relay-0").resume();
    simulation.runFor(Duration.ofSeconds(15));
    callers.clear();
    assertEchoed(nodes.get(0));

    assertThat(callers).isEqualTo(preferredCallers);
  }

  @Test
  void keepsRelayWhileOnlyNodeIsSilent() {
    processes.get("cache-0").pause();
    CompletableFuture<FleetState> call = callNode(nodes.get(0), REQUEST);
    simulation.runFor(Duration.ofSeconds(30));

    processes.get("cache-0").resume();

    assertThat(simulation.awaitResult(call)).isEqualTo(REQUEST);
  }

  @Test
  void limitsCallsPendingOnSilentNodeAndStillServesOthers() {
    processes.get("cache-0").pause();
    IntStream.range(0, RelayNode.MAX_PENDING_CALLS_PER_NODE)
        .forEach(index -> callNode(nodes.get(0), REQUEST));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(awaitFailure(callNode(nodes.get(0), REQUEST)).getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertEchoed(nodes.get(3));
    CompletableFuture<Empty> peerCheck =
        transport
            .openChannel(nodes.get(0).address())
            .call(SessionMethods.CHECK_PEER, Empty.getDefaultInstance(), Duration.ofSeconds(5));
    simulation.runFor(Duration.ofSeconds(1));

    processes.get("cache-0").resume();
    simulation.runFor(Duration.ofSeconds(1));
    assertEchoed(nodes.get(0));
    assertThat(peerCheck).isCompleted();
  }

  @Test
  void burstDoesNotReportAnsweringCacheNodeAsUnavailable() {
    assertEchoed(nodes.get(0));
    simulation.runFor(Duration.ofSeconds(5));
    processes.get("cache-0").pause();
    IntStream.range(0, RelayNode.MAX_PENDING_CALLS_PER_NODE)
        .forEach(index -> callNode(nodes.get(0), REQUEST));
    simulation.runFor(Duration.ofMillis(100));

    assertThat(awaitFailure(callNode(nodes.get(0), REQUEST)).getCode())
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void longPollsTakeNoPermitOfOtherCalls() {
    RpcMethod<Empty, Empty> longPoll =
        new RpcMethod<>(
            RelayMethods.LONG_POLL_METHOD_ID,
            "longPoll",
            Empty.parser(),
            Empty.parser(),
            Priority.FOREGROUND,
            Set.of(Role.APPLICATION));
    processes.get("cache-0").pause();
    for (int index = 0; index < RelayNode.MAX_PENDING_CALLS_PER_NODE; index++) {
      transport
          .openChannel(nodes.get(0).address())
          .call(longPoll, Empty.getDefaultInstance(), Duration.ofSeconds(5));
    }
    CompletableFuture<?> call = callNode(nodes.get(0), REQUEST);
    simulation.runFor(Duration.ofMillis(100));

    processes.get("cache-0").resume();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(call).isCompleted();
  }

  @Test
  void linkCheckPassesThroughAlternateRelayAndFindsNodeThatNoRelayReaches() {
    simulation.getNetwork().dropTraffic("relay-0", "cache-0");
    relays.forEach(relay -> simulation.getNetwork().dropTraffic(relay.id(), "cache-29"));

    assertThat(findUnreachableNodes(2)).containsExactlyInAnyOrder("cache-0", "cache-29");
    assertThat(findUnreachableNodes(402)).containsExactly("cache-29");
  }

  @Test
  void firstLinkCheckAfterCutPassesThroughAlternateThatHasAnswered() {
    simulation.getNetwork().dropTraffic("relay-0", "cache-0");
    findUnreachableNodes(2);
    assertThat(findUnreachableNodes(402)).isEmpty();

    simulation.getNetwork().dropTraffic("relay-0", "cache-3");

    assertThat(findUnreachableNodes(602)).isEmpty();
  }

  @Test
  void linkCheckReachesEachNodeThatOnlyOneRelayReaches() {
    for (int index = 0; index < relays.size(); index++) {
      for (NodeConfig relay : relays) {
        if (!relay.equals(relays.get(index))) {
          simulation.getNetwork().dropTraffic(relay.id(), nodes.get(index).id());
        }
      }
    }
    for (long checkId = 2; checkId < 120_000; checkId += 400) {
      findUnreachableNodes(checkId);
      simulation.runFor(Duration.ofMillis(200));
    }

    assertThat(findUnreachableNodes(120_002)).isEmpty();
    // A node that an alternate reaches gets its route at the first call.
    nodes.forEach(node -> callNode(node, REQUEST));
    simulation.runFor(Duration.ofSeconds(5));
    nodes.forEach(this::assertEchoed);
  }

  @Test
  void oneLateLinkCheckCallsNoAlternateRelay() {
    Set<String> calledHosts = new HashSet<>();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.sender().equals(application)) {
                calledHosts.add(call.receiver().getHost());
              }
            });
    processes.get("cache-0").pause();
    assertThat(findUnreachableNodes(2)).containsExactly("cache-0");
    processes.get("cache-0").resume();

    assertThat(findUnreachableNodes(202)).isEmpty();
    assertThat(calledHosts).containsExactlyInAnyOrder("relay-0", "relay-1", "relay-2");
  }

  @Test
  void searchForRelaySlowsDownInLongPartition() {
    List<Address> openedAddresses = new ArrayList<>();
    Transport counting =
        new ForwardingTransport(application.createTransport()) {
          @Override
          public RpcChannel openChannel(Address address, RpcHandlers pushHandlers) {
            openedAddresses.add(address);
            return delegate.openChannel(address, pushHandlers);
          }

          @Override
          public void close() {}
        };
    RpcChannel channel =
        new RelayTransport(cluster, application, counting, /* affinity= */ 0)
            .openChannel(nodes.get(0).address());
    simulation
        .getNetwork()
        .partitionHosts(List.of("web"), relays.stream().map(NodeConfig::id).toList());
    simulation.runFor(Duration.ofSeconds(30));
    openedAddresses.clear();
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(openedAddresses).as("one attempt per group every 4 to 8 s").hasSizeBetween(20, 45);
    simulation.getNetwork().healPartitions();
    assertThat(simulation.awaitResult(channel.call(ECHO, REQUEST, Duration.ofSeconds(1))))
        .isEqualTo(REQUEST);
  }

  @Test
  void linkCheckFindsPartitionFromEveryRelay() {
    assertThat(findUnreachableNodes(2)).isEmpty();
    simulation
        .getNetwork()
        .partitionHosts(List.of("web"), relays.stream().map(NodeConfig::id).toList());

    assertThat(findUnreachableNodes(3)).hasSameSizeAs(nodes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesRelayThatCannotReachNodeAndReturnsAfterRepair(boolean resets) {
    assertEchoed(nodes.get(0));
    if (resets) {
      simulation.getNetwork().rejectTraffic("relay-0", "cache-0");
    } else {
      simulation.getNetwork().dropTraffic("relay-0", "cache-0");
    }
    CompletableFuture<FleetState> interruptedCall = callNode(nodes.get(0), REQUEST);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(interruptedCall).isDone();
    assertThat(awaitFailure(interruptedCall).isRetryable()).isTrue();
    assertEchoed(nodes.get(0));

    simulation.getNetwork().healPartitions();
    simulation.runFor(Duration.ofSeconds(11));
    relays.stream().skip(1).forEach(relay -> processes.get(relay.id()).kill());
    assertEchoed(nodes.get(0));
  }

  private Set<String> findUnreachableNodes(long checkId) {
    LinkCheck check =
        LinkCheck.newBuilder().setId(checkId).setTimeoutMillis(200).setMaxAgeMillis(900).build();
    return simulation
        .awaitResult(
            transport
                .getPeerChecker()
                .checkLinks(application, check, CacheReplicaMap.getDefaultInstance()))
        .getLaggingLinksMap()
        .keySet();
  }
}
