package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.harness.process.NamespaceNetwork;
import io.phasegate.harness.setup.Topology;
import io.phasegate.harness.timeline.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs scenarios on real processes. */
class ScenarioCommandTest {
  private static final Path SCENARIO_DIRECTORY = Path.of("..", "scenarios");

  @TempDir private Path directory;

  private static List<Path> listScenarios(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  static Stream<Path> listFullScenarios() throws IOException {
    return Stream.concat(
        listScenarios(SCENARIO_DIRECTORY).stream(),
        listScenarios(SCENARIO_DIRECTORY.resolve("hosts")).stream());
  }

  static Stream<Path> listSmallScenarios() throws IOException {
    return Stream.concat(
        Stream.of(SCENARIO_DIRECTORY.resolve("demo.yaml")),
        listScenarios(SCENARIO_DIRECTORY.resolve("small")).stream());
  }

  private JsonNode runScenario(Path scenarioFile, int expectedExitCode) throws IOException {
    Path reportFile = directory.resolve("report.json");
    Path workDirectory = directory.resolve("work");

    CommandResult.runCommand(
            "scenario",
            "run",
            scenarioFile,
            "--report",
            reportFile,
            "--work-directory",
            workDirectory)
        .expectExitCode(expectedExitCode);

    assertThat(workDirectory).isEmptyDirectory();
    assertThat(ProcessHandle.current().descendants()).isEmpty();
    return new ObjectMapper().readTree(reportFile.toFile());
  }

  @ParameterizedTest
  @MethodSource("listFullScenarios")
  void fullScenarioIsValidAndHasThreeCoordinators(Path scenarioFile) {
    assertThat(Scenario.load(scenarioFile).getSetup().resolveName("coordinator"))
        .hasSizeGreaterThanOrEqualTo(3);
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
