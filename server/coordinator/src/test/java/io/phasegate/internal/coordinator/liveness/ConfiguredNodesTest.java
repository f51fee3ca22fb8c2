package io.phasegate.internal.coordinator.liveness;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfiguredNodesTest {
  private final ConfiguredNodes nodes =
      new ConfiguredNodes(
          new ClusterConfig(
              "test",
              Path.of("/data"),
              null,
              new CoordinatorConfig(
                  listNodes("coordinator-1"), CoordinatorConfig.DEFAULT_SESSION_TIMEOUT),
              Map.of(
                  StoreKind.TABLE,
                  new StoreConfig(
                      StoreConfig.BUILT_IN,
                      1,
                      1,
                      listNodes("table-1"),
                      JsonNodeFactory.instance.objectNode()))),
          new KnownPlacement());

  @ParameterizedTest
  @CsvSource({
    "table-1, phasegate-table, TABLE",
    "coordinator-1, phasegate-coordinator, COORDINATOR",
    "queue-9, phasegate-queue, QUEUE",
    "table-1, phasegate-cache, "
  })
  void acceptsOnlyTheRoleOfTheNodeAndItsService(String nodeId, String service, Role expectedRole) {
    MemberIdentity identity =
        MemberIdentity.newBuilder().setInstance(nodeId).setService(service).build();

    for (Role role : Role.values()) {
      if (role == expectedRole) {
        nodes.checkRole(role::equals, identity);
      } else {
        assertThatThrownBy(() -> nodes.checkRole(role::equals, identity))
            .hasMessageContaining("PERMISSION_DENIED");
      }
    }
  }

  private static List<NodeConfig> listNodes(String nodeId) {
    return List.of(new NodeConfig(nodeId, new Address(nodeId, 7000), 0));
  }
}
