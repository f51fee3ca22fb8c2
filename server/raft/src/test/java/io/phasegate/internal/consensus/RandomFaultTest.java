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
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded faults under load, then a stage without faults in which every replica must recover. */
final class RandomFaultTest {
  private static final int FAULT_COUNT = 40;

  /** Set -Dseeds=N and -DfirstSeed=S for a longer search or to reproduce a failure. */
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seeds", 60));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsEveryAcknowledgedWriteAndRecovers(long seed) {
    try {
      new FaultRun(seed).runFaults().verifyGroups();
    } catch (AssertionError e) {
      throw new AssertionError("seed=" + seed + ": " + e.getMessage(), e);
    }
  }

  @Test
  void sameSeedGivesSameRun() {
    assertThat(new FaultRun(7).runFaults().simulation.getScheduledEventCount())
        .isEqualTo(new FaultRun(7).runFaults().simulation.getScheduledEventCount());
  }

  private static final class FaultRun {
    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final int nodeCount;
    private final List<SimulatedDisk> images = new ArrayList<>();

    /** The nodes that have lost durable data and not caught up since. Always a minority. */
    private final Set<Integer> damagedNodes = new TreeSet<>();

    private boolean loadRunning = true;

    FaultRun(long seed) {
      nodeCount = new int[] {3, 5, 3, 5, 3, 4, 3, 2, 3, 1}[(int) (seed % 10)];
      cluster =
          new SimulatedCluster(
              seed, nodeCount, 2, seed % 3 == 0 ? RaftOptions.DEFAULT : SimulatedCluster.SMALL_LOG);
      random = cluster.simulation.getRandom();
      cluster.disks.forEach(disk -> images.add(disk.createImage()));
    }

    SimulatedCluster runFaults() {
      sendRequests();
      for (int index = 0; index < FAULT_COUNT; index++) {
        damagedNodes.removeIf(
            node -> cluster.nodes.containsKey(node) && cluster.nodes.get(node).isReady());
        injectFault(random.nextInt(nodeCount));
        cluster.simulation.runFor(
            Duration.ofMillis(random.nextInt(random.nextBoolean() ? 50 : 2500)));
        for (int node : cluster.nodes.keySet()) {
          assertThat(cluster.getUnreadyReason(node)).doesNotContain("stopped");
        }
      }
      removeFaults();
      cluster.runForSeconds(2);
      loadRunning = false;
      cluster.waitUntilBalanced();
      return cluster;
    }

    private void sendRequests() {
      int groupId = random.nextInt(cluster.histories.size());
      History history = cluster.histories.get(groupId);
      for (TestNode<ValueList> node : cluster.nodes.values()) {
        RaftGroup<Integer> group = node.groups.get(groupId);
        if (!group.isLeader() && random.nextInt(10) > 0) {
          continue;
        }
        if (random.nextInt(3) == 0) {
          history.readSize(group, node.states.get(groupId));
        } else {
          history.appendValue(group);
        }
      }
      if (loadRunning) {
        cluster.simulation.schedule(Duration.ofMillis(random.nextInt(6)), this::sendRequests);
      }
    }

    private void injectFault(int node) {
      SimulatedNetwork network = cluster.simulation.getNetwork();
      switch (random.nextInt(20)) {
        case 0 -> cluster.stopNodes(node);
        case 1 -> restartNodes(node);
        case 2 -> restartNodes(IntStream.range(0, nodeCount).toArray());
        case 3 ->
            Optional.ofNullable(cluster.processes.get(node)).ifPresent(SimulatedProcess::pause);
        case 4 -> cluster.isolateNode(node);
        case 5 -> network.dropTraffic("host" + node, "host" + random.nextInt(nodeCount));
        case 6 ->
            network.setFaultRates(
                random.nextDouble(0.1), random.nextDouble(0.2), random.nextDouble(0.3));
        case 7 -> images.set(node, cluster.disks.get(node).createImage());
        case 8, 9 ->
            damageDisk(node, () -> cluster.disks.set(node, images.get(node).createImage()));
        case 10 -> damageDisk(node, () -> cluster.disks.set(node, new SimulatedDisk()));
        case 11 -> damageDisk(node, () -> cluster.disks.get(node).corruptRandomFile(random));
        case 12 -> cluster.disks.get(node).setFull(true);
        case 13 -> cluster.disks.get(node).setSyncFailing(true);
        case 14 -> cluster.maxSyncDelay = Duration.ofMillis(1L << random.nextInt(9));
        default -> removeFaults();
      }
    }

    private void restartNodes(int... nodes) {
      cluster.stopNodes(nodes);
      cluster.startNodes(nodes);
    }

    private void damageDisk(int node, Runnable damage) {
      if (damagedNodes.contains(node) || damagedNodes.size() < (nodeCount - 1) / 2) {
        damagedNodes.add(node);
        cluster.stopNodes(node);
        damage.run();
        cluster.startNodes(node);
      }
    }

    private void removeFaults() {
      cluster.simulation.getNetwork().healPartitions();
      cluster.simulation.getNetwork().setFaultRates(0, 0, 0);
      cluster.processes.values().forEach(SimulatedProcess::resume);
      IntStream.range(0, nodeCount).forEach(cluster::repairDisk);
      cluster.startAllNodes();
    }
  }
}
