package io.phasegate.harness.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Changes three formats on a temporary 12-node cluster, under load, while nodes are killed and a process is paused.")
final class DemoCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private RunOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path scenarioFile =
        Path.of(System.getProperty("phasegate.home", "."), "scenarios", "demo.yaml");
    return options.runScenario(scenarioFile, spec.commandLine().getOut());
  }
}
