package io.phasegate.internal.store.table;

import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.protocol.LeaderForwardRequest;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.LeaderMethods;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.store.driver.StoreMethods;
import io.phasegate.internal.store.driver.TableDriver;
import io.phasegate.internal.store.driver.TableMethods;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.DeliveredCall;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedNetwork;
import io.phasegate.simulator.SimulatedProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a driver reaches a leader that is slow, paused, killed or cut off. Time is simulated. */
class LeaderRoutingTest extends SimulatedTableFixture {
  private static final String KEY = "a";

  private SimulatedNetwork network;
  private List<NodeConfig> replicas;
  private NodeConfig leader;
  private final List<DeliveredCall> clientCalls = new ArrayList<>();

  @BeforeEach
  void connectToLeader() {
    table = SimulatedTable.startInMemory(1);
    network = table.simulation.getNetwork();
    replicas = table.getReplicas(KEY);
    leader = replicas.get(0);
    network.addCallObserver(
        call -> {
          if (call.sender().getHost().equals(SimulatedTable.CLIENT_HOST)) {
            clientCalls.add(call);
          }
        });
    raiseFence(1, 1, 1);
    measureCommit();
    assertThat(clientCalls.get(clientCalls.size() - 1).receiver().getHost()).isEqualTo(leader.id());
    clientCalls.clear();
  }

  @Test
  void sendsEachRequestOnceToSlowLeader() {
    replicas.forEach(node -> table.cluster.getProcess(node).setSlowdownFactor(6000));

    Duration totalLatency = Duration.ZERO;
    for (int index = 0; index < 10; index++) {
      totalLatency = totalLatency.plus(measureCommit());
    }

    assertThat(totalLatency.dividedBy(10)).isGreaterThan(Duration.ofMillis(400));
    assertThat(countCalls(TableMethods.COMMIT)).isEqualTo(10);
  }

  @Test
  void sendsNoProbeToHealthyGroup() {
    measureCommit();
    table.simulation.runFor(Duration.ofSeconds(5));

    assertThat(countCalls(LeaderMethods.PROBE)).isZero();
  }

  @Test
  void resendsLostRequestToIdleLeader() {
    network.dropTraffic(SimulatedTable.CLIENT_HOST, leader.id());
    table.simulation.schedule(Duration.ofMillis(1), network::healPartitions);

    assertThat(measureCommit()).isLessThan(Duration.ofMillis(400));
  }

  @Test
  void failsOverFromPausedLeaderWithinOneSecond() {
    table.cluster.getProcess(leader).pause();

    assertThat(measureCommit()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void failsOverFromKilledLeaderWithinOneSecond() {
    table.cluster.killNode(leader);

    assertThat(measureCommit()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void forwardsThroughFollowerIfReplacedMachineRunsAtTheLeadersAddress() {
    StoreConfig store = table.cluster.getStoreConfig();
    NodeConfig former = new NodeConfig(leader.id(), new Address("former-machine", 7000), 0);
    StoreConfig formerStore =
        new StoreConfig(
            store.type(),
            store.shardCount(),
            replicas.size(),
            store.nodes().stream().map(node -> node.equals(leader) ? former : node).toList(),
            store.options());
    ClusterConfig formerCluster =
        new ClusterConfig(
            "test",
            Path.of("/data"),
            null,
            new CoordinatorConfig(
                List.of(new NodeConfig("coordinator", new Address("coordinator", 7000), 0)),
                CoordinatorConfig.DEFAULT_SESSION_TIMEOUT),
            Map.of(StoreKind.TABLE, formerStore));
    table
        .simulation
        .startProcess("former-machine")
        .startNode(
            formerCluster,
            former,
            context -> TableNode.start(context, new SimulatedDisk(), MemoryStorage::new));
    SimulatedProcess client = table.simulation.startProcess("outdated-client");
    TableDriver driver =
        new TableDriver(client, new ChannelPool(client.createTransport()), formerStore);

    CommitResponse response =
        awaitResult(
            driver.commit(
                createCommit(driver, 1, createPut(KEY, createEnvelope(1, "row"))).build()));

    assertThat(response.getOutcome()).isEqualTo(CommitResponse.Outcome.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forwardsThroughFollowerOnlyWhileLeaderIsUnreachable(boolean resetsConnections) {
    if (resetsConnections) {
      network.rejectTraffic(SimulatedTable.CLIENT_HOST, leader.id());
    } else {
      network.dropTraffic(SimulatedTable.CLIENT_HOST, leader.id());
    }
    assertThat(measureCommit()).isLessThan(Duration.ofSeconds(3));
    assertThat(measureCommit()).isLessThan(Duration.ofMillis(10));

    network.healPartitions();
    table.simulation.runFor(Duration.ofSeconds(2));
    measureCommit();
    clientCalls.clear();
    measureCommit();

    assertThat(countCalls(LeaderMethods.FORWARD)).isZero();
  }

  @Test
  void forwardsThroughOtherFollowerWhenFirstIsPaused() {
    network.dropTraffic(SimulatedTable.CLIENT_HOST, leader.id());
    measureCommit();
    clientCalls.get(clientCalls.size() - 1).receiver().pause();

    assertThat(measureCommit()).isBetween(Duration.ofMillis(300), Duration.ofSeconds(3));
  }

  @Test
  void refusesToForwardPrivilegedOrNestedRequestOrToUnknownNode() {
    assertFailure(
        forwardMethod(StoreMethods.RAISE_FENCE, leader.id()), ErrorCode.PERMISSION_DENIED);
    assertFailure(forwardMethod(LeaderMethods.FORWARD, leader.id()), ErrorCode.PERMISSION_DENIED);
    CompletableFuture<?> foreignCall = forwardMethod(LeaderMethods.PROBE, "coordinator");
    assertFailure(foreignCall, ErrorCode.UNAVAILABLE);
    assertThatThrownBy(foreignCall::join).hasMessageContaining("is not in the store");
  }

  private CompletableFuture<?> forwardMethod(RpcMethod<?, ?> method, String targetNodeId) {
    return table
        .simulation
        .startProcess(SimulatedTable.CLIENT_HOST)
        .createTransport()
        .openChannel(replicas.get(1).address())
        .call(
            LeaderMethods.FORWARD,
            LeaderForwardRequest.newBuilder()
                .setTargetNodeId(targetNodeId)
                .setMethodId(method.id())
                .setTimeoutMillis(1000)
                .build(),
            Duration.ofSeconds(1));
  }

  private Duration measureCommit() {
    long startNanos = table.simulation.getNowNanos();
    CommitResponse response =
        awaitResult(
            table.driver.commit(
                createCommit(table.driver, 1, createPut(KEY, createEnvelope(1, "row"))).build()));
    assertThat(response.getOutcome()).isEqualTo(CommitResponse.Outcome.COMMITTED);
    return Duration.ofNanos(table.simulation.getNowNanos() - startNanos);
  }

  private long countCalls(RpcMethod<?, ?> method) {
    return clientCalls.stream().filter(call -> call.method().id() == method.id()).count();
  }
}
