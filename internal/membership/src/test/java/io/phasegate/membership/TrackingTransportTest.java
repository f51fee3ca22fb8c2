package io.phasegate.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrackingTransportTest {
  private final Simulation simulation = new Simulation(1);
  private final List<NodeConfig> nodes =
      IntStream.rangeClosed(1, 99)
          .mapToObj(number -> "cache-" + number)
          .map(id -> new NodeConfig(id, new Address(id, 7000), 0))
          .toList();
  private final SimulatedProcess process = simulation.startProcess("web");
  private final TrackingTransport transport =
      new TrackingTransport(createCluster(), process.createTransport());
  private int receivedCount;
  private long lastCheckId = 1;

  @Test
  void checksEveryLinkThatWasUsed() {
    RpcHandlers handlers = new RpcHandlers();
    handlers.registerOneWay(SessionMethods.CHECK_PEER, (peer, request) -> receivedCount++);
    nodes.forEach(
        node ->
            simulation.startProcess(node.id()).createTransport().listen(node.address(), handlers));

    simulation.getNetwork().dropTraffic("web", "cache-1");
    for (NodeConfig node : nodes) {
      transport
          .openChannel(node.address())
          .call(SessionMethods.CHECK_PEER, Empty.getDefaultInstance(), Duration.ofSeconds(1));
    }
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getNetwork().dropTraffic("web", "cache-99");
    simulation.getNetwork().dropTraffic("web", "cache-2");
    receivedCount = 0;

    List<String> unreachableNodeIds = findUnreachableNodes();

    assertThat(unreachableNodeIds).containsExactly("cache-1", "cache-2", "cache-99");
    assertThat(receivedCount).isEqualTo(96);
  }

  @Test
  void refusedCheckFailsOnlyItsLinkUntilNextCheck() {
    startNode(0, () -> {});
    startNode(
        1,
        () -> {
          if (receivedCount <= 4) {
            throw new PhasegateException(ErrorCode.OVERLOADED, "receivedCount=" + receivedCount);
          }
        });

    assertThat(findUnreachableNodes()).containsExactly("cache-2");
    assertThat(findUnreachableNodes()).isEmpty();
    // One earlier call and two checks for each node.
    assertThat(receivedCount).isEqualTo(6);
  }

  @Test
  void earlierAnswerDoesNotPassLaterCheck() {
    startNode(0, () -> {});
    assertThat(findUnreachableNodes()).isEmpty();
    simulation.getNetwork().dropTraffic("cache-1", "web");
    assertThat(findUnreachableNodes()).containsExactly("cache-1");
    simulation.getNetwork().healPartitions();
    assertThat(findUnreachableNodes()).isEmpty();
  }

  @Test
  void announcesProcessThatHasCalledNoNodeAndChecksNoLinkForIt() {
    RpcHandlers handlers = new RpcHandlers();
    handlers.registerOneWay(SessionMethods.ANNOUNCE, (peer, identity) -> receivedCount++);
    nodes.forEach(
        node ->
            simulation.startProcess(node.id()).createTransport().listen(node.address(), handlers));

    transport.getPeerChecker().announceProcess(MemberIdentity.newBuilder().setSessionId(7).build());
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(receivedCount).isEqualTo(2);
    assertThat(findUnreachableNodes()).isEmpty();
  }

  /** Starts a node that runs {@code checkHandler} for each call, and calls it once. */
  private void startNode(int index, Runnable checkHandler) {
    NodeConfig node = nodes.get(index);
    RpcHandlers handlers = new RpcHandlers();
    handlers.registerOneWay(
        SessionMethods.CHECK_PEER,
        (peer, request) -> {
          receivedCount++;
          checkHandler.run();
        });
    simulation.startProcess(node.id()).createTransport().listen(node.address(), handlers);
    transport
        .openChannel(node.address())
        .send(SessionMethods.CHECK_PEER, Empty.getDefaultInstance());
    simulation.runFor(Duration.ofSeconds(1));
  }

  private List<String> findUnreachableNodes() {
    LinkCheck check =
        LinkCheck.newBuilder()
            .setId(++lastCheckId)
            .setTimeoutMillis(200)
            .setMaxAgeMillis(900)
            .build();
    return List.copyOf(
        simulation
            .awaitResult(
                transport
                    .getPeerChecker()
                    .checkLinks(process, check, CacheReplicaMap.getDefaultInstance()))
            .getLaggingLinksMap()
            .keySet());
  }

  private ClusterConfig createCluster() {
    return new ClusterConfig(
        "test",
        Path.of("/data"),
        null,
        new CoordinatorConfig(List.of(), Duration.ofSeconds(10)),
        Map.of(
            StoreKind.CACHE,
            new StoreConfig(
                StoreConfig.BUILT_IN, 33, 3, nodes, JsonNodeFactory.instance.objectNode())));
  }
}
