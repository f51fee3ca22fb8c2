package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedNetwork;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Seeded faults under load, followed by a stage without faults. */
class FaultRun {
  private static final int FAULT_COUNT = 40;

  final SimulatedCluster cluster;
  final SplittableRandom random;
  private final int replicaCount;
  private final int nodeCount;
  private final List<SimulatedDisk> images = new ArrayList<>();

  /** The nodes that have lost durable data and not caught up since. Always a minority. */
  private final Set<Integer> damagedNodes = new TreeSet<>();

  private boolean loadRunning = true;

  FaultRun(long seed) {
    this(seed, new int[] {3, 5, 3, 5, 3, 4, 3, 2, 3, 1}[(int) (seed % 10)], 0);
  }

  FaultRun(long seed, int replicaCount, int spareNodeCount) {
    this.replicaCount = replicaCount;
    nodeCount = replicaCount + spareNodeCount;
    cluster =
        new SimulatedCluster(
            seed,
            replicaCount,
            spareNodeCount,
            2,
            seed % 3 == 0 ? RaftOptions.DEFAULT : SimulatedCluster.SMALL_LOG);
    random = cluster.simulation.getRandom();
    cluster.disks.forEach(disk -> images.add(disk.createImage()));
  }

  SimulatedCluster runFaults() {
    sendRequests();
    for (int index = 0; index < FAULT_COUNT; index++) {
      damagedNodes.removeIf(node -> cluster.nodes.containsKey(node) && hasCaughtUp(node));
      injectFault(random.nextInt(nodeCount));
      cluster.simulation.runFor(
          Duration.ofMillis(random.nextInt(random.nextBoolean() ? 50 : 2500)));
      assertThat(cluster.describeNodes()).doesNotContain("stopped");
    }
    removeFaults();
    settlePlacements();
    cluster.runForSeconds(2);
    loadRunning = false;
    cluster.waitUntilBalanced();
    return cluster;
  }

  boolean hasCaughtUp(int node) {
    return cluster.nodes.get(node).isReady();
  }

  /** Called once the faults have ended. */
  void settlePlacements() {}

  /** Called with each request to the replica of {@code groupId} on {@code node}. */
  void observeRequest(int groupId, int node, CompletableFuture<Integer> request) {}

  private void sendRequests() {
    int groupId = random.nextInt(cluster.histories.size());
    History history = cluster.histories.get(groupId);
    for (int index : cluster.nodes.keySet()) {
      TestNode<ValueList> node = cluster.nodes.get(index);
      RaftGroup<Integer> group = node.groups.get(groupId);
      if (group == null || (!group.isLeader() && random.nextInt(10) > 0)) {
        continue;
      }
      observeRequest(
          groupId,
          index,
          random.nextInt(3) == 0
              ? history.readSize(group, node.states.get(groupId))
              : history.appendValue(group));
    }
    if (loadRunning) {
      cluster.simulation.schedule(Duration.ofMillis(random.nextInt(6)), this::sendRequests);
    }
  }

  void injectFault(int node) {
    SimulatedNetwork network = cluster.simulation.getNetwork();
    switch (random.nextInt(20)) {
      case 0 -> cluster.stopNodes(node);
      case 1 -> restartNodes(node);
      case 2 -> restartNodes(IntStream.range(0, nodeCount).toArray());
      case 3 -> pauseNode(node);
      case 4 -> cluster.isolateNode(node);
      case 5 -> network.dropTraffic("host" + node, "host" + random.nextInt(nodeCount));
      case 6 ->
          network.setFaultRates(
              random.nextDouble(0.1), random.nextDouble(0.2), random.nextDouble(0.3));
      case 7 -> saveDiskImage(node);
      case 8, 9 -> restoreDiskImage(node);
      case 10 -> emptyDisk(node);
      case 11 -> damageDisk(node, () -> cluster.disks.get(node).corruptRandomFile(random));
      case 12 -> cluster.disks.get(node).setFull(true);
      case 13 -> cluster.disks.get(node).setSyncFailing(true);
      case 14 -> cluster.maxSyncDelay = Duration.ofMillis(1L << random.nextInt(9));
      default -> removeFaults();
    }
  }

  void pauseNode(int node) {
    Optional.ofNullable(cluster.processes.get(node)).ifPresent(SimulatedProcess::pause);
  }

  void saveDiskImage(int node) {
    images.set(node, cluster.disks.get(node).createImage());
  }

  void restoreDiskImage(int node) {
    damageDisk(node, () -> cluster.disks.set(node, images.get(node).createImage()));
  }

  void emptyDisk(int node) {
    damageDisk(node, () -> cluster.disks.set(node, new SimulatedDisk()));
  }

  void restartNodes(int... nodes) {
    cluster.stopNodes(nodes);
    cluster.startNodes(nodes);
  }

  private void damageDisk(int node, Runnable damage) {
    if (damagedNodes.contains(node) || damagedNodes.size() < (replicaCount - 1) / 2) {
      damagedNodes.add(node);
      cluster.stopNodes(node);
      damage.run();
      cluster.startNodes(node);
    }
  }

  void removeFaults() {
    cluster.simulation.getNetwork().healPartitions();
    cluster.simulation.getNetwork().setFaultRates(0, 0, 0);
    cluster.processes.values().forEach(SimulatedProcess::resume);
    IntStream.range(0, nodeCount).forEach(cluster::repairDisk);
    cluster.startAllNodes();
  }
}
