package io.phasegate.cli;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.Node;
import io.phasegate.internal.node.OwnerOnlyFiles;
import io.phasegate.internal.node.PidFile;
import io.phasegate.rpc.SystemEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "node",
    description = {
      "Runs one node of the cluster file in the foreground, until it is terminated.",
      "Its subcommands change and list the nodes of the built-in table and queue."
    },
    subcommands = {NodeMoveCommand.Add.class, NodeMoveCommand.Drain.class, NodeListCommand.class},
    footer = {"%nExample:", "  phasegate node table-1 --cluster cluster.yaml"})
final class NodeCommand implements Callable<Integer> {
  @Mixin private CommonOptions options;

  @Spec private CommandSpec spec;

  // Optional for the parser, which would otherwise require it before a subcommand.
  @Parameters(
      arity = "0..1",
      paramLabel = "NODE_ID",
      description = "The node's id in the cluster file.")
  private String nodeId = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodeId.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "Missing required parameter: 'NODE_ID'");
    }
    Logger logger = LoggerFactory.getLogger(NodeCommand.class);
    ClusterConfig cluster = options.loadCluster();
    ClusterNode clusterNode = ClusterNode.getNode(cluster, nodeId);
    try (PidFile pidFile = PidFile.acquire(cluster, nodeId)) {
      OwnerOnlyFiles.restrictNodeFiles(cluster, nodeId);
      Node node = Node.start(cluster, clusterNode, new SystemEnvironment());
      Runtime.getRuntime().addShutdownHook(new Thread(node::close));
      // Holds the lock until the process ends.
      throw node.monitorReadiness(
          reason -> {
            reason.ifPresentOrElse(
                text -> logger.info("nodeId={} is not ready: {}", nodeId, text),
                () ->
                    logger.info(
                        "nodeId={} is ready on address={}",
                        nodeId,
                        clusterNode.config().address()));
            try {
              pidFile.writeState(reason.orElse(PidFile.READY));
            } catch (UncheckedIOException e) {
              logger.warn("Writing the PID file of nodeId={} failed", nodeId, e);
            }
          });
    }
  }
}
