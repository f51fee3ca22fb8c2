package io.phasegate.harness.timeline;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonValue;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.harness.setup.Setup;
import io.phasegate.internal.membership.PlacementStatuses;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.DrainNodes;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.PlacementStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Actions that change the members of the table and the queue. */
final class NodeActions {
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration DEFAULT_MOVE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private NodeActions() {}

  /** An operator's action on some nodes. */
  private interface NodeCommand extends Action.OfOperator {
    Targets targets();

    @Override
    default void validate(Setup setup) {
      requireSetting("targets", targets()).validateNodes(setup);
    }
  }

  record Add(@JsonValue Targets targets) implements NodeCommand {
    @Override
    public void run(Branch branch) throws InterruptedException {
      List<String> nodeIds = targets.selectInstances(branch);
      branch.printProgress("Adding " + nodeIds);
      branch.getOperator().addNodes(nodeIds);
      // A partition of a node that was drained blocks no step until it has registered again.
      branch
          .getOperator()
          .waitUntil(
              "nodeIds=" + nodeIds + " have registered",
              status ->
                  status.getUnreadyNodesList().stream()
                      .noneMatch(node -> nodeIds.contains(node.getNodeId())),
              REGISTRATION_TIMEOUT);
    }
  }

  record Drain(@JsonValue Targets targets) implements NodeCommand {
    @Override
    public void run(Branch branch) throws InterruptedException {
      List<String> nodeIds = targets.selectInstances(branch);
      branch.printProgress("Draining " + nodeIds);
      branch
          .getOperator()
          .executeCommand(
              AdminCommand.newBuilder()
                  .setDrainNodes(DrainNodes.newBuilder().addAllNodeIds(nodeIds)));
    }
  }

  /**
   * Waits until no move remains, {@code empty} hold no slot, and each of {@code holding} has one.
   */
  record WaitForMoves(@Nullable Targets empty, @Nullable Targets holding, Duration timeout)
      implements Action.OfOperator {
    WaitForMoves {
      timeout = requireNonNullElse(timeout, DEFAULT_MOVE_TIMEOUT);
    }

    @Override
    public void validate(Setup setup) {
      Stream.of(empty, holding)
          .filter(Objects::nonNull)
          .forEach(targets -> targets.validateNodes(setup));
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      List<String> emptyIds = empty == null ? List.of() : empty.selectInstances(branch);
      List<String> holdingIds = holding == null ? List.of() : holding.selectInstances(branch);
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      while (true) {
        List<PlacementStatus> stores = branch.getOperator().getCurrentStatus().getPlacementsList();
        Map<String, Integer> counts = branch.getOperator().countSlots();
        if (stores.stream().allMatch(PlacementStatuses::isSettled)
            && emptyIds.stream().allMatch(nodeId -> counts.getOrDefault(nodeId, 0) == 0)
            && holdingIds.stream().allMatch(nodeId -> counts.getOrDefault(nodeId, 0) > 0)) {
          branch.printProgress("The moves have ended, with slotCounts=" + counts);
          return;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new RunFailure(
              "timeout=%ds passed before the moves ended; slotCounts=%s; status: %s"
                  .formatted(timeout.toSeconds(), counts, stores));
        }
        Thread.sleep(POLL_INTERVAL.toMillis());
      }
    }
  }

  /** Waits until the replicas of killed nodes run on others, which no command has asked for. */
  record WaitForRepair(@JsonValue Targets targets) implements NodeCommand {
    @Override
    public void run(Branch branch) throws InterruptedException {
      List<String> nodeIds = new ArrayList<>(targets.selectInstances(branch));
      Duration timeout = branch.setup.topology().repairDelay().plus(DEFAULT_MOVE_TIMEOUT);
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      Map<String, Map<Integer, Long>> shardBytesByNodeId = new HashMap<>();
      while (!nodeIds.isEmpty()) {
        FleetStatus status = branch.getOperator().getCurrentStatus();
        status.getPlacementsList().stream()
            .flatMap(store -> store.getMovesList().stream())
            .forEach(
                move ->
                    shardBytesByNodeId
                        .computeIfAbsent(
                            move.getMove().getSourceNodeId(), unused -> new HashMap<>())
                        .put(move.getShard(), move.getSizeBytes()));
        Map<String, Integer> counts = branch.getOperator().countSlots();
        for (String nodeId : List.copyOf(nodeIds)) {
          boolean hasLeft =
              counts.getOrDefault(nodeId, 1) == 0
                  || status
                      .getCommittedState()
                      .getCacheReplicaMap()
                      .containsReplacedAddresses(nodeId);
          if (hasLeft && !isMoveSource(branch.getOperator().getCurrentStatus(), nodeId)) {
            branch
                .getFaultInjector()
                .recordRepair(
                    nodeId,
                    shardBytesByNodeId.getOrDefault(nodeId, Map.of()).values().stream()
                        .mapToLong(Long::longValue)
                        .sum());
            nodeIds.remove(nodeId);
          }
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new RunFailure(
              "timeout=%ds passed before the repair of nodeIds=%s; status: %s"
                  .formatted(timeout.toSeconds(), nodeIds, status.getPlacementsList()));
        }
        Thread.sleep(POLL_INTERVAL.toMillis());
      }
    }

    private static boolean isMoveSource(FleetStatus status, String nodeId) {
      return status.getPlacementsList().stream()
          .flatMap(store -> store.getMovesList().stream())
          .anyMatch(move -> move.getMove().getSourceNodeId().equals(nodeId));
    }
  }
}
