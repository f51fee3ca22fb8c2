package io.phasegate.internal.store.cache;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SpareCacheNodeTest {
  @Test
  void spareWithTooLittleMemoryRefusesToStart() {
    NodeConfig spare = createNode("spare");
    StoreConfig cache =
        new StoreConfig(
            StoreConfig.BUILT_IN,
            1,
            1,
            List.of(createNode("replica")),
            JsonNodeFactory.instance.objectNode().put("maxMebibytes", 1 << 30),
            List.of(spare));
    ClusterConfig cluster =
        new ClusterConfig(
            "test",
            Path.of("/data"),
            null,
            new CoordinatorConfig(
                List.of(createNode("coordinator")), CoordinatorConfig.DEFAULT_SESSION_TIMEOUT),
            Map.of(StoreKind.CACHE, cache));
    SimulatedProcess process = new Simulation(/* seed= */ 1).startProcess("spare");

    assertThatThrownBy(() -> process.startNode(cluster, spare, SpareCacheNode::startNode))
        .hasMessageContaining("MaxDirectMemorySize");
  }

  private static NodeConfig createNode(String nodeId) {
    return new NodeConfig(nodeId, new Address(nodeId, 7000), 0);
  }
}
