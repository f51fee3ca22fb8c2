package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.timeline.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ScenarioCommandTest extends ScenarioFixture {
  static Stream<Path> listFullScenarios() throws IOException {
    return Stream.concat(
        listScenarios(SCENARIO_DIRECTORY).stream(),
        listScenarios(SCENARIO_DIRECTORY.resolve("hosts")).stream());
  }

  @ParameterizedTest
  @MethodSource("listFullScenarios")
  void fullScenarioIsValidAndHasThreeCoordinators(Path scenarioFile) {
    assertThat(Scenario.load(scenarioFile).getSetup().resolveName("coordinator"))
        .hasSizeGreaterThanOrEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      expectPhase: {formats: [listing], phase: stable} | expected STABLE
      sleep: 1ms                                       | faultCount=0; expected at least 1
      """)
  void unmetExpectationFailsTheRun(String action, String expectedFailure) throws IOException {
    Path scenarioFile =
        Files.writeString(
            directory.resolve("unmet.yaml"),
            """
        releaseDirectory: .
        topology: {coordinator: {nodes: 1}}
        data: {records: {}}
        fleet: {web: {}}
        timeline: [%s]
        expectedMinimums: {faultCount: 1}
        """
                .formatted(action));

    assertThat(runScenario(scenarioFile, ExitCode.FAILURE).get("failures").toString())
        .contains(expectedFailure);
  }
}
