package io.phasegate.harness.deployment;

import static java.util.Objects.requireNonNull;

import io.phasegate.harness.process.ManagedProcess;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.harness.setup.PhasegateBuild;
import io.phasegate.harness.setup.Release;
import io.phasegate.harness.setup.Setup;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Starts, replaces and stops the processes of a run. */
public final class Fleet {
  private final ProcessLauncher launcher;
  private final RunLog log;
  private final Map<String, Instance> instances = new LinkedHashMap<>();
  private final AtomicInteger programCount = new AtomicInteger();

  Fleet(Setup setup, ProcessLauncher launcher, RunLog log) {
    this.launcher = launcher;
    this.log = log;
    PhasegateBuild firstBuild =
        setup.previousBuildCommand() == null ? PhasegateBuild.CURRENT : PhasegateBuild.PREVIOUS;
    setup
        .getGroups()
        .forEach(
            (groupName, group) ->
                setup
                    .resolveName(groupName)
                    .forEach(name -> instances.put(name, new Instance(name, group, firstBuild))));
  }

  List<Instance> getInstances(Collection<String> names) {
    return names.stream().map(name -> requireNonNull(instances.get(name), name)).toList();
  }

  /** Returns the instances, and fails the run if one is in none of {@code expectedStates}. */
  List<Instance> getInstancesInState(List<String> names, Instance.State... expectedStates) {
    List<Instance> selected = getInstances(names);
    for (Instance instance : selected) {
      if (!List.of(expectedStates).contains(instance.state)) {
        throw new RunFailure(
            "instance=%s is %s; expected %s"
                .formatted(instance.name, instance.state, List.of(expectedStates)));
      }
    }
    return selected;
  }

  List<Instance> findInstances(Predicate<Instance> condition) {
    return instances.values().stream().filter(condition).toList();
  }

  /** Starts a process for each instance, and waits until all are ready. */
  void startInstances(List<Instance> batch) throws IOException, InterruptedException {
    for (Instance instance : batch) {
      launcher.startInstance(instance);
    }
    for (ManagedProcess process : Instance.getProcesses(batch)) {
      process.waitUntilReady();
    }
  }

  /**
   * Runs {@code release} on the instances, {@code batchSize} at a time. A replaced process stops
   * when its successor is ready, so the load never falls.
   */
  public void deployRelease(List<String> names, Release release, int batchSize)
      throws IOException, InterruptedException {
    List<Instance> selected =
        getInstancesInState(
            names, Instance.State.STOPPED, Instance.State.RUNNING, Instance.State.KILLED);
    for (int index = 0; index < selected.size(); index += batchSize) {
      List<Instance> batch = selected.subList(index, Math.min(selected.size(), index + batchSize));
      log.printProgress(
          "Deploying release "
              + release
              + " to "
              + RunLog.abbreviateNames(Instance.getNames(batch)));
      List<ManagedProcess> replaced = getRunningProcesses(batch);
      batch.forEach(instance -> instance.release = release);
      startInstances(batch);
      stopProcesses(replaced);
    }
  }

  /** Replaces the processes of running applications by those of {@code build}. */
  void replaceApplications(List<Instance> applications, PhasegateBuild build)
      throws IOException, InterruptedException {
    List<ManagedProcess> replaced = getRunningProcesses(applications);
    applications.forEach(instance -> instance.build = build);
    startInstances(applications);
    stopProcesses(replaced);
  }

  /** Returns the names of the paused or running processes of the previous build. */
  public List<String> listOutdatedProcesses() {
    return findInstances(
            instance ->
                instance.build == PhasegateBuild.PREVIOUS
                    && (instance.state == Instance.State.RUNNING
                        || instance.state == Instance.State.PAUSED))
        .stream()
        .map(instance -> instance.processName)
        .toList();
  }

  /** Stops the running processes of the instances cleanly. */
  public void stopInstances(List<String> names) throws InterruptedException {
    stopSelectedInstances(
        getInstancesInState(
            names, Instance.State.STOPPED, Instance.State.RUNNING, Instance.State.KILLED));
  }

  private static void stopSelectedInstances(List<Instance> selected) throws InterruptedException {
    List<ManagedProcess> processes = getRunningProcesses(selected);
    selected.forEach(instance -> instance.state = Instance.State.STOPPED);
    stopProcesses(processes);
  }

  /** Stops the application processes that are not paused. */
  public void stopRunningApplications() throws InterruptedException {
    stopSelectedInstances(
        findInstances(instance -> !instance.isNode() && instance.state == Instance.State.RUNNING));
  }

  private static List<ManagedProcess> getRunningProcesses(List<Instance> selected) {
    return Instance.getProcesses(
        selected.stream().filter(instance -> instance.state == Instance.State.RUNNING).toList());
  }

  static void stopProcesses(List<ManagedProcess> processes) throws InterruptedException {
    processes.forEach(ManagedProcess::requestStop);
    for (ManagedProcess process : processes) {
      process.waitUntilStopped();
    }
  }

  /** Sends a line of {@link ProcessProtocol}. */
  public void sendLine(List<String> names, String line) {
    Instance.getProcesses(getInstancesInState(names, Instance.State.RUNNING, Instance.State.PAUSED))
        .forEach(process -> process.sendLine(line));
  }

  /** Starts a process outside the fleet, named after its {@code purpose}. */
  public ManagedProcess startProgram(String purpose, Program program) throws IOException {
    return launcher.startProgram(purpose + "-" + programCount.incrementAndGet(), program);
  }
}
