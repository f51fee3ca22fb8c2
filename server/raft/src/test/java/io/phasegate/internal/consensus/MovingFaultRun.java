package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.consensus.protocol.GroupPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A {@link FaultRun} whose replicas move all the time. Placements and reports arrive late or never,
 * and moves are fenced early, unfenced and cancelled at random. Further faults hit the members of a
 * group just as its placement changes.
 */
final class MovingFaultRun extends FaultRun {
  private static final int SPARE_NODE_COUNT = 2;

  private final MoveDriver driver = new MoveDriver(cluster);
  private final List<String> violations = new ArrayList<>();

  /** By group, the fencing placement of its latest finished move. */
  private final Map<Integer, Long> finalFenceVersions = new TreeMap<>();

  /** By group and node, the highest placement version that a replica there has had. */
  private final Map<List<Integer>, Long> highestVersions = new HashMap<>();

  private final int maxStepDelayMillis;
  private boolean moving = true;

  MovingFaultRun(long seed) {
    super(seed, new int[] {3, 3, 5, 3, 4}[(int) (seed % 5)], SPARE_NODE_COUNT);
    maxStepDelayMillis = 20 << random.nextInt(4);
    cluster.simulation.getNetwork().addCallObserver(call -> recordVersions());
    takeRandomStep();
  }

  /** Loses two holders for good, the second after the repair of the first. */
  void replaceLostNodes() {
    for (int lossCount = 0; lossCount < SPARE_NODE_COUNT; lossCount++) {
      List<Integer> runningNodes = List.copyOf(cluster.nodes.keySet());
      int lostNode = runningNodes.get(random.nextInt(runningNodes.size()));
      cluster.stopNodes(lostNode);
      for (int groupId = 0; groupId < cluster.placements.size(); groupId++) {
        int slot =
            driver.getPlacement(groupId).getSlotsList().stream()
                .map(cluster::getNodeIndex)
                .toList()
                .indexOf(lostNode);
        if (slot >= 0) {
          driver.startMove(
              groupId,
              slot,
              driver.listSpareNodes(groupId).stream()
                  .filter(cluster.nodes::containsKey)
                  .findFirst()
                  .orElseThrow());
        }
      }
      settlePlacements();
    }
    cluster.verifyGroups();
  }

  /** Every move finishes, and each node deletes the directories of its former assignments. */
  @Override
  void settlePlacements() {
    moving = false;
    for (int groupId = 0; groupId < cluster.placements.size(); groupId++) {
      if (driver.getPlacement(groupId).getSourceFenced()) {
        driver.setSourceFenced(groupId, false);
      }
      driver.finishMove(groupId);
    }
    driver.pollUntil(
        () ->
            cluster.nodes.keySet().stream()
                .allMatch(node -> driver.isNodeCurrent(node) && hasOnlyCurrentDirectories(node)));
    assertThat(violations).isEmpty();
  }

  @Override
  boolean hasCaughtUp(int node) {
    return driver.isNodeCurrent(node);
  }

  /** A former holder confirms no request, and neither does a leader that still counts one. */
  @Override
  void observeRequest(int groupId, int node, CompletableFuture<Integer> request) {
    RaftGroup<Integer> group = cluster.nodes.get(node).groups.get(groupId);
    boolean isFormerHolder =
        !driver
            .findAssignmentId(groupId, node)
            .equals(Optional.of(group.getProgress().assignmentId()));
    long minVersion = finalFenceVersions.getOrDefault(groupId, 0L);
    request.thenRun(
        () -> {
          if (isFormerHolder || group.getProgress().placementVersion() < minVersion) {
            violations.add(
                "node=%d answered for group=%d with %s"
                    .formatted(node, groupId, group.getProgress()));
          }
        });
  }

  @Override
  void injectFault(int node) {
    if (random.nextInt(8) == 0) {
      driver.unreachableNodes.add(node);
    }
    super.injectFault(node);
  }

  @Override
  void removeFaults() {
    driver.unreachableNodes.clear();
    super.removeFaults();
  }

  private void recordVersions() {
    for (int groupId = 0; groupId < cluster.placements.size(); groupId++) {
      if (driver.getPlacement(groupId).getSourceFenced()) {
        for (int node : cluster.nodes.keySet()) {
          RaftGroup<Integer> group = cluster.nodes.get(node).groups.get(groupId);
          if (group != null) {
            highestVersions.merge(
                List.of(groupId, node), group.getProgress().placementVersion(), Math::max);
          }
        }
      }
    }
  }

  /**
   * No quorum can count two holders of a slot, because each has a replica that fenced the first.
   */
  private void checkFence(int groupId, GroupPlacement fence) {
    finalFenceVersions.put(groupId, fence.getVersion());
    long fencingCount =
        IntStream.range(0, fence.getSlotsCount())
            .filter(slot -> slot != fence.getMovingSlot())
            .mapToObj(slot -> List.of(groupId, cluster.getNodeIndex(fence.getSlots(slot))))
            .filter(key -> highestVersions.getOrDefault(key, 0L) >= fence.getVersion())
            .count();
    if (2 * fencingCount < fence.getSlotsCount()) {
      violations.add("the target reported a token at fencingCount=" + fencingCount + ": " + fence);
    }
  }

  private void injectFaultIntoMove(GroupPlacement placement) {
    List<GroupPlacement.Assignment> members = GroupPlacements.listAssignments(placement);
    int node = cluster.getNodeIndex(members.get(random.nextInt(members.size())));
    switch (random.nextInt(16)) {
      case 0 -> restartNodes(node);
      case 1 -> pauseNode(node);
      case 2, 3 -> cluster.isolateNode(node);
      case 4, 5, 6, 7 -> saveDiskImage(node);
      case 8, 9 -> restoreDiskImage(node);
      case 10 -> emptyDisk(node);
      default -> removeFaults();
    }
  }

  private boolean hasOnlyCurrentDirectories(int node) {
    Set<String> expectedNames = new TreeSet<>();
    for (int groupId : cluster.nodes.get(node).groups.keySet()) {
      driver
          .findAssignmentId(groupId, node)
          .ifPresent(id -> expectedNames.add(groupId + (id == 0 ? "" : "-" + id)));
    }
    return expectedNames.containsAll(cluster.listStateDirectories(node));
  }

  private void takeRandomStep() {
    if (!moving) {
      return;
    }
    cluster.simulation.schedule(
        Duration.ofMillis(random.nextInt(maxStepDelayMillis)), this::takeRandomStep);
    int node = random.nextInt(cluster.configs.size());
    if (cluster.nodes.containsKey(node)) {
      driver.synchronizeNode(node);
    }
    int groupId = random.nextInt(cluster.placements.size());
    GroupPlacement placement = driver.getPlacement(groupId);
    int choice = random.nextInt(100);
    if (!placement.hasTarget()) {
      if (choice < 10) {
        List<Integer> spareNodes = driver.listSpareNodes(groupId);
        driver.startMove(
            groupId,
            random.nextInt(placement.getSlotsCount()),
            spareNodes.get(random.nextInt(spareNodes.size())));
      }
    } else if (choice == 0) {
      driver.cancelMove(groupId);
    } else if (choice < (placement.getSourceFenced() ? 5 : 2)) {
      driver.setSourceFenced(groupId, !placement.getSourceFenced());
    } else if (choice < 50) {
      if (driver.hasJoinToken(groupId)) {
        checkFence(groupId, placement);
      }
      driver.advanceMove(groupId);
    }
    if (!driver.getPlacement(groupId).equals(placement)) {
      injectFaultIntoMove(placement.hasTarget() ? placement : driver.getPlacement(groupId));
    }
  }
}
