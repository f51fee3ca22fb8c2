package io.phasegate.harness.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the small scenarios that need the previous build. They take longest, so each has a job. */
@Tag("shards=2")
class RollingUpgradeScenariosTest extends ScenarioFixture {
  static Stream<Path> listUpgradeScenarios() throws IOException {
    return selectShare(
        listScenarios(SCENARIO_DIRECTORY.resolve("small")).stream()
            .filter(ScenarioFixture::usesPreviousBuild));
  }

  @ParameterizedTest
  @MethodSource("listUpgradeScenarios")
  void rollingUpgradeKeepsEveryPromise(Path scenarioFile) throws Exception {
    assertPromisesKept(scenarioFile);
  }
}
