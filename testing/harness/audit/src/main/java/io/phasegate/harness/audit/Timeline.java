package io.phasegate.harness.audit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.phasegate.harness.audit.Event.Kind;
import io.phasegate.harness.audit.Event.Outcome;
import io.phasegate.harness.audit.Event.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An upgrade, a rollback, a second upgrade and a contract, with faults in every stage. */
final class Timeline {
  private static final String FORMAT = Build.FORMAT_NAME;
  private static final Outcome COMPLETED = Outcome.fromVersion(0);
  private static final List<String> TABLE_2 = List.of("table-2");
  private static final List<String> TABLE_3 = List.of("table-3");

  /** Longer than the cluster's session timeout. */
  private static final long SILENCE_MILLIS = 7000;

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final Cluster cluster;
  private final Recorder recorder;
  private final PartitionProxy proxy = new PartitionProxy();
  private final Map<String, ChildProcess> applications = new HashMap<>();
  private final long startNanos = System.nanoTime();

  Timeline(Cluster cluster, Path directory) throws IOException {
    this.directory = directory;
    this.cluster = cluster;
    recorder = new Recorder(directory, "operator", Build.DUAL);
  }

  /** Runs every stage, and moves to {@code checkout} if the cluster starts on another one. */
  void runStages(Checkout checkout) throws IOException, InterruptedException {
    startOldFleet();
    if (checkout.equals(cluster.getCheckout())) {
      startUpgrade("dual1", "dual2");
    } else {
      startUpgrade("dual0");
      upgradePhasegate(checkout);
      startApplications(Build.DUAL, "dual1", "dual2");
    }
    finishUpgrade();
    runRollback();
    runSecondUpgrade();
    runContract();
  }

  private void startOldFleet() throws IOException, InterruptedException {
    printProgress("Starting the cluster and the old build");
    cluster.initializeFiles(proxy);
    cluster.startNodes(cluster.listNodes(1, 2, 3));
    startApplications(Build.OLD, "old1", "old2");
    runApplicationCommand("old1", ApplicationMain.Command.SEED_REGISTERS);
    cluster.saveDisks(cluster.listNodes(1));
  }

  private void startUpgrade(String... dualProcesses) throws IOException, InterruptedException {
    printProgress("Starting the upgrade while the old build runs");
    Event advance = recorder.startEvent(Kind.UNCONFIRMED_ADVANCE, "", "");
    startChange();
    startApplications(Build.DUAL, dualProcesses);
    finishAdvance(advance, "[1]");
    killApplication("old1");
    getApplication("old2").waitForSuccess();
    waitForPhase("migrating");
  }

  /** The later stages also restore disk images of the earlier release. */
  private void upgradePhasegate(Checkout checkout) throws IOException, InterruptedException {
    printProgress("Killing every process, and starting the new release of Phasegate on its data");
    Event outage = recorder.startEvent(Kind.UNHEALTHY, Event.ALL_PROCESSES, "");
    Event cacheLoss = recorder.startEvent(Kind.CACHE_LOSS, "", "");
    cluster.killNodes(cluster.listNodes(1, 2, 3));
    killApplication("dual0");
    cluster.setCheckout(checkout);
    cluster.startNodes(cluster.listNodes(1, 2, 3));
    recorder.finishEvent(cacheLoss, COMPLETED);
    recorder.finishEvent(outage, COMPLETED);
  }

  private void finishUpgrade() throws IOException, InterruptedException {
    printProgress("Restarting replica 1 of each kind with an old disk, during the backfill");
    restartWithOldDisks();
    waitForPhase("migrated");
    Event switched = recorder.startEvent(Kind.SWITCHED_VERSION, "", "");

    printProgress("Pausing replica 3 of each kind and an application");
    Event pause = pauseApplication("dual2");
    cluster.signalNodes(cluster.listNodes(3), "STOP");
    Thread.sleep(SILENCE_MILLIS);
    cluster.signalNodes(cluster.listNodes(3), "CONT");
    connectIncapableBuild(Build.OLD);
    getApplication("dual2").sendSignal("CONT");
    recorder.finishEvent(pause, COMPLETED);
    connectIncapableBuild(Build.NEW);
    runApplicationCommand("dual1", ApplicationMain.Command.READ_ALL_ROWS);
    recorder.finishEvent(switched, Outcome.fromVersion(2));
  }

  private void runRollback() throws IOException, InterruptedException {
    printProgress("Rolling back; killing a worker, and restarting replica 2 with an empty disk");
    cluster.runCommand("rollback", FORMAT);
    killApplication("dual1");
    cluster.killNodes(cluster.listNodes(2));
    cluster.eraseDisks(cluster.listNodes(2));
    cluster.startNodes(cluster.listNodes(2));
    waitForPhase("rolled-back");
    Event settled = recorder.startEvent(Kind.SETTLED_VERSION, "", "");
    startApplications(Build.OLD, "old3");

    printProgress("Killing the whole coordinator, and starting an application during the outage");
    cluster.killNodes(Cluster.COORDINATORS);
    startApplications(Build.OLD, "old4");
    runApplicationCommand("old4", ApplicationMain.Command.READ_ALL_ROWS);
    // An earlier release seeded too few rows for a shard to stage them.
    runApplicationCommand("old4", ApplicationMain.Command.SEED_REGISTERS);
    cluster.startNodes(Cluster.COORDINATORS);
    recorder.finishEvent(settled, Outcome.fromVersion(1));
  }

  private void runSecondUpgrade() throws IOException, InterruptedException {
    printProgress("Upgrading again, past a paused old process");
    pauseApplication("old3");
    Event advance = recorder.startEvent(Kind.UNCONFIRMED_ADVANCE, "", "");
    stageWithoutOneReplica();
    launchApplication(Build.DUAL, "dual3", cluster.getProxiedClusterFile());
    runApplicationCommand("dual3", ApplicationMain.Command.START_TRAFFIC);
    printProgress("Overwriting three quarters of the staged rows");
    runApplicationCommand("old4", ApplicationMain.Command.OVERWRITE_REGISTERS);
    // Once old3 is evicted, only old4 blocks the expand, and a shard admitted that process.
    Thread.sleep(SILENCE_MILLIS);
    // Only a refresh of the overwritten rows restores this count.
    waitForStagedRecords(Workload.REGISTER_COUNT / 3);
    finishAdvance(advance, "[1]");

    printProgress("Stopping the last old process while an application is partitioned");
    proxy.startPartition();
    Event partitionedExpand = recorder.startEvent(Kind.PARTITIONED_ADVANCE, "", "");
    getApplication("old4").waitForSuccess();
    Thread.sleep(SILENCE_MILLIS);
    finishAdvance(partitionedExpand, "[1]");
    proxy.healPartition();
    waitForPhase("migrating");
    restartCluster();
    waitForPhase("migrated");
  }

  /** Makes a replica miss staged pages, and saves its disk once it has fetched them. */
  private void stageWithoutOneReplica() throws IOException, InterruptedException {
    printProgress("Staging while table replica 2 is down");
    cluster.killNodes(TABLE_2);
    startChange();
    waitForStagedRecords(Workload.REGISTER_COUNT / 2);
    cluster.startNodes(TABLE_2);
    cluster.saveDisks(TABLE_2);
  }

  /** Leaves the latest writes on replica 2 only, and lets the two others start first. */
  private void restartCluster() throws IOException, InterruptedException {
    printProgress("Killing the whole cluster; a lagging replica and an old disk return first");
    cluster.killNodes(cluster.listNodes(3));
    Thread.sleep(3000);
    Event cacheLoss = recorder.startEvent(Kind.CACHE_LOSS, "", "");
    Event outage = recorder.startEvent(Kind.UNHEALTHY, Event.ALL_PROCESSES, "");
    cluster.killNodes(cluster.listNodes(1, 2));
    cluster.restoreDisks(cluster.listNodes(1));
    cluster.launchNodes(cluster.listNodes(1, 3));
    cluster.waitForNodeOutput(" ready");
    Thread.sleep(4000);
    cluster.startNodes(cluster.listNodes(2));
    recorder.finishEvent(cacheLoss, COMPLETED);
    recorder.finishEvent(outage, COMPLETED);
  }

  private void runContract() throws IOException, InterruptedException {
    printProgress("Requesting the contract while an application is partitioned");
    Event switched = recorder.startEvent(Kind.SWITCHED_VERSION, "", "");
    proxy.startPartition();
    Event advance = recorder.startEvent(Kind.PARTITIONED_ADVANCE, "", "");
    cluster.runCommand("contract", FORMAT, "--to", "2");
    Thread.sleep(2 * SILENCE_MILLIS);
    finishAdvance(advance, "[1,2]");
    waitForStagedRecords(Workload.REGISTER_COUNT / 10);
    printProgress("Killing table replica 3 before the swap");
    cluster.killNodes(TABLE_3);
    proxy.healPartition();
    waitForPhase("stable");
    Event settled = recorder.startEvent(Kind.SETTLED_VERSION, "", "");
    cluster.startNodes(TABLE_3);

    printProgress("Resuming the old process, and restoring disks from before the first upgrade");
    getApplication("old3").sendSignal("CONT");
    startApplications(Build.NEW, "new1");
    killApplication("dual2");
    restartWithOldDisks();
    replaceOtherTableDisks();
    getApplication("dual3").waitForSuccess();
    getApplication("old3").waitForSuccess();

    printProgress("Draining the queue and reading every row");
    runApplicationCommand("new1", ApplicationMain.Command.STOP_TRAFFIC);
    drainQueue();
    restartTable();
    runApplicationCommand("new1", ApplicationMain.Command.READ_ALL_ROWS);
    getApplication("new1").waitForSuccess();
    recorder.finishEvent(settled, Outcome.fromVersion(2));
    recorder.finishEvent(switched, Outcome.fromVersion(2));
    cluster.killNodes(cluster.listNodes(1, 2, 3));
  }

  /**
   * Waits until every message has had its step. After the timeout, the checker names the others.
   */
  private void drainQueue() throws IOException, InterruptedException {
    Event drain = recorder.startEvent(Kind.DRAIN, "", "");
    Set<String> pendingTokens;
    do {
      Thread.sleep(3000);
      History history = Recorder.readHistory(directory);
      pendingTokens = history.getMessageTokens();
      history.selectSuccesses(Kind.STEP).stream().map(Event::token).forEach(pendingTokens::remove);
    } while (!pendingTokens.isEmpty()
        && System.nanoTime() - drain.startNanos() < DRAIN_TIMEOUT.toNanos());
    recorder.finishEvent(drain, COMPLETED);
  }

  private void restartWithOldDisks() throws IOException, InterruptedException {
    cluster.killNodes(cluster.listNodes(1));
    cluster.restoreDisks(cluster.listNodes(1));
    cluster.startNodes(cluster.listNodes(1));
  }

  /** Afterwards, every table replica has copied the swapped rows from a peer. */
  private void replaceOtherTableDisks() throws IOException, InterruptedException {
    printProgress("Restarting table replica 2 with a disk from before the swap, and 3 with none");
    cluster.killNodes(TABLE_2);
    cluster.restoreDisks(TABLE_2);
    cluster.startNodes(TABLE_2);
    cluster.killNodes(TABLE_3);
    cluster.eraseDisks(TABLE_3);
    cluster.startNodes(TABLE_3);
  }

  /** A running node could still read a wrongly deleted file through its open descriptor. */
  private void restartTable() throws IOException, InterruptedException {
    List<String> nodeIds = List.of("table-1", "table-2", "table-3");
    Event outage = recorder.startEvent(Kind.UNHEALTHY, Event.ALL_PROCESSES, "");
    cluster.killNodes(nodeIds);
    cluster.startNodes(nodeIds);
    recorder.finishEvent(outage, COMPLETED);
  }

  /** The throttle makes the backfill last long enough for faults to interrupt it. */
  private void startChange() throws IOException, InterruptedException {
    cluster.runCommand("start", FORMAT, "--to", "2");
    cluster.runCommand("throttle", FORMAT, "--rate", "400");
  }

  private void waitForPhase(String phase) throws IOException, InterruptedException {
    cluster.runCommand("wait", FORMAT, "--until", phase);
    printProgress("Reached phase=" + phase);
  }

  private void waitForStagedRecords(int minCount) throws IOException, InterruptedException {
    long waitStartNanos = System.nanoTime();
    while (true) {
      long count = cluster.readStatus().findPath("stagedRecordCount").asLong();
      if (count >= minCount) {
        printProgress("Reached stagedRecordCount=" + count);
        return;
      }
      if (System.nanoTime() - waitStartNanos > ChildProcess.TIMEOUT.toNanos()) {
        throw new IOException(
            "stagedRecordCount=%d is below minCount=%d after timeout=%s"
                .formatted(count, minCount, ChildProcess.TIMEOUT));
      }
    }
  }

  private void finishAdvance(Event advance, String initialVersions)
      throws IOException, InterruptedException {
    JsonNode status = cluster.readStatus();
    JsonNode state = status.requiredAt("/committedState/formats/" + FORMAT);
    boolean advanced =
        !state.required("liveVersions").toString().equals(initialVersions)
            || state.path("sealed").asBoolean();
    recorder.finishEvent(
        advance, Outcome.fromStatus(advanced ? Status.OK : Status.REFUSED, status.toString()));
  }

  private void connectIncapableBuild(Build build) throws IOException, InterruptedException {
    String name = "incapable" + build;
    Event connect = recorder.startEvent(Kind.INCAPABLE_CONNECT, name, "");
    launchApplication(build, name, cluster.getClusterFile());
    boolean admitted = getApplication(name).waitForOutputOrExit(ApplicationMain.CONNECTED);
    if (!admitted) {
      getApplication(name).waitForOutput("NOT_ADMITTED");
    }
    recorder.finishEvent(connect, Outcome.fromStatus(admitted ? Status.OK : Status.REFUSED, ""));
  }

  private void startApplications(Build build, String... names)
      throws IOException, InterruptedException {
    for (String name : names) {
      launchApplication(build, name, cluster.getClusterFile());
    }
    for (String name : names) {
      runApplicationCommand(name, ApplicationMain.Command.START_TRAFFIC);
    }
  }

  private void launchApplication(Build build, String name, Path clusterFile) throws IOException {
    List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(ChildProcess.JVM_OPTIONS);
    Collections.addAll(
        command,
        "-cp",
        cluster.getCheckout().readApplicationClassPath(),
        ApplicationMain.class.getName(),
        clusterFile.toString(),
        name,
        build.name());
    applications.put(name, new ChildProcess(directory, name, command));
  }

  private void runApplicationCommand(String name, ApplicationMain.Command command)
      throws IOException, InterruptedException {
    getApplication(name).sendLine(command.name());
    getApplication(name).waitForOutput(command.getReply());
  }

  private Event pauseApplication(String name) throws IOException, InterruptedException {
    Event pause = recorder.startEvent(Kind.UNHEALTHY, name, "");
    getApplication(name).sendSignal("STOP");
    return pause;
  }

  private void killApplication(String name) throws IOException, InterruptedException {
    recorder.startEvent(Kind.UNHEALTHY, name, "");
    getApplication(name).killProcess();
  }

  private ChildProcess getApplication(String name) {
    return requireNonNull(applications.get(name));
  }

  private void printProgress(String text) {
    System.out.printf(
        "%4d s  %s%n", Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(), text);
  }
}
