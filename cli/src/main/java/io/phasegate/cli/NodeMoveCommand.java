package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.NodeKind;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that changes the members of the table or the queue, and so starts replica moves. */
abstract class NodeMoveCommand extends MutatingCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration DEFAULT_WAIT_TIMEOUT = Duration.ofHours(24);

  @Parameters(arity = "1..*", paramLabel = "NODE_ID", description = "A table or queue node.")
  List<String> nodeIds;

  @Option(
      names = "--wait",
      description = "Return only when no move remains (default timeout: 24h).")
  private boolean waits;

  @Override
  final Duration getCallTimeout() {
    return waits ? DEFAULT_CALL_TIMEOUT : super.getCallTimeout();
  }

  @Override
  final void waitForEffect(AdminClient admin) throws InterruptedException {
    Duration timeout = options.getTimeout(DEFAULT_WAIT_TIMEOUT);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<String> printedLines = List.of();
    while (waits) {
      Optional<List<String>> lines =
          pollStatus(admin, /* format= */ "").map(PlacementText::formatSummary);
      if (lines.filter(List::isEmpty).isPresent()) {
        return;
      }
      if (lines.isPresent() && !lines.get().equals(printedLines)) {
        printedLines = lines.get();
        printedLines.forEach(this::printProgress);
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new PhasegateException(
            ErrorCode.TIMEOUT,
            "the moves continue after timeout=%dms; `phasegate status` shows them"
                .formatted(timeout.toMillis()));
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  @Command(
      name = "add",
      description = {
        "Makes running nodes members of their store, and moves a share of its replicas to them.",
        "For a member, it ends a drain, and publishes the address and zone of the cluster file."
      },
      footer = {"%nExample:", "  phasegate node add table-4 table-5 --wait"})
  static final class Add extends NodeMoveCommand {
    @Override
    void setAction(AdminCommand.Builder command) {
      ClusterConfig cluster = options.loadCluster();
      for (String nodeId : nodeIds) {
        ClusterNode node = ClusterNode.getNode(cluster, nodeId);
        if (node.kind() != NodeKind.TABLE && node.kind() != NodeKind.QUEUE) {
          throw new PhasegateException(
              ErrorCode.INVALID_ARGUMENT, "nodeId=" + nodeId + " is not a table or queue node");
        }
        command
            .getAddNodesBuilder()
            .addNodes(
                PlacementEntries.describeNode(
                    StoreKind.valueOf(node.kind().name()), node.config()));
      }
    }
  }

  @Command(
      name = "drain",
      description = {
        "Moves the replicas of nodes to the others, and then ends their membership.",
        "Stop a node only after that."
      },
      footer = {"%nExample:", "  phasegate node drain table-1 --wait"})
  static final class Drain extends NodeMoveCommand {
    @Override
    void setAction(AdminCommand.Builder command) {
      command.getDrainNodesBuilder().addAllNodeIds(nodeIds.stream().distinct().toList());
    }
  }
}
