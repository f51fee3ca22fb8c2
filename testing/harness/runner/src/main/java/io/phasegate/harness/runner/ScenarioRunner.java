package io.phasegate.harness.runner;

import static java.util.Objects.requireNonNullElse;

import io.phasegate.core.PhasegateException;
import io.phasegate.harness.checker.Checker;
import io.phasegate.harness.checker.Report;
import io.phasegate.harness.process.Supervisor;
import io.phasegate.harness.setup.Topology;
import io.phasegate.harness.spec.KeySlice;
import io.phasegate.harness.timeline.Scenario;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** Runs scenario files. */
public final class ScenarioRunner {
  private final Path workDirectory;
  private final PrintWriter output;

  /**
   * Creates a runner with temporary files in {@code workDirectory} and progress on {@code output}.
   */
  public ScenarioRunner(Path workDirectory, PrintWriter output) {
    this.workDirectory = workDirectory.toAbsolutePath();
    this.output = output;
  }

  /**
   * Runs a scenario and checks its history.
   *
   * @param seed overrides the seed of the file
   * @param historyDirectory an empty or new directory that keeps the histories and process logs
   */
  public RunResult runScenario(
      Path scenarioFile, @Nullable Long seed, @Nullable Path historyDirectory)
      throws IOException, InterruptedException {
    Scenario scenario = Scenario.load(scenarioFile);
    Topology topology = scenario.getSetup().topology();
    try (Supervisor supervisor = new Supervisor(workDirectory)) {
      Path history =
          createHistoryDirectory(
              requireNonNullElse(historyDirectory, supervisor.getDirectory().resolve("history")));
      TimelineRun run =
          new TimelineRun(
              scenarioFile, requireNonNullElse(seed, scenario.getSeed()), workDirectory, history);
      Optional<String> failure =
          topology.network() == Topology.NetworkMode.NAMESPACES
              ? run.executeInNamespace(supervisor, output)
              : run.execute(output);
      output
          .append(failure.map(reason -> "The timeline ended early: " + reason + "\n").orElse(""))
          .append("Checking the history\n")
          .flush();
      Report report =
          Checker.mergeReports(
              List.of(Checker.checkHost(history, KeySlice.ALL, topology.sessionTimeout())));
      return new RunResult(
          scenarioFile.toString(),
          run.seed(),
          failure.map(List::of).orElseGet(() -> scenario.getExpectations().listFailures(report)),
          report);
    }
  }

  static Path createHistoryDirectory(Path directory) throws IOException {
    Path history = Files.createDirectories(directory.toAbsolutePath());
    if (!FileUtils.isEmptyDirectory(history.toFile())) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "historyDirectory=" + history + " is not empty");
    }
    return history;
  }
}
