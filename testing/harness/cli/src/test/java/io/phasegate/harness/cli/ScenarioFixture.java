package io.phasegate.harness.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.cli.CommandResult;
import io.phasegate.cli.ServerAssumptions;
import io.phasegate.harness.process.NamespaceNetwork;
import io.phasegate.harness.setup.Topology;
import io.phasegate.harness.timeline.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.ExitCode;

/** Runs scenarios on real processes. */
abstract class ScenarioFixture {
  static final Path SCENARIO_DIRECTORY = Path.of("../../../scenarios");

  private static final int SHARD_COUNT = Integer.getInteger("test.shardCount", 1);
  private static final int SHARD_INDEX = Integer.getInteger("test.shardIndex", 0);

  @TempDir Path directory;

  static List<Path> listScenarios(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.filter(file -> file.toString().endsWith(".yaml")).sorted().toList();
    }
  }

  static boolean usesPreviousBuild(Path scenarioFile) {
    return Scenario.load(scenarioFile).getSetup().previousBuildCommand() != null;
  }

  /** Returns the scenarios of this process, for a class that {@code testing/run} divides. */
  static Stream<Path> selectShare(Stream<Path> scenarioFiles) {
    List<Path> files = scenarioFiles.toList();
    return IntStream.range(0, files.size())
        .filter(index -> index % SHARD_COUNT == SHARD_INDEX)
        .mapToObj(files::get);
  }

  void assertPromisesKept(Path scenarioFile) throws Exception {
    if (Scenario.load(scenarioFile).getSetup().topology().network()
            == Topology.NetworkMode.NAMESPACES
        && !Boolean.parseBoolean(System.getenv("CI"))) {
      NamespaceNetwork.findUnavailableReason().ifPresent(Assumptions::abort);
    }

    if (!Scenario.load(scenarioFile).getSetup().topology().servers().isEmpty()) {
      ServerAssumptions.assumeServersInstalled();
    }

    JsonNode report = runScenario(scenarioFile, ExitCode.OK);

    assertThat(report.get("violationCounts")).hasSize(8).allMatch(count -> count.asLong() == 0);
    assertThat(report.get("operationCount").asLong()).isPositive();
    assertThat(report.get("changes").findValuesAsText("outcome")).contains("CONTRACTED");
  }

  JsonNode runScenario(Path scenarioFile, int expectedExitCode) throws IOException {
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
}
