package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EntryPacerTest {
  @Test
  void alternatesTheTableAndTheQueueWithinTheInterval() {
    List<NodeConfig> nodes =
        IntStream.range(0, 6)
            .mapToObj(index -> new NodeConfig("node" + index, new Address("host", 7000 + index), 0))
            .toList();
    ClusterConfig template = TestNode.createCluster(nodes, Path.of("/data"));
    ClusterConfig cluster =
        new ClusterConfig(
            template.name(),
            template.dataDirectory(),
            null,
            template.coordinator(),
            Map.of(
                StoreKind.TABLE,
                createStore(nodes.subList(0, 3)),
                StoreKind.QUEUE,
                createStore(nodes.subList(3, 6))));

    assertThat(nodes.stream().map(node -> EntryPacer.computeOffsetNanos(cluster, node) / 1000))
        .containsExactly(0L, 0L, 0L, 2000L, 2000L, 2000L);
  }

  private static StoreConfig createStore(List<NodeConfig> nodes) {
    return new StoreConfig(
        StoreConfig.BUILT_IN, 1, nodes.size(), nodes, JsonNodeFactory.instance.objectNode());
  }
}
