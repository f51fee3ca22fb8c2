package io.phasegate.harness.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the demo and the small scenarios. */
// With 15 at once, scenarios took twice as long on one 32-core machine, and some failed.
@Tag("shards=8")
class SmallScenariosTest extends ScenarioFixture {
  static Stream<Path> listSmallScenarios() throws IOException {
    return selectShare(
        Stream.concat(
            listScenarios(SCENARIO_DIRECTORY.resolve("small")).stream()
                .filter(file -> !usesPreviousBuild(file)),
            Stream.of(SCENARIO_DIRECTORY.resolve("demo.yaml"))));
  }

  @ParameterizedTest
  @MethodSource("listSmallScenarios")
  void smallScenarioKeepsEveryPromise(Path scenarioFile) throws Exception {
    assertPromisesKept(scenarioFile);
  }
}
