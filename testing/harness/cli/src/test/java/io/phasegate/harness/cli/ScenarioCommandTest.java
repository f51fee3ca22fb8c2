package io.phasegate.harness.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.hosts.Placement;
import io.phasegate.harness.timeline.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine.ExitCode;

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
  @CsvSource({"full-scale, 250", "twelfth-scale, 27", "sixtieth-scale, 13"})
  void machinesFileGivesEveryGroupAHost(String name, int machineCount) throws Exception {
    Path hostsDirectory = SCENARIO_DIRECTORY.resolve("hosts");
    List<String> command = new ArrayList<>(List.of("python3", "list_hosts.py", name + ".machines"));
    IntStream.range(0, machineCount).forEach(index -> command.add("host" + index + ".example"));
    Path hostsFile = directory.resolve("hosts.txt");
    Process script =
        new ProcessBuilder(command)
            .directory(hostsDirectory.toFile())
            .redirectOutput(hostsFile.toFile())
            .start();
    assertThat(script.waitFor()).isZero();

    Placement placement =
        Placement.load(Scenario.load(hostsDirectory.resolve(name + ".yaml")).getSetup(), hostsFile);

    assertThat(placement.getHosts().subList(0, 5))
        .extracting(Placement.Host::zone)
        .containsExactly("a", "a", "b", "c", "a");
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

    assertThat(runScenario(scenarioFile, ExitCode.SOFTWARE).get("failures").toString())
        .contains(expectedFailure);
  }
}
