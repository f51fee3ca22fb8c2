package io.phasegate.harness.runner;

import io.phasegate.core.PhasegateException;
import io.phasegate.harness.checker.Checker;
import io.phasegate.harness.deployment.Deployment;
import io.phasegate.harness.deployment.ExternalStores;
import io.phasegate.harness.deployment.RunLog;
import io.phasegate.harness.hosts.HostNetwork;
import io.phasegate.harness.hosts.HostOptions;
import io.phasegate.harness.hosts.Placement;
import io.phasegate.harness.hosts.UsageRecorder;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.harness.process.Supervisor;
import io.phasegate.harness.setup.ExternalServers;
import io.phasegate.harness.spec.KeySlice;
import io.phasegate.harness.timeline.Scenario;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.commons.io.FileUtils;

/** Runs one host's part of a scenario, and checks that host's histories. */
public final class HostRunner {
  private final Scenario scenario;
  private final Placement placement;
  private final HostOptions options;
  private final List<String> failures = new ArrayList<>();

  /** Reads and validates the files. */
  public HostRunner(Path scenarioFile, Path hostsFile, HostOptions options) {
    this.scenario = Scenario.load(scenarioFile);
    this.placement = Placement.load(scenario.getSetup(), hostsFile);
    this.options = options;
    int minIndex = options.recovering() ? 1 : 0;
    if (options.index() < minIndex || options.index() >= placement.getHosts().size()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "index=%d must be between %d and %d"
              .formatted(options.index(), minIndex, placement.getHosts().size() - 1));
    }
    if (!scenario.getSetup().topology().isMultiHost()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "file=" + scenarioFile + " must set topology.network=hosts");
    }
  }

  /** Runs once, and leaves the histories and logs in the new or empty {@code historyDirectory}. */
  public HostResult runHost(Path historyDirectory, PrintWriter output)
      throws IOException, InterruptedException {
    Path history = ScenarioRunner.createHistoryDirectory(historyDirectory);
    List<UsageRecorder.Usage> usages;
    List<Integer> lostHostIndexes;
    if (!options.recovering()) {
      FileUtils.deleteDirectory(options.getDataDirectory().toFile());
    }
    try (RunLog log = new RunLog(history, output);
        HostNetwork network = new HostNetwork(placement, options, scenario.getTimeout(), log);
        Supervisor supervisor = new Supervisor(options.workDirectory());
        ExternalStores externalStores =
            new ExternalStores(ExternalServers.NONE, supervisor.getDirectory());
        Deployment deployment =
            new Deployment(
                scenario.getSetup(),
                scenario.getSeed(),
                supervisor,
                network,
                externalStores,
                log)) {
      runTimeline(deployment);
      failures.addAll(deployment.listCrashes());
      network.leaveTimeline(/* recovered= */ options.recovering() && failures.isEmpty());
      network.findFailure().ifPresent(failures::add);
      usages = network.getUsages();
      lostHostIndexes = network.getLostHostIndexes();
    }
    FileUtils.deleteDirectory(options.getDataDirectory().toFile());
    output.append("Checking the history\n").flush();
    KeySlice slice =
        placement.findSlice(placement.getHosts().get(options.index())).orElse(KeySlice.ALL);
    return new HostResult(
        options.index(),
        scenario.getSeed(),
        Runtime.getRuntime().availableProcessors(),
        failures,
        usages,
        lostHostIndexes,
        Checker.checkHost(history, slice, scenario.getSetup().topology().sessionTimeout()));
  }

  /** A failure stops this host's applications. Its nodes keep serving the other hosts. */
  private void runTimeline(Deployment deployment) throws InterruptedException {
    RunLog log = deployment.getLog();
    Future<?> timeline =
        deployment.startTask(
            () -> {
              deployment.startCluster();
              if (!options.recovering()) {
                scenario.runTimeline(deployment, scenario.getSeed());
                deployment.getMachines().beginAction("end");
              }
              log.reportCompletion();
            });
    log.waitForEnd(scenario.getTimeout()).ifPresent(failures::add);
    timeline.cancel(/* mayInterruptIfRunning= */ true);
    failures.forEach(failure -> log.printProgress("The timeline ended early: " + failure));
    try {
      deployment.getFleet().stopRunningApplications();
    } catch (RunFailure e) {
      failures.add(String.valueOf(e.getMessage()));
    }
  }
}
