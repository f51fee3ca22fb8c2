package io.phasegate.harness.cli;

import io.phasegate.harness.deployment.LogSummary;
import io.phasegate.harness.history.HarnessJson;
import io.phasegate.harness.runner.HostResult;
import io.phasegate.harness.runner.MergedResult;
import io.phasegate.internal.rpc.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "scenario",
    description = "Tests format changes on real processes, under load and faults.",
    subcommands = ScenarioHostCommand.class)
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

  @Command(
      name = "certificates",
      description = "Creates the certificates that the machines of a scenario share.",
      footer = {"%nExample:", "  phasegate scenario certificates tls"})
  int createCertificates(
      @Parameters(paramLabel = "DIRECTORY", description = "Receives the files.") Path tlsDirectory)
      throws IOException {
    CertificateAuthority.createCertificates(tlsDirectory);
    return ExitCode.OK;
  }

  @Command(
      name = "evidence",
      description = "Summarizes the logs of a run, finished or not, in one small file.",
      footer = {"%nExample:", "  phasegate scenario evidence history evidence.txt.gz"})
  int summarizeLogs(
      @Parameters(paramLabel = "DIRECTORY", description = "The run's history directory.")
          Path historyDirectory,
      @Parameters(paramLabel = "FILE", description = "Receives the summary, compressed with gzip.")
          Path summaryFile)
      throws IOException {
    Files.write(summaryFile, LogSummary.summarizeLogs(historyDirectory));
    return ExitCode.OK;
  }

  @Command(
      name = "merge",
      description = "Merges the results of `scenario host` into one report.",
      footer = {
        "%nExample:",
        "  phasegate scenario merge scenarios/hosts/scale-30.yaml results/*.json.gz \\",
        "    --hosts hosts.txt --report report.json"
      })
  int mergeResults(
      @Parameters(index = "0", paramLabel = "FILE", description = "The scenario file.")
          Path scenarioFile,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "RESULT",
              description = "The hosts' results.")
          List<Path> resultFiles,
      @Option(
              names = "--hosts",
              required = true,
              paramLabel = "FILE",
              description = "The host list.")
          Path hostsFile,
      @Option(
              names = "--report",
              required = true,
              paramLabel = "FILE",
              description = "Receives the report as JSON.")
          Path reportFile)
      throws IOException {
    List<HostResult> results = new ArrayList<>();
    for (Path resultFile : resultFiles) {
      results.add(HarnessJson.readCompressedFile(resultFile, HostResult.class));
    }
    MergedResult merged = MergedResult.mergeResults(scenarioFile, hostsFile, results);
    new RunResultPrinter(spec.commandLine().getOut()).printResult(merged.result());
    HarnessJson.writeFile(reportFile, merged);
    return merged.result().isPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
