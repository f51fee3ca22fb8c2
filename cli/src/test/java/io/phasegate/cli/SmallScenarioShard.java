package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.phasegate.harness.process.NamespaceNetwork;
import io.phasegate.harness.setup.Topology;
import io.phasegate.harness.timeline.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A share of the demo and the small scenarios. A JVM runs one scenario at a time, and Surefire
 * distributes classes over JVMs, so each shard is a subclass.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract sealed class SmallScenarioShard extends ScenarioFixture {
  static final class FirstTest extends SmallScenarioShard {}

  static final class SecondTest extends SmallScenarioShard {}

  static final class ThirdTest extends SmallScenarioShard {}

  Stream<Path> listSmallScenarios() throws IOException {
    List<Path> scenarios = new ArrayList<>(listScenarios(SCENARIO_DIRECTORY.resolve("small")));
    scenarios.add(SCENARIO_DIRECTORY.resolve("demo.yaml"));
    Class<?>[] shards = SmallScenarioShard.class.getPermittedSubclasses();
    return IntStream.range(0, scenarios.size())
        .filter(index -> shards[index % shards.length].isInstance(this))
        .mapToObj(scenarios::get);
  }

  @ParameterizedTest
  @MethodSource("listSmallScenarios")
  void smallScenarioKeepsEveryPromise(Path scenarioFile) throws Exception {
    if (Scenario.load(scenarioFile).getSetup().topology().network()
            == Topology.NetworkMode.NAMESPACES
        && !Boolean.parseBoolean(System.getenv("CI"))) {
      NamespaceNetwork.findUnavailableReason().ifPresent(Assumptions::abort);
    }

    if (!Scenario.load(scenarioFile).getSetup().topology().servers().listNames().isEmpty()) {
      ServerAssumptions.assumeServersInstalled();
    }

    JsonNode report = runScenario(scenarioFile, ExitCode.SUCCESS);

    assertThat(report.get("violationCounts")).hasSize(8).allMatch(count -> count.asLong() == 0);
    assertThat(report.get("operationCount").asLong()).isPositive();
    assertThat(report.get("changes").findValuesAsText("outcome")).contains("CONTRACTED");
  }
}
