package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Runs scenarios on real processes. */
abstract class ScenarioFixture {
  static final Path SCENARIO_DIRECTORY = Path.of("..", "scenarios");

  @TempDir Path directory;

  static List<Path> listScenarios(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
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
