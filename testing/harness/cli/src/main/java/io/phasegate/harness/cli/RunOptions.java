package io.phasegate.harness.cli;

import io.phasegate.harness.history.HarnessJson;
import io.phasegate.harness.runner.RunResult;
import io.phasegate.harness.runner.ScenarioRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The options that {@code demo} and {@code scenario run} share. */
final class RunOptions {
  @Option(names = "--seed", paramLabel = "N", description = "Overrides the scenario's seed.")
  private @Nullable Long seed;

  @Option(names = "--report", paramLabel = "FILE", description = "Writes the report as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--history",
      paramLabel = "DIRECTORY",
      description = "Keeps the histories and process logs in this new or empty directory.")
  private @Nullable Path historyDirectory;

  @Option(
      names = "--work-directory",
      paramLabel = "DIRECTORY",
      description = "Holds the nodes' data during the run. Default: ${DEFAULT-VALUE}.")
  private Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  /** Runs the scenario, prints its progress and result, and returns the exit code. */
  int runScenario(Path scenarioFile, PrintWriter output) throws IOException, InterruptedException {
    if (reportFile != null) {
      Files.createDirectories(reportFile.toAbsolutePath().getParent());
    }
    RunResult result =
        new ScenarioRunner(workDirectory, output).runScenario(scenarioFile, seed, historyDirectory);
    new RunResultPrinter(output).printResult(result);
    if (reportFile != null) {
      HarnessJson.writeFile(reportFile, result);
    }
    return result.isPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
