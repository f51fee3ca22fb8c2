package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group of five replicas keeps its entries while two of them have lost their memory. */
class FiveReplicaCacheTest {
  record Login(long user) {}

  private static final Format<Login> LOGIN = Format.define("login", 1, JsonCodec.of(Login.class));
  private static final ClusterOptions DEFAULTS = ClusterOptions.DEFAULT;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new ClusterOptions(
              3,
              kind -> 5,
              0,
              DEFAULTS.sessionTimeout(),
              DEFAULTS.raftOptions(),
              DEFAULTS.termListener()),
          StoreKind.CACHE);
  private final Cache<Login> cache =
      cluster.startApplication("web", builder -> builder.format(LOGIN)).client().getCache(LOGIN);

  @BeforeEach
  void setEntry() {
    simulation.awaitResult(cache.setAsync("key", new Login(1))).getOrThrow();
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void restartedReplicaWaitsForOneStoppedPeer() {
    cluster.getNode("cache-5").getProcess().kill();

    restartNode("cache-1");

    assertThat(cluster.getNode("cache-1").isReady()).isFalse();
    assertThat(readEntry()).contains(new Login(1));
    List.of("cache-5", "cache-2", "cache-3", "cache-4").forEach(this::restartNode);
    assertThat(cluster.getNodes()).allMatch(SimulatedNode::isReady);
    assertThat(readEntry()).contains(new Login(1));
  }

  @Test
  void copiesNoEntryThatThreeReplicasHaveDeleted() {
    simulation
        .getNetwork()
        .partitionHosts(
            List.of("cache-3", "cache-4"), List.of("web", "cache-1", "cache-2", "cache-5"));
    simulation.awaitResult(cache.deleteAsync("key")).getOrThrow();

    List.of("cache-1", "cache-5").forEach(id -> cluster.getNode(id).restart());
    simulation.getNetwork().healPartitions();
    simulation.getNetwork().dropTraffic("web", "cache-2");
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(readEntry()).isEmpty();
  }

  @Test
  void servesOnceMajorityHasLostItsMemory() {
    cluster.getNode("cache-5").getProcess().kill();

    List.of("cache-1", "cache-2").forEach(this::restartNode);

    assertThat(List.of("cache-1", "cache-2")).allMatch(id -> cluster.getNode(id).isReady());
    simulation.awaitResult(cache.setAsync("key", new Login(2))).getOrThrow();
    assertThat(readEntry()).contains(new Login(2));
  }

  private void restartNode(String nodeId) {
    cluster.getNode(nodeId).restart();
    simulation.runFor(Duration.ofSeconds(5));
  }

  private Optional<Login> readEntry() {
    return simulation.awaitResult(cache.getAsync("key")).getOrThrow();
  }
}
