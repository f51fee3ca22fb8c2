package io.phasegate.harness.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.harness.process.PacketFilter;
import io.phasegate.harness.setup.NodeGroup;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReachabilityTest {
  private static final NodeGroup THREE_NODES = new NodeGroup(3, 0, 1, null, null, 0);
  private static final ClusterConfig CLUSTER =
      new ClusterConfig(
          "test",
          Path.of("data"),
          null,
          new CoordinatorConfig(createNodes("coordinator"), Duration.ofSeconds(10)),
          Map.of(
              StoreKind.TABLE,
              THREE_NODES.createStoreConfig(createNodes("table")),
              StoreKind.CACHE,
              THREE_NODES.createStoreConfig(createNodes("cache"))));

  private static List<NodeConfig> createNodes(String group) {
    return IntStream.rangeClosed(1, 3)
        .mapToObj(
            number -> new NodeConfig(group + "-" + number, new Address("127.0.0.1", number), 0))
        .toList();
  }

  private static Reachability createPartition(
      Set<String> downNodes, String source, String... destinations) {
    return new Reachability(
        CLUSTER,
        downNodes,
        List.of(new PacketFilter(Set.of(source), Set.of(destinations), /* rejected= */ false)));
  }

  @Test
  void cacheLacksMajorityOnlyWhileTwoReplicasAreDown() {
    Reachability oneDown = new Reachability(CLUSTER, Set.of("cache-1", "table-1"), List.of());
    Reachability twoDown = new Reachability(CLUSTER, Set.of("cache-1", "cache-2"), List.of());

    assertThat(oneDown.lacksCacheMajority("cache-1")).isFalse();
    assertThat(twoDown.lacksCacheMajority("cache-2")).isTrue();
    assertThat(twoDown.lacksCacheMajority("table-1")).isFalse();
  }

  @Test
  void replicaIsReachableWhileOneRelayOfItsGroupIs() {
    ClusterConfig cluster =
        new ClusterConfig(
            "test",
            Path.of("data"),
            null,
            CLUSTER.coordinator(),
            CLUSTER.stores(),
            new RelayConfig(createNodes("relay"), 1, Duration.ZERO));
    List<PacketFilter> filters =
        List.of(
            new PacketFilter(
                Set.of("web-1"), Set.of("relay-1", "table-1", "table-2"), /* rejected= */ false));

    assertThat(new Reachability(cluster, Set.of("relay-2"), filters).reachesAllQuorums("web-1"))
        .isTrue();
    assertThat(
            new Reachability(cluster, Set.of("relay-2", "relay-3"), filters)
                .reachesAllQuorums("web-1"))
        .isFalse();
  }

  @Test
  void losingOneReplicaPerStoreAndTheCoordinatorExcusesNoError() {
    Reachability reachability =
        createPartition(
            Set.of("table-1", "cache-2"),
            "web-1",
            "coordinator-1",
            "coordinator-2",
            "coordinator-3");

    assertThat(reachability.reachesAllQuorums("web-1")).isTrue();
  }

  @Test
  void blockedLinkAndStoppedReplicaCostOnlyOneProcessItsQuorum() {
    Reachability reachability = createPartition(Set.of("table-1"), "table-2", "web-1");

    assertThat(reachability.hasAllQuorums()).isTrue();
    assertThat(reachability.reachesAllQuorums("web-1")).isFalse();
    assertThat(reachability.reachesAllQuorums("web-2")).isTrue();
  }

  @Test
  void onlyRaftReplicasNeedLinksToEachOther() {
    assertThat(createPartition(Set.of("table-1"), "table-2", "table-3").hasAllQuorums()).isFalse();
    assertThat(createPartition(Set.of("cache-1"), "cache-2", "cache-3").hasAllQuorums()).isTrue();
  }
}
