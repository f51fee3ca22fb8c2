package io.phasegate.harness.deployment;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.process.Machines;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.membership.ChangePhases;
import io.phasegate.internal.node.backup.BackupDirectory;
import io.phasegate.internal.node.backup.BackupDriver;
import io.phasegate.internal.protocol.AddNodes;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.GetPlacementRequest;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PlacementStatus;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Sends the scenario's commands to the coordinator, and follows its status. Thread-safe. */
public final class Operator implements AutoCloseable {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(2);

  private final SystemEnvironment environment = new SystemEnvironment();
  private final ClusterConfig cluster;
  private final Transport transport;
  private final AdminClient admin;
  private final RunLog log;
  private final Machines machines;
  private final Map<Long, Phase> phasesByChangeId = new HashMap<>();
  private final Map<String, Observation> observationsByFormat = new HashMap<>();
  private FleetStatus status = FleetStatus.getDefaultInstance();
  private long statusRequestNanos = System.nanoTime();

  private record Observation(long changeId, Phase phase, long completedEpoch) {}

  Operator(ClusterConfig cluster, RunLog log, Machines machines) {
    this.cluster = cluster;
    this.transport = NettyTransport.create(cluster, Role.OPERATOR, 1);
    this.admin =
        new AdminClient(
            environment, new ChannelPool(transport), cluster, "scenario", COMMAND_TIMEOUT);
    this.log = log;
    this.machines = machines;
  }

  /** Records for the checker that a command is about to move the change to {@code version}. */
  public void recordCommand(Event.CommandKind kind, String format, int version) {
    log.appendEvent(micros -> new Event.CommandIssued(micros, kind, format, version));
  }

  /** Records for the checker that {@code apply} is about to start a change with a revert window. */
  public void recordAppliedChange(String format, int version, Duration revertWindow) {
    recordCommand(Event.CommandKind.START, format, version);
    log.appendEvent(
        micros ->
            new Event.RevertWindowRequested(
                micros, format, version, TimeUnit.MICROSECONDS.convert(revertWindow)));
  }

  public void executeCommand(AdminCommand.Builder command) throws InterruptedException {
    awaitResult("command=" + command.getActionCase(), admin.executeCommand(command));
  }

  private static <R> R awaitResult(String description, CompletableFuture<R> result)
      throws InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw new RunFailure(description + " failed: " + PhasegateException.from(e).getMessage());
    }
  }

  public void addNodes(List<String> nodeIds) throws InterruptedException {
    AddNodes.Builder command = AddNodes.newBuilder();
    for (Map.Entry<StoreKind, StoreConfig> store : cluster.stores().entrySet()) {
      store.getValue().listAllNodes().stream()
          .filter(node -> nodeIds.contains(node.id()))
          .forEach(node -> command.addNodes(PlacementEntries.describeNode(store.getKey(), node)));
    }
    executeCommand(AdminCommand.newBuilder().setAddNodes(command));
  }

  /** Replaces the run's backup by one of the running cluster. */
  public void createBackup() throws InterruptedException {
    BackupDirectory directory = new BackupDirectory(new SystemDisk(), getBackupDirectory());
    directory.disk().deleteRecursively(directory.path());
    try (WorkerPool diskPool =
            environment.createWorkerPool("backup", BackupDriver.DISK_THREAD_COUNT);
        ChannelPool channels = new ChannelPool(transport)) {
      awaitResult(
          "the backup",
          new BackupDriver(
                  environment, channels, cluster, COMMAND_TIMEOUT, diskPool, log::printProgress)
              .createBackup(directory));
    }
    log.printProgress("The backup is complete");
  }

  Path getBackupDirectory() {
    return cluster.dataDirectory().resolveSibling("backup");
  }

  /** Returns the number of slots of each member, and updates {@link #getPlacement}. */
  public Map<String, Integer> countSlots() throws InterruptedException {
    Map<String, Integer> counts = new TreeMap<>();
    for (PlacementStatus store : awaitResult("the status request", admin.getPlacements())) {
      store.getNodesList().forEach(node -> counts.put(node.getId(), node.getShardsCount()));
      getPlacement()
          .merge(
              awaitResult(
                  "the placement request",
                  admin.call(
                      PlacementMethods.GET,
                      GetPlacementRequest.newBuilder().setStore(store.getStore()).build())));
    }
    return counts;
  }

  KnownPlacement getPlacement() {
    return transport.getPlacement();
  }

  /** Requests the status once. A scenario may keep the coordinator unavailable for any time. */
  void pollStatus() throws InterruptedException {
    long requestNanos = System.nanoTime();
    try {
      updateStatus(machines.getStatus(() -> admin.getStatus("")).get(), requestNanos);
    } catch (ExecutionException e) {
      PhasegateException failure = PhasegateException.from(e);
      if (!failure.isRetryable()) {
        throw failure;
      }
    }
  }

  private synchronized void updateStatus(FleetStatus newStatus, long requestNanos) {
    Map<String, Observation> latestByFormat = new LinkedHashMap<>();
    for (ChangeStatus changeStatus : newStatus.getChangesList()) {
      Change change = changeStatus.getChange();
      latestByFormat.put(
          change.getFormat(),
          new Observation(change.getId(), change.getPhase(), newStatus.getCompletedEpoch()));
      if (phasesByChangeId.put(change.getId(), change.getPhase()) != change.getPhase()) {
        log.printProgress(ChangePhases.describePhase(change));
      }
    }
    latestByFormat.forEach(
        (format, latest) -> {
          if (!latest.equals(observationsByFormat.put(format, latest))) {
            log.appendEvent(
                micros ->
                    new Event.PhaseObserved(
                        micros, format, latest.phase().name(), latest.completedEpoch()));
          }
        });
    status = newStatus;
    statusRequestNanos = requestNanos;
    notifyAll();
  }

  synchronized FleetStatus getLatestStatus() {
    return status;
  }

  /** Returns a status that reflects every command that completed before this call. */
  public FleetStatus getCurrentStatus() throws InterruptedException {
    return waitUntil("the coordinator answers", anyStatus -> true, COMMAND_TIMEOUT);
  }

  /** Waits until a status that was requested after this call meets {@code condition}. */
  public synchronized FleetStatus waitUntil(
      String description, Predicate<FleetStatus> condition, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (statusRequestNanos - startNanos < 0 || !condition.test(status)) {
      long remainingNanos = startNanos + timeout.toNanos() - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new RunFailure(
            "timeout=%ds passed before %s; status: %s"
                .formatted(
                    timeout.toSeconds(), description, Changes.describeUnfinishedChanges(status)));
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return status;
  }

  @Override
  public void close() {
    transport.close();
    environment.close();
  }
}
