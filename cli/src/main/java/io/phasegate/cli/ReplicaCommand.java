package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.consensus.RaftMethods;
import io.phasegate.internal.consensus.protocol.TrustDiskRequest;
import io.phasegate.internal.consensus.protocol.TrustDiskResponse;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.http.AdminJson;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "replica",
    description = "Recovers the replicas of the coordinator, the table and the queue.",
    subcommands = {ReplicaCommand.TrustDisk.class, ReplicaCommand.FinishRestore.class})
final class ReplicaCommand {
  private static final String RISK =
      "Acknowledged writes that only the silent or emptied nodes held will be lost. Empty the data"
          + " directory of each silent node before it starts again.";

  private ReplicaCommand() {}

  @Command(
      name = "finish-restore",
      description = {
        "Resumes the restored table or queue shards, although the others were not restored.",
        "Run it after the last restore. It is not needed once all table and queue shards are restored."
      },
      footer = {"%nExample:", "  phasegate replica finish-restore"})
  static final class FinishRestore extends MutatingCommand {
    @Option(
        names = "--accept-data-loss",
        description =
            "Resume although only some table shards were restored. The steps that they have lost may not run again.")
    private boolean acceptsDataLoss;

    @Override
    void checkPreconditions(AdminClient admin) {
      if (!acceptsDataLoss) {
        callStores((environment, stores) -> checkTableIsWhole(stores));
      }
    }

    /** An intact shard knows a message as settled, so its step in a restored shard is skipped. */
    private static List<RecoveryState> checkTableIsWhole(Stores stores) {
      FencedStore table = stores.getAll().get(StoreKind.TABLE);
      if (table == null
          || table.getShardCount() == 1
          || stores.getAll().get(StoreKind.QUEUE) == null) {
        return List.of();
      }
      List<RecoveryState> states =
          Futures.collectResults(
                  IntStream.range(0, table.getShardCount())
                      .mapToObj(table::getRecoveryState)
                      .toList())
              .join();
      List<Integer> intactShards =
          IntStream.range(0, states.size())
              .filter(shard -> !states.get(shard).getSuspended())
              .boxed()
              .toList();
      if (!intactShards.isEmpty()
          && states.stream().anyMatch(RecoveryState::getHasUnfinishedRestore)) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "table shards=%s are not restored, so the steps that the other shards have lost may not run again; restore those too, or add --accept-data-loss"
                .formatted(intactShards));
      }
      return states;
    }

    @Override
    void setAction(AdminCommand.Builder command) {
      command.setFinishRestore(Empty.getDefaultInstance());
    }
  }

  @Command(
      name = "trust-disk",
      description = {
        "Lets a restarted node's replicas proceed without the peers that they wait for.",
        "Prefer to start or replace those peers. The node records this command in raft/audit.log.",
        RISK
      },
      footer = {
        "%nExample:",
        "  phasegate replica trust-disk table-2 --reason 'table-1 is lost' --accept-data-loss"
      })
  static final class TrustDisk implements Callable<Integer> {
    @Mixin private CommonOptions options;
    @Spec private CommandSpec spec;

    @Parameters(paramLabel = "NODE_ID", description = "The waiting node's id in the cluster file.")
    private String nodeId;

    @Option(names = "--reason", paramLabel = "TEXT", description = "The reason, for the audit log.")
    private String reason = "not given";

    @Option(names = "--accept-data-loss", description = "Confirm the risk. Required.")
    private boolean dataLossAccepted;

    @Option(
        names = "--start-empty",
        description =
            "Start the table or queue shards of which no copy remains with no data. Every node of the store must run.")
    private boolean startsEmpty;

    @Override
    public Integer call() {
      ClusterConfig cluster = options.loadCluster();
      ClusterNode node = ClusterNode.getNode(cluster, nodeId);
      if (!node.kind().isDurable()) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "nodeId="
                + nodeId
                + " is a "
                + node.kind().getSectionName()
                + " node, which has no log");
      }
      if (!dataLossAccepted) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION, RISK + " To proceed, add --accept-data-loss.");
      }
      TrustDiskRequest request =
          TrustDiskRequest.newBuilder()
              .setOperator(System.getProperty("user.name"))
              .setReason(reason)
              .setStartsEmpty(startsEmpty)
              .build();
      Duration timeout = options.getTimeout(OperatorCommand.DEFAULT_CALL_TIMEOUT);
      try (Transport transport = NettyTransport.create(cluster, Role.OPERATOR, 1);
          RpcChannel channel = transport.openChannel(node.config().address())) {
        if (startsEmpty) {
          EmptyStartCheck.checkStore(transport, cluster, nodeId, timeout);
        }
        printResponse(channel.call(RaftMethods.TRUST_DISK, request, timeout).join());
      }
      return ExitCode.SUCCESS;
    }

    private void printResponse(TrustDiskResponse response) {
      PrintWriter output = spec.commandLine().getOut();
      if (options.isJson()) {
        output.println(AdminJson.toJson(response));
      } else if (response.getGroupIdsCount() == 0) {
        output.println("No change: no replica on node=" + nodeId + " is waiting.");
      } else {
        output.println(
            "Trusted the disk of node=%s for groups=%s. %s"
                .formatted(nodeId, response.getGroupIdsList(), RISK));
      }
      output.flush();
    }
  }
}
