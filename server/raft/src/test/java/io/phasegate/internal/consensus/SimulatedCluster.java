package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Nodes in simulated time, with a history of their requests that it checks against their states.
 */
final class SimulatedCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final RaftOptions SMALL_LOG = new RaftOptions(2048, 4, RaftOptions.DEFAULT.restartRule());
  private static final Path DATA_DIRECTORY = Path.of("/data");

  final Simulation simulation;
  final List<NodeConfig> configs = new ArrayList<>();
  final List<SimulatedDisk> disks = new ArrayList<>();
  final List<History> histories = new ArrayList<>();

  /** The latest placement of each group, which a {@link MoveDriver} changes. */
  final List<GroupPlacement> placements = new ArrayList<>();

  /** The running nodes and their processes, by node index. */
  final Map<Integer, TestNode<ValueList>> nodes = new TreeMap<>();

  final Map<Integer, SimulatedProcess> processes = new TreeMap<>();
  final Set<Integer> nodesWithHungDisk = new TreeSet<>();
  IntPredicate hasSlowDisk = index -> false;
  Duration maxSyncDelay = Duration.ofMillis(4);
  Duration backgroundDelay = Duration.ZERO;
  boolean startsTableNodes;
  private final RaftOptions options;
  private final int replicaCount;

  /** Bootstraps and starts every node, and waits until the preferred leaders lead. */
  SimulatedCluster(
      long seed, int replicaCount, int spareNodeCount, int groupCount, RaftOptions options) {
    this.replicaCount = replicaCount;
    this.simulation = new Simulation(seed);
    this.options = options;
    IntStream.range(0, groupCount).forEach(groupId -> histories.add(new History()));
    for (int index = 0; index < replicaCount + spareNodeCount; index++) {
      configs.add(new NodeConfig("replica" + index, new Address("host" + index, 7000), 0));
      disks.add(new SimulatedDisk());
      RaftHost.bootstrapNode(disks.get(index), getDataDirectory(index));
    }
    IntStream.range(0, groupCount)
        .forEach(
            id -> placements.add(TestNode.createPlacement(configs.subList(0, replicaCount), id)));
    startAllNodes();
    waitUntilBalanced();
  }

  SimulatedCluster(long seed, int nodeCount, int groupCount, RaftOptions options) {
    this(seed, nodeCount, 0, groupCount, options);
  }

  SimulatedCluster(int nodeCount, RaftOptions options) {
    this(1, nodeCount, 1, options);
  }

  Path getDataDirectory(int index) {
    return DATA_DIRECTORY.resolve(configs.get(index).id());
  }

  RaftGroup<Integer> getGroup(int nodeIndex) {
    return nodes.get(nodeIndex).groups.get(0);
  }

  List<String> listStateDirectories(int index) {
    return disks.get(index).listNames(getDataDirectory(index).resolve("state"));
  }

  int getNodeIndex(GroupPlacement.Assignment assignment) {
    return configs.stream().map(NodeConfig::id).toList().indexOf(assignment.getNodeId());
  }

  /** Returns the running nodes that have a replica of {@code groupId}. */
  List<TestNode<ValueList>> listNodes(int groupId) {
    return nodes.values().stream().filter(node -> node.groups.containsKey(groupId)).toList();
  }

  String describeNodes() {
    StringBuilder description = new StringBuilder();
    nodes.forEach(
        (index, node) ->
            node.groups
                .values()
                .forEach(
                    group ->
                        description.append(
                            "%nnode=%d %s %s"
                                .formatted(
                                    index,
                                    group.getProgress(),
                                    group.findUnreadyReason().orElse("")))));
    return description.toString();
  }

  String getUnreadyReason(int index) {
    return nodes.get(index).host.findUnreadyReason().orElse("");
  }

  void startNodes(int... indexes) {
    for (int index : indexes) {
      if (!nodes.containsKey(index)) {
        SimulatedProcess process = simulation.startProcess(configs.get(index).address().host());
        Environment environment =
            new SlowDiskEnvironment(process, () -> drawSyncDelay(index), () -> backgroundDelay);
        NodeContext context =
            TestNode.createContext(
                startsTableNodes
                    ? TestNode.createTableCluster(configs, DATA_DIRECTORY)
                    : TestNode.createCluster(configs, DATA_DIRECTORY),
                index,
                environment,
                process.createTransport());
        processes.put(index, process);
        nodes.put(
            index,
            new TestNode<>(
                context,
                disks.get(index),
                options,
                histories.size(),
                replicaCount,
                ValueList::new));
      }
    }
  }

  private Duration drawSyncDelay(int index) {
    return nodesWithHungDisk.contains(index)
        ? Duration.ofDays(1)
        : Duration.ofNanos(simulation.getRandom().nextLong(maxSyncDelay.toNanos()))
            .plusMillis(hasSlowDisk.test(index) ? 50 : 0);
  }

  void startAllNodes() {
    startNodes(IntStream.range(0, configs.size()).toArray());
  }

  /** Cuts the power of the nodes at {@code indexes}, and ends the faults of their disks. */
  void stopNodes(int... indexes) {
    for (int index : indexes) {
      if (nodes.remove(index) != null) {
        processes.remove(index).kill();
      }
      disks.get(index).losePower(simulation.getRandom());
      repairDisk(index);
    }
  }

  void repairDisk(int index) {
    disks.get(index).setFull(false);
    disks.get(index).setSyncFailing(false);
  }

  void cutLink(int firstIndex, int secondIndex) {
    simulation
        .getNetwork()
        .partitionHosts(List.of("host" + firstIndex), List.of("host" + secondIndex));
  }

  void isolateNode(int index) {
    IntStream.range(0, configs.size()).forEach(otherIndex -> cutLink(index, otherIndex));
  }

  CompletableFuture<Integer> appendValue(int nodeIndex) {
    return histories.get(0).appendValue(getGroup(nodeIndex));
  }

  /** Commits {@code count} values in group 0, each in its own entry. */
  void commitValues(int count) {
    for (int index = 0; index < count; index++) {
      simulation.awaitResult(appendValue(waitForLeader()));
    }
  }

  /** Returns the index of a running node that leads group 0. */
  int waitForLeader() {
    waitUntil(() -> findLeader().isPresent());
    return findLeader().orElseThrow();
  }

  Optional<Integer> findLeader() {
    return nodes.keySet().stream()
        .filter(
            index ->
                !processes.get(index).isPaused()
                    && getGroup(index) != null
                    && getGroup(index).isLeader())
        .findFirst();
  }

  void runForSeconds(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  void waitUntil(BooleanSupplier condition) {
    try {
      simulation.runUntil(condition, TIMEOUT);
    } catch (AssertionError e) {
      throw new AssertionError(
          e.getMessage()
              + "; unreadyReasons="
              + nodes.keySet().stream().map(this::getUnreadyReason).toList()
              + describeNodes(),
          e);
    }
  }

  void waitUntilBalanced() {
    waitUntil(
        () ->
            IntStream.range(0, histories.size()).allMatch(this::isLedByPreferredLeader)
                && nodes.values().stream().allMatch(TestNode::isReady));
  }

  private boolean isLedByPreferredLeader(int groupId) {
    RaftGroup<Integer> group =
        nodes.get(getNodeIndex(placements.get(groupId).getSlots(0))).groups.get(groupId);
    return group != null && group.isLeader();
  }

  /** Requires each group to commit a new value on every running node, then checks its history. */
  void verifyGroups() {
    for (int groupId = 0; groupId < histories.size(); groupId++) {
      int id = groupId;
      History history = histories.get(id);
      int acknowledgedCount = history.getAcknowledgedCount();
      for (int second = 0;
          second < TIMEOUT.toSeconds() && history.getAcknowledgedCount() == acknowledgedCount;
          second++) {
        listNodes(id).forEach(node -> history.appendValue(node.groups.get(id)));
        runForSeconds(1);
      }
      waitUntil(
          () ->
              history.getAcknowledgedCount() > acknowledgedCount
                  && nodes.values().stream().allMatch(TestNode::isReady)
                  && listNodes(id).stream()
                          .map(node -> node.states.get(id).values.size())
                          .distinct()
                          .count()
                      == 1);
      List<List<Long>> distinctStates =
          listNodes(id).stream().map(node -> node.states.get(id).values).distinct().toList();
      assertThat(distinctStates.size()).as("distinct replica states").isEqualTo(1);
      assertThat(history.findViolations(distinctStates.get(0))).isEmpty();
    }
  }
}
