package io.phasegate.cli;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "scenario",
    description = "Tests format changes on real processes, under load and faults.")
final class ScenarioCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "run",
      description =
          "Runs a scenario on a temporary cluster, and checks its history against the promises.",
      footer = {
        "%nExample:",
        "  phasegate scenario run scenarios/paused-process.yaml --report report.json"
      })
  int runScenario(
      @Parameters(paramLabel = "FILE", description = "The scenario file.") Path scenarioFile,
      @Mixin RunOptions options)
      throws IOException, InterruptedException {
    return options.runScenario(scenarioFile, spec.commandLine().getOut());
  }
}
