package io.phasegate.internal.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.CacheStore;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.StoreKind;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CacheAddressSurveyTest {
  private static final String REPLACED_ADDRESS = "spare:7000";
  private static final FleetState FENCE =
      FleetState.newBuilder()
          .setEpoch(9)
          .setCacheReplicaMap(
              CacheReplicaMap.newBuilder().putReplacedAddresses("cache", REPLACED_ADDRESS))
          .build();
  private static final ClusterConfig CLUSTER =
      new ClusterConfig(
          "test",
          Path.of("/data"),
          null,
          new CoordinatorConfig(
              List.of(createNode("coordinator")), CoordinatorConfig.DEFAULT_SESSION_TIMEOUT),
          Map.of(
              StoreKind.CACHE,
              new StoreConfig(
                  StoreConfig.BUILT_IN,
                  1,
                  1,
                  List.of(createNode("cache")),
                  JsonNodeFactory.instance.objectNode())));

  /** The node at the address of the cluster file has not started. */
  @ParameterizedTest
  @CsvSource({"coordinator:7000, true", "original-coordinator:7000, false"})
  void keepsRunningReplacementOnlyIfItUsesTheseCoordinators(
      String coordinatorAddress, boolean isKept) {
    RecoveryState state =
        RecoveryState.newBuilder()
            .setFence(FENCE)
            .addCoordinatorAddresses(coordinatorAddress)
            .build();
    CacheStore cache =
        (CacheStore)
            Proxy.newProxyInstance(
                CacheStore.class.getClassLoader(),
                new Class<?>[] {CacheStore.class},
                (proxy, method, arguments) ->
                    arguments[0].toString().equals(REPLACED_ADDRESS)
                        ? CompletableFuture.completedFuture(state)
                        : CompletableFuture.failedFuture(new IOException("Connection refused")));

    assertThat(new CacheAddressSurvey(cache, CLUSTER).findRunningMap(FENCE).join().isPresent())
        .isEqualTo(isKept);
  }

  private static NodeConfig createNode(String id) {
    return new NodeConfig(id, new Address(id, 7000), 0);
  }
}
