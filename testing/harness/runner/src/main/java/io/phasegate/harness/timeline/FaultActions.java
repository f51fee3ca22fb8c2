package io.phasegate.harness.timeline;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonValue;
import io.phasegate.harness.deployment.Failover;
import io.phasegate.harness.deployment.FaultInjector;
import io.phasegate.harness.deployment.RunLog;
import io.phasegate.harness.deployment.Slowdown;
import io.phasegate.harness.process.PacketFilter;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.harness.setup.Setup;
import io.phasegate.harness.setup.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Actions that inject and end faults. */
final class FaultActions {
  private FaultActions() {}

  record Kill(@JsonValue Targets targets) implements Action.WithTargets {
    @Override
    public void run(Branch branch) throws InterruptedException {
      branch.getFaultInjector().killInstances(targets.selectInstances(branch));
    }
  }

  record Restart(Targets targets, FaultInjector.DiskState disk) implements Action.WithTargets {
    Restart {
      disk = requireNonNullElse(disk, FaultInjector.DiskState.INTACT);
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.getFaultInjector().restartInstances(targets.selectInstances(branch), disk);
    }
  }

  record RestartServer(String name, Duration downtime) implements Action {
    @Override
    public void validate(Setup setup) {
      requireSetting("downtime", downtime);
      List<String> names = setup.topology().servers().listNames();
      if (!names.contains(requireSetting("name", name))) {
        throw new IllegalArgumentException("name=" + name + " is not among servers=" + names);
      }
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.getFaultInjector().restartServer(name, downtime);
    }
  }

  record LoseServer(String name) implements Action {
    @Override
    public void validate(Setup setup) {
      List<String> names = setup.topology().servers().listRedisNames();
      if (!names.contains(requireSetting("name", name))) {
        throw new IllegalArgumentException("name=" + name + " is not among Redis servers=" + names);
      }
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      branch.getFaultInjector().loseRedisServer(name);
    }
  }

  record FailOver(int group, Failover kind) implements Action {
    @Override
    public void validate(Setup setup) {
      requireSetting("kind", kind);
      int groupCount =
          requireSetting(
                  "topology.servers.redisPrimaries", setup.topology().servers().redisPrimaries())
              .groups()
              .size();
      if (group < 1 || group > groupCount) {
        throw new IllegalArgumentException("group=" + group + " must be from 1 to " + groupCount);
      }
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.getFaultInjector().failOverGroup(group - 1, kind);
    }
  }

  record Pause(@JsonValue Targets targets) implements Action.WithTargets {
    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.getFaultInjector().pauseInstances(targets.selectInstances(branch));
    }
  }

  record WaitForPause(Targets targets, Duration duration) implements Action.WithTargets {
    WaitForPause {
      requireSetting("duration", duration);
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      branch.getFaultInjector().waitForPause(targets.selectInstances(branch), duration);
    }
  }

  record Resume(@JsonValue Targets targets) implements Action.WithTargets {
    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.getFaultInjector().resumeInstances(targets.selectInstances(branch));
    }
  }

  record SaveDisk(@JsonValue Targets targets) implements Action {
    @Override
    public void validate(Setup setup) {
      requireSetting("targets", targets).validateNodes(setup);
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.getFaultInjector().saveDisks(targets.selectInstances(branch));
    }
  }

  record BackUp() implements Action {
    @Override
    public void validate(Setup setup) {
      if (setup.topology().isMultiHost()) {
        throw new IllegalArgumentException("backUp needs a scenario of one host");
      }
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      branch.getOperator().createBackup();
    }
  }

  record JumpClock(Targets targets, Duration by, boolean backward) implements Action {
    @Override
    public void validate(Setup setup) {
      requireSetting("targets", targets).validateNodes(setup);
      requireSetting("by", by);
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      branch
          .getFaultInjector()
          .jumpClocks(targets.selectInstances(branch), backward ? by.negated() : by);
    }
  }

  record SlowDown(Targets targets, Slowdown fault, Duration duration, boolean external)
      implements Action {
    @Override
    public void validate(Setup setup) {
      requireSetting("targets", targets).validateNodes(setup);
      requireSetting("duration", duration);
      if (requireSetting("fault", fault) == Slowdown.LOSS
          && !external
          && setup.topology().network() != Topology.NetworkMode.NAMESPACES) {
        throw new IllegalArgumentException(
            "fault=loss requires topology.network=namespaces, or external=true");
      }
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      for (String name : targets.selectInstances(branch)) {
        branch.getFaultInjector().slowNode(name, fault, duration, external);
      }
    }
  }

  record Evict(@JsonValue Targets targets) implements Action.WithTargets {
    @Override
    public void run(Branch branch) throws InterruptedException {
      branch.getFaultInjector().evictInstances(targets.selectInstances(branch));
    }
  }

  /**
   * Separates {@code from} and {@code to}. An instance that both select belongs to {@code from}.
   */
  record Partition(Targets from, Targets to, boolean oneWay, boolean reject) implements Action {
    @Override
    public void validate(Setup setup) {
      requireSetting("from", from).validate(setup);
      requireSetting("to", to).validate(setup);
      if (setup.topology().network() == Topology.NetworkMode.LOOPBACK) {
        throw new IllegalArgumentException(
            "partition requires topology.network=namespaces or hosts");
      }
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      Set<String> sources = new TreeSet<>(from.selectInstances(branch));
      Set<String> destinations = new TreeSet<>(to.selectInstances(branch));
      destinations.removeAll(sources);
      if (destinations.isEmpty()) {
        throw new RunFailure(
            "to=" + to.selectors() + " selects no instance outside from=" + sources);
      }
      branch.printProgress(
          "Partitioning %s from %s%s%s"
              .formatted(
                  RunLog.abbreviateNames(sources),
                  to.selectors(),
                  oneWay ? ", one way" : "",
                  reject ? ", with resets" : ""));
      PacketFilter forward = new PacketFilter(sources, destinations, reject);
      branch
          .getFaultInjector()
          .startPartition(oneWay ? List.of(forward) : List.of(forward, forward.reverse()));
    }
  }

  record Heal() implements Action {
    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.getFaultInjector().healPartitions();
    }
  }

  record WaitForMachineLoss(@JsonValue Targets targets) implements Action.WithMachines {
    @Override
    public void run(Branch branch) throws InterruptedException {
      branch.getFaultInjector().waitForMachineLoss(targets.selectInstances(branch));
    }
  }

  record WaitForMachineRecovery(@JsonValue Targets targets) implements Action.WithMachines {
    @Override
    public void run(Branch branch) throws InterruptedException {
      branch.getFaultInjector().waitForMachineRecovery(targets.selectInstances(branch));
    }
  }
}
