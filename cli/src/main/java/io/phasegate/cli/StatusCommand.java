package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.NodeKind;
import io.phasegate.internal.node.backup.RestoreSurvey;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.UnreadyNode;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.netty.NettyTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "status",
    description = "Shows each change's phase and progress, and what it is waiting for.",
    footer = {"%nExamples:", "  phasegate status", "  phasegate status cart --watch"})
final class StatusCommand extends OperatorCommand {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(1);

  @Parameters(
      arity = "0..1",
      paramLabel = "FORMAT",
      description = "Show only the changes of this format.")
  private String format = "";

  @Option(
      names = {"-w", "--watch"},
      description = "Refresh every second, until interrupted or until --timeout.")
  private boolean watch;

  @Override
  Duration getCallTimeout() {
    return watch ? REFRESH_INTERVAL.multipliedBy(3) : super.getCallTimeout();
  }

  @Override
  int runCommand(AdminClient admin) throws IOException, InterruptedException {
    if (watch) {
      return watchStatus(admin);
    }
    FleetStatus status;
    try {
      status = admin.getStatus(format).join();
    } catch (CompletionException e) {
      if (PhasegateException.from(e).isRetryable()) {
        printRestoreConflict(node -> true);
      }
      throw e;
    }
    printResult(status, StatusText.formatStatus(status, format));
    List<String> unreadyIds =
        status.getUnreadyNodesList().stream().map(UnreadyNode::getNodeId).toList();
    if (!unreadyIds.isEmpty()) {
      printRestoreConflict(
          node -> node.kind() == NodeKind.COORDINATOR || unreadyIds.contains(node.getId()));
    }
    return ExitCode.SUCCESS;
  }

  /** Asks the nodes themselves, because a node of another restore cannot reach the coordinator. */
  private void printRestoreConflict(Predicate<ClusterNode> nodeFilter) {
    ClusterConfig cluster = options.loadCluster();
    try (NettyTransport transport = NettyTransport.create(cluster, Role.OPERATOR, 1);
        ChannelPool channels = new ChannelPool(transport)) {
      transport.setIdentity(RestoreSurvey.OBSERVER_IDENTITY);
      RestoreSurvey.queryNodes(
              channels,
              ClusterNode.listNodes(cluster).stream()
                  .filter(node -> node.kind().isDurable() && nodeFilter.test(node))
                  .map(ClusterNode::config)
                  .toList(),
              SURVEY_TIMEOUT)
          .join()
          .describeConflict()
          .ifPresent(this::printProgress);
    }
  }

  private int watchStatus(AdminClient admin) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Duration timeout = options.getTimeout(Duration.ofNanos(Long.MAX_VALUE));
    while (true) {
      Optional<FleetStatus> status = pollStatus(admin, format);
      if (status.isPresent()) {
        clearScreen();
        printResult(status.get(), StatusText.formatStatus(status.get(), format));
      }
      if (REFRESH_INTERVAL.plusNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0) {
        return status.isPresent() ? ExitCode.SUCCESS : ExitCode.UNAVAILABLE;
      }
      Thread.sleep(REFRESH_INTERVAL.toMillis());
    }
  }
}
