package io.phasegate.internal.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.protocol.StoreKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionTimingTest {
  @ParameterizedTest
  @CsvSource({"10000, 2700, 1000", "10000, 7500, 1500", "10000, 100000, 2000", "1000, 20000, 200"})
  void heartbeatIntervalRisesWithMemberCountUpToFifthOfSessionTimeout(
      int timeoutMillis, int memberCount, int expectedMillis) {
    assertThat(
            new SessionTiming(Duration.ofMillis(timeoutMillis)).getHeartbeatInterval(memberCount))
        .hasMillis(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "TABLE, built-in, 500",
    "CACHE, redis, 500",
    "TABLE, postgres, 10000",
    "QUEUE, postgres, 10000"
  })
  void adoptionWaitsSessionTimeoutOnlyForDatabase(StoreKind kind, String type, int expectedMillis) {
    Duration sessionTimeout = Duration.ofSeconds(10);
    ClusterConfig cluster =
        new ClusterConfig(
            "test",
            Path.of("/data"),
            null,
            new CoordinatorConfig(List.of(), sessionTimeout),
            Map.of(
                kind,
                new StoreConfig(type, 1, 1, List.of(), JsonNodeFactory.instance.objectNode())));

    assertThat(new SessionTiming(sessionTimeout).getAdoptionTimeout(cluster))
        .hasMillis(expectedMillis);
  }
}
