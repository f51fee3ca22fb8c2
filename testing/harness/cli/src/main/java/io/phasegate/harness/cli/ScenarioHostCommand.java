package io.phasegate.harness.cli;

import io.phasegate.harness.history.HarnessJson;
import io.phasegate.harness.hosts.HostOptions;
import io.phasegate.harness.runner.HostResult;
import io.phasegate.harness.runner.HostRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "host",
    description = "Runs this machine's part of a scenario that spans several machines.",
    footer = {
      "%nExample:",
      "  phasegate scenario host scenarios/hosts/scale-30.yaml --hosts hosts.txt --index 7 \\",
      "    --tls-directory tls --history history --result host-7.json.gz"
    })
final class ScenarioHostCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "The scenario file.")
  private Path scenarioFile;

  @Option(names = "--hosts", required = true, paramLabel = "FILE", description = "The host list.")
  private Path hostsFile;

  @Option(
      names = "--index",
      required = true,
      paramLabel = "N",
      description = "This machine's position in the host list, from 0.")
  private int index;

  @Option(
      names = "--tls-directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The certificates from `scenario certificates`.")
  private Path tlsDirectory;

  @Option(
      names = "--history",
      required = true,
      paramLabel = "DIRECTORY",
      description = "A new or empty directory for this machine's histories and process logs.")
  private Path historyDirectory;

  @Option(
      names = "--result",
      required = true,
      paramLabel = "FILE",
      description = "Receives this machine's result, for `scenario merge`.")
  private Path resultFile;

  @Option(
      names = "--work-directory",
      paramLabel = "DIRECTORY",
      description = "Holds the data of this machine's nodes. Default: ${DEFAULT-VALUE}.")
  private Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--start-time",
      paramLabel = "TIME",
      description = "Waits until this time, such as 2030-01-31T12:00:00Z.")
  private Instant startTime = Instant.EPOCH;

  @Option(names = "--recover", description = "Restarts the nodes of a machine that the run lost.")
  private boolean recovering;

  @Override
  public Integer call() throws IOException, InterruptedException {
    HostRunner runner =
        new HostRunner(
            scenarioFile,
            hostsFile,
            new HostOptions(index, tlsDirectory, workDirectory, recovering));
    Files.createDirectories(resultFile.toAbsolutePath().getParent());
    Thread.sleep(Math.max(0, Duration.between(Instant.now(), startTime).toMillis()));
    PrintWriter output = spec.commandLine().getOut();
    HostResult result = runner.runHost(historyDirectory, output);
    HarnessJson.writeCompressedFile(resultFile, result);
    output.println("Violations on this host: " + result.report().findings().violationCounts());
    return result.failures().isEmpty() && result.report().findings().examples().isEmpty()
        ? ExitCode.OK
        : ExitCode.SOFTWARE;
  }
}
