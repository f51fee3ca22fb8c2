package io.phasegate.harness.deployment;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.process.ManagedProcess;
import io.phasegate.harness.process.Network;
import io.phasegate.harness.process.PacketFilter;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.harness.servers.ReplicatedRedis;
import io.phasegate.harness.servers.StoreServer;
import io.phasegate.harness.setup.PhasegateBuild;
import io.phasegate.internal.node.ClusterInitializer;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.NodeKind;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.spi.PrimaryLease;
import io.phasegate.protocol.PrimaryGrant;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;

/** Injects and ends faults of processes, disks, clocks and the network. */
public final class FaultInjector {
  /** The data directory with which a killed node restarts. */
  public enum DiskState {
    INTACT,
    EMPTY,
    /** The image from {@link FaultInjector#saveDisks}. */
    OLD,
    /** Restored from {@link Operator#createBackup}. */
    BACKUP
  }

  private static final Duration GRANT_TIMEOUT = Duration.ofMinutes(1);

  private final ClusterConfig cluster;
  private final ExternalStores externalStores;
  private final Fleet fleet;
  private final Network network;
  private final Operator operator;
  private final RunLog log;
  private final FaultLog faults;

  FaultInjector(
      ClusterConfig cluster,
      ExternalStores externalStores,
      Fleet fleet,
      Network network,
      Operator operator,
      RunLog log) {
    this.cluster = cluster;
    this.externalStores = externalStores;
    this.fleet = fleet;
    this.network = network;
    this.operator = operator;
    this.log = log;
    this.faults = new FaultLog(cluster, operator.getPlacement(), externalStores, fleet, log);
  }

  /** Sends SIGKILL. */
  public void killInstances(List<String> names) throws InterruptedException {
    log.printProgress("Killing " + names);
    List<Instance> instances = startFaults(names, Event.FaultKind.KILL, Instance.State.KILLED);
    for (ManagedProcess process : Instance.getProcesses(instances)) {
      process.kill();
    }
    instances.forEach(instance -> faults.recordInjection(instance.faultId));
  }

  /** Records that the end of a failed run kills the applications, with operations in progress. */
  void recordAbort() {
    fleet
        .findInstances(
            instance ->
                !instance.isNode()
                    && instance.state == Instance.State.RUNNING
                    && network.isLocal(instance.name))
        .forEach(this::recordUnplannedKill);
  }

  /** Records the end of an application that no action of the timeline caused. */
  void recordUnplannedKill(Instance instance) {
    instance.state = Instance.State.KILLED;
    faults.recordUnplannedKill(instance, fleet.findInstances(other -> true).indexOf(instance));
  }

  /** Waits until the machines of the nodes are lost, with every instance on them. */
  public void waitForMachineLoss(List<String> nodeIds) throws InterruptedException {
    List<String> names = network.getMachines().listColocatedInstances(nodeIds);
    log.printProgress("Waiting for the loss of the machines of " + RunLog.abbreviateNames(names));
    List<Instance> instances = startFaults(names, Event.FaultKind.KILL, Instance.State.KILLED);
    network.getMachines().waitForLoss(names);
    instances.forEach(instance -> faults.recordInjection(instance.faultId));
  }

  /** Waits until the nodes of lost machines are ready again. */
  public void waitForMachineRecovery(List<String> nodeIds) throws InterruptedException {
    List<String> names = network.getMachines().listColocatedInstances(nodeIds);
    log.printProgress("Waiting for the recovery of " + RunLog.abbreviateNames(names));
    List<Instance> instances = fleet.getInstancesInState(names, Instance.State.KILLED);
    network.getMachines().waitForRecovery(names);
    for (Instance node : instances.stream().filter(Instance::isNode).toList()) {
      node.state = Instance.State.RUNNING;
      faults.recordEnd(node.faultId);
    }
  }

  /** Sends SIGKILL to an external server, and starts it again after {@code downtime}. */
  public void restartServer(String name, Duration downtime)
      throws IOException, InterruptedException {
    log.printProgress("Killing and restarting " + name);
    StoreServer server = externalStores.getServer(name);
    int faultId = faults.recordServerKill(name, externalStores.recordKill(name));
    server.kill();
    faults.recordInjection(faultId);
    Thread.sleep(downtime.toMillis());
    server.restart();
    faults.recordEnd(faultId);
  }

  /** Kills a Redis server permanently, and evicts it so that changes continue. */
  public void loseRedisServer(String name) throws InterruptedException {
    log.printProgress("Killing and evicting " + name);
    int faultId = faults.recordServerKill(name, externalStores.recordKill(name));
    externalStores.getServer(name).kill();
    faults.recordInjection(faultId);
    operator.executeCommand(
        AdminCommand.newBuilder()
            .setEvict(
                EvictMembers.newBuilder().setInstance(name.replace("redis", "cache-server"))));
  }

  /** Changes the primary of a cache group, and waits until the step that grants it is complete. */
  public void failOverGroup(int groupIndex, Failover failover)
      throws IOException, InterruptedException {
    log.printProgress("Failing over cache group " + (groupIndex + 1) + " by " + failover);
    ReplicatedRedis group = externalStores.getReplicatedGroup(groupIndex);
    // No process becomes unhealthy, and a planned failover explains no miss.
    int faultId =
        faults.recordServerKill("redis-group-" + (groupIndex + 1), failover != Failover.PLANNED);
    failover.injectFault(group);
    faults.recordInjection(faultId);
    String runId = group.readPrimaryRunId();
    operator.waitUntil(
        "the primary with runId=" + runId + " has its grant",
        status -> {
          PrimaryGrant grant = PrimaryLease.getGrant(status.getCommittedState(), groupIndex);
          return grant.getMode() == PrimaryGrant.Mode.ACTIVE
              && grant.getRunId().equals(runId)
              && status.getCompletedEpoch() >= grant.getChangeEpoch();
        },
        GRANT_TIMEOUT);
    failover.endFault(group);
    faults.recordEnd(faultId);
  }

  /** Records that the replicas of a killed node run elsewhere. A spare takes a cache node's ID. */
  public void recordRepair(String nodeId, long copiedBytes) {
    log.printProgress(nodeId + " is repaired");
    Instance node = fleet.getInstancesInState(List.of(nodeId), Instance.State.KILLED).get(0);
    long delayMicros = TimeUnit.MICROSECONDS.convert(cluster.coordinator().repairDelay());
    log.appendEvent(
        micros -> new Event.NodeRepaired(micros, node.processName, delayMicros, copiedBytes));
    if (ClusterNode.getNode(cluster, nodeId).kind() == NodeKind.CACHE) {
      faults.recordEnd(node.faultId);
    }
  }

  /** Sends SIGSTOP. */
  public void pauseInstances(List<String> names) throws IOException, InterruptedException {
    log.printProgress("Pausing " + names);
    List<Instance> instances = startFaults(names, Event.FaultKind.PAUSE, Instance.State.PAUSED);
    for (ManagedProcess process : Instance.getProcesses(instances)) {
      process.sendSignal("STOP");
    }
    for (Instance instance : instances) {
      instance.pauseStartNanos = System.nanoTime();
      faults.recordInjection(instance.faultId);
    }
  }

  /** Waits until each of the paused instances has been paused for {@code duration}. */
  public void waitForPause(List<String> names, Duration duration) throws InterruptedException {
    for (Instance instance : fleet.getInstancesInState(names, Instance.State.PAUSED)) {
      TimeUnit.NANOSECONDS.sleep(instance.pauseStartNanos + duration.toNanos() - System.nanoTime());
    }
  }

  private List<Instance> startFaults(
      List<String> names, Event.FaultKind kind, Instance.State newState) {
    List<Instance> instances = fleet.getInstancesInState(names, Instance.State.RUNNING);
    for (Instance instance : instances) {
      instance.faultId = faults.recordStart(kind, instance);
      instance.state = newState;
    }
    return instances;
  }

  /** Sends SIGCONT. */
  public void resumeInstances(List<String> names) throws IOException, InterruptedException {
    log.printProgress("Resuming " + names);
    List<Instance> instances = fleet.getInstancesInState(names, Instance.State.PAUSED);
    for (Instance instance : instances) {
      faults.recordEnd(instance.faultId);
      instance.state = Instance.State.RUNNING;
    }
    for (ManagedProcess process : Instance.getProcesses(instances)) {
      process.sendSignal("CONT");
    }
  }

  /** Starts killed instances again, and waits until they are ready. */
  public void restartInstances(List<String> names, DiskState disk)
      throws IOException, InterruptedException {
    log.printProgress(
        "Restarting " + names + (disk == DiskState.INTACT ? "" : " with disk=" + disk));
    List<Instance> instances = fleet.getInstancesInState(names, Instance.State.KILLED);
    List<Instance> nodes = instances.stream().filter(Instance::isNode).toList();
    if (disk != DiskState.INTACT) {
      for (Instance node : nodes) {
        replaceDisk(node, disk);
      }
    }
    if (disk == DiskState.BACKUP) {
      ClusterInitializer.restoreNodes(
          cluster,
          nodes.stream().map(node -> ClusterNode.getNode(cluster, node.name)).toList(),
          operator.getBackupDirectory());
      log.printProgress("The data directories are restored");
    }
    fleet.startInstances(instances);
    // The fault of a killed application never ends, because its successor has another name.
    nodes.forEach(node -> faults.recordEnd(node.faultId));
  }

  /**
   * Moves running instances to {@code build}, all at once. The nodes stop cleanly, which counts as
   * a kill until they are ready again. An application stops when its successor is ready.
   */
  public void replaceBuild(List<String> names, PhasegateBuild build)
      throws IOException, InterruptedException {
    log.printProgress("Moving " + RunLog.abbreviateNames(names) + " to build=" + build);
    Map<Boolean, List<Instance>> instancesByIsNode =
        fleet.getInstancesInState(names, Instance.State.RUNNING).stream()
            .collect(Collectors.partitioningBy(Instance::isNode));
    List<Instance> nodes = requireNonNull(instancesByIsNode.get(true));
    startFaults(Instance.getNames(nodes), Event.FaultKind.KILL, Instance.State.KILLED);
    Fleet.stopProcesses(Instance.getProcesses(nodes));
    for (Instance node : nodes) {
      faults.recordInjection(node.faultId);
      node.build = build;
    }
    fleet.startInstances(nodes);
    nodes.forEach(node -> faults.recordEnd(node.faultId));
    fleet.replaceApplications(requireNonNull(instancesByIsNode.get(false)), build);
  }

  private void replaceDisk(Instance node, DiskState disk) throws IOException {
    int faultId = faults.recordStart(Event.FaultKind.DISK, node);
    if (network.isLocal(node.name)) {
      FileUtils.deleteDirectory(getDataDirectory(node.name));
      if (disk == DiskState.OLD) {
        if (!getImageDirectory(node.name).exists()) {
          throw new RunFailure("disk=OLD requires an earlier saveDisk of node=" + node.name);
        }
        FileUtils.moveDirectory(getImageDirectory(node.name), getDataDirectory(node.name));
      }
    }
    completeFault(faultId);
  }

  /** Copies the data directories of paused or killed nodes, whose files cannot change meanwhile. */
  public void saveDisks(List<String> names) throws IOException {
    for (Instance node :
        fleet.getInstancesInState(names, Instance.State.PAUSED, Instance.State.KILLED)) {
      if (network.isLocal(node.name)) {
        FileUtils.deleteDirectory(getImageDirectory(node.name));
        FileUtils.forceMkdir(getDataDirectory(node.name));
        FileUtils.copyDirectory(getDataDirectory(node.name), getImageDirectory(node.name));
      }
    }
  }

  private File getDataDirectory(String nodeId) {
    return cluster.dataDirectory().resolve(nodeId).toFile();
  }

  private File getImageDirectory(String nodeId) {
    return cluster.dataDirectory().resolveSibling("images").resolve(nodeId).toFile();
  }

  /** Moves the wall clocks of nodes by {@code offset}. A restart keeps the offset. */
  public void jumpClocks(List<String> names, Duration offset) {
    log.printProgress("Moving the clocks of " + names + " by " + offset.toSeconds() + "s");
    for (Instance node : fleet.getInstancesInState(names, Instance.State.RUNNING)) {
      int faultId = faults.recordStart(Event.FaultKind.CLOCK_JUMP, node);
      fleet.sendLine(
          List.of(node.name),
          HarnessNodeMain.Setting.CLOCK_OFFSET
              + " "
              + node.clockOffsetMillis.addAndGet(offset.toMillis()));
      completeFault(faultId);
    }
  }

  /** Slows a node for {@code duration}. If {@code isExternal}, something else injects the fault. */
  public void slowNode(String name, Slowdown slowdown, Duration duration, boolean isExternal)
      throws IOException, InterruptedException {
    String description = name + " " + slowdown + (isExternal ? " (external)" : "");
    log.printProgress("Slowing " + description + " for " + duration.toSeconds() + "s");
    Instance node = fleet.getInstancesInState(List.of(name), Instance.State.RUNNING).get(0);
    int faultId = faults.recordStart(Event.FaultKind.SLOWDOWN, node);
    faults.recordInjection(faultId);
    log.appendEvent(
        micros -> new Event.NodeSlowed(micros, description, duration.toMillis() * 1000));
    if (isExternal || !network.isLocal(name)) {
      Thread.sleep(duration.toMillis());
    } else {
      slowdown.slowNode(node, network, duration);
    }
    faults.recordEnd(faultId);
  }

  /** Tells the coordinator that the processes of the instances are terminated. */
  public void evictInstances(List<String> names) throws InterruptedException {
    log.printProgress("Evicting " + names);
    for (Instance instance : fleet.getInstances(names)) {
      int faultId = faults.recordStart(Event.FaultKind.EVICTION, instance);
      if (network.getMachines().isOperator()) {
        operator.executeCommand(
            AdminCommand.newBuilder()
                .setEvict(EvictMembers.newBuilder().setInstance(instance.processName)));
      }
      completeFault(faultId);
    }
  }

  private void completeFault(int faultId) {
    faults.recordInjection(faultId);
    faults.recordEnd(faultId);
  }

  /** Adds {@code filters} to those of earlier partitions. */
  public void startPartition(List<PacketFilter> filters) throws IOException, InterruptedException {
    int faultId = faults.recordPartitionStart(filters);
    network.setFilters(faults.getFilters());
    faults.recordInjection(faultId);
  }

  /** Ends every partition. */
  public void healPartitions() throws IOException, InterruptedException {
    log.printProgress("Healing the network");
    List<Integer> faultIds = faults.recordHealStart();
    network.setFilters(List.of());
    faultIds.forEach(faults::recordEnd);
  }
}
