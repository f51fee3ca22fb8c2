package io.phasegate.harness.deployment;

import io.phasegate.harness.process.ManagedProcess;
import io.phasegate.harness.setup.NodeGroup;
import io.phasegate.harness.setup.PhasegateBuild;
import io.phasegate.harness.setup.ProcessGroup;
import io.phasegate.harness.setup.Release;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node, or a position in the fleet that successive processes fill. Every runner of a scenario
 * tracks every instance, but has a process only for its own.
 */
final class Instance {
  enum State {
    STOPPED,
    RUNNING,
    PAUSED,
    KILLED
  }

  final String name;
  final ProcessGroup group;

  // Concurrent branches of a timeline read all instances, but each changes different ones.
  volatile State state = State.STOPPED;
  volatile @Nullable ManagedProcess process;

  /** The name of the latest process in histories and in the coordinator's member list. */
  volatile String processName;

  /** The fault that has paused or killed the instance. */
  volatile int faultId;

  volatile long pauseStartNanos;

  volatile @Nullable Release release;
  volatile PhasegateBuild build;
  final AtomicLong clockOffsetMillis = new AtomicLong();
  final AtomicInteger startCount = new AtomicInteger();

  Instance(String name, ProcessGroup group, PhasegateBuild build) {
    this.build = build;
    this.name = name;
    this.group = group;
    this.processName = name;
  }

  boolean isNode() {
    return group instanceof NodeGroup;
  }

  /** Returns the local processes of {@code instances}. */
  static List<ManagedProcess> getProcesses(List<Instance> instances) {
    return instances.stream().flatMap(instance -> Stream.ofNullable(instance.process)).toList();
  }

  static List<String> getNames(List<Instance> instances) {
    return instances.stream().map(instance -> instance.name).toList();
  }
}
