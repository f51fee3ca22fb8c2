package io.phasegate.harness.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.core.PhasegateException;
import io.phasegate.harness.deployment.Deployment;
import io.phasegate.harness.deployment.ExternalStores;
import io.phasegate.harness.deployment.RunLog;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.HarnessJson;
import io.phasegate.harness.process.LoopbackNetwork;
import io.phasegate.harness.process.NamespaceNetwork;
import io.phasegate.harness.process.Network;
import io.phasegate.harness.process.Supervisor;
import io.phasegate.harness.setup.Setup;
import io.phasegate.harness.timeline.Scenario;
import io.phasegate.internal.node.JavaCommand;
import io.phasegate.protocol.ErrorCode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * One execution of a timeline, which leaves its histories and nothing else.
 *
 * @param workDirectory the parent of the run's temporary directory
 */
record TimelineRun(Path scenarioFile, long seed, Path workDirectory, Path historyDirectory) {
  private static final String FAILURE_FILE_NAME = "failure.txt";

  /** The entry point of the JVM in the new network namespace. The argument is a serialized run. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    TimelineRun run = HarnessJson.readFile(Path.of(arguments[0]), TimelineRun.class);
    Optional<String> failure = run.execute(new PrintWriter(System.out, true, UTF_8));
    if (failure.isPresent()) {
      Files.writeString(run.historyDirectory.resolve(FAILURE_FILE_NAME), failure.get());
    }
  }

  /** Calls {@link #execute} in a child JVM, because a JVM cannot leave its network namespace. */
  Optional<String> executeInNamespace(Supervisor supervisor, PrintWriter output)
      throws IOException, InterruptedException {
    Optional<String> unavailableReason = NamespaceNetwork.findUnavailableReason();
    if (unavailableReason.isPresent()) {
      throw new PhasegateException(ErrorCode.FAILED_PRECONDITION, unavailableReason.get());
    }
    Path runFile = supervisor.getDirectory().resolve("run.json");
    HarnessJson.writeFile(runFile, this);
    List<String> command =
        JavaCommand.createCommand(
            List.of("-Xmx512m", "-XX:+UseSerialGC"),
            TimelineRun.class.getName(),
            List.of(runFile.toString()));
    Process child =
        supervisor.startProcess(
            new ProcessBuilder(NamespaceNetwork.isolateCommand(command)).redirectErrorStream(true));
    try (BufferedReader childOutput = child.inputReader(UTF_8)) {
      childOutput.lines().forEach(line -> output.append(line).append('\n').flush());
    }
    if (child.waitFor() != 0) {
      return Optional.of(
          "the runner in the network namespace exited with exitCode=" + child.exitValue());
    }
    Path failureFile = historyDirectory.resolve(FAILURE_FILE_NAME);
    return Files.exists(failureFile)
        ? Optional.of(Files.readString(failureFile))
        : Optional.empty();
  }

  /** Starts the cluster, runs the timeline and cleans up. Returns why the timeline ended early. */
  Optional<String> execute(PrintWriter output) throws IOException, InterruptedException {
    Scenario scenario = Scenario.load(scenarioFile);
    Setup setup = scenario.getSetup();
    try (RunLog log = new RunLog(historyDirectory, output);
        Supervisor supervisor = new Supervisor(workDirectory);
        ExternalStores externalStores =
            new ExternalStores(setup.topology().servers(), workDirectory);
        Deployment deployment =
            new Deployment(
                setup, seed, supervisor, createNetwork(setup, supervisor), externalStores, log)) {
      log.appendEvent(micros -> new Event.StageStarted(micros, Event.Stage.SETUP));
      deployment.startTask(
          () -> {
            deployment.startCluster();
            scenario.runTimeline(deployment, seed);
            log.reportCompletion();
          });
      return log.waitForEnd(scenario.getTimeout());
    }
  }

  private static Network createNetwork(Setup setup, Supervisor supervisor)
      throws IOException, InterruptedException {
    return switch (setup.topology().network()) {
      case HOSTS ->
          throw new PhasegateException(
              ErrorCode.INVALID_ARGUMENT,
              "topology.network=hosts requires `phasegate scenario host`");
      case LOOPBACK -> new LoopbackNetwork();
      case NAMESPACES -> new NamespaceNetwork(supervisor, setup.resolveName("all"));
    };
  }
}
