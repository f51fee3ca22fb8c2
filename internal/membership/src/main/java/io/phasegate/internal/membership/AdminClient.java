package io.phasegate.internal.membership;

import com.google.protobuf.MessageLite;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.membership.backfill.BackfillMethods;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.AuditHistory;
import io.phasegate.internal.protocol.CanDeployResponse;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.HistoryRequest;
import io.phasegate.internal.protocol.MemberList;
import io.phasegate.internal.protocol.PlacementStatus;
import io.phasegate.internal.protocol.QuarantineRequest;
import io.phasegate.internal.protocol.QuarantineResponse;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.protocol.StatusRequest;
import io.phasegate.internal.protocol.StoreAction;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.LeaderClient;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends operator commands and linearizable queries to the coordinator's leader. Thread-safe. */
public final class AdminClient {
  private static final Duration PROBE_DELAY = Duration.ofSeconds(1);

  private final Environment environment;
  private final LeaderClient leader;
  private final String operator;
  private final Duration timeout;

  /**
   * Creates a client of the coordinator of {@code cluster}.
   *
   * @param operator the name that the audit log records
   * @param timeout the limit of each call, retries included
   */
  public AdminClient(
      Environment environment,
      ChannelPool channelPool,
      ClusterConfig cluster,
      String operator,
      Duration timeout) {
    this.environment = environment;
    this.leader = new LeaderClient(environment, channelPool, cluster.coordinator().nodes());
    this.operator = operator;
    this.timeout = timeout;
  }

  /** Completes when the command is in the log, which can be before its steps have run. */
  public CompletableFuture<AdminResult> executeCommand(AdminCommand.Builder command) {
    return call(
        AdminMethods.EXECUTE,
        command.setRequestId(environment.nextRandomLong()).setOperator(operator).build());
  }

  /** Completes when the audit log has {@code description}. */
  public CompletableFuture<AdminResult> recordStoreAction(String format, String description) {
    return executeCommand(
        AdminCommand.newBuilder()
            .setRecordStoreAction(
                StoreAction.newBuilder().setFormat(format).setDescription(description)));
  }

  /**
   * Returns the fleet's status with the changes of {@code format}, or all if it is empty. Fails
   * with NOT_ADMITTED if this build lacks the cluster version, because commands write with the
   * returned epoch.
   */
  public CompletableFuture<FleetStatus> getStatus(String format) {
    return call(AdminMethods.GET_STATUS, StatusRequest.newBuilder().setFormat(format).build())
        .thenApply(
            status -> {
              ClusterVersions.checkSupported(
                  status.getCommittedState(), environment.getClusterVersions());
              return status;
            });
  }

  /** Returns the placement of the built-in table and queue, with every node. */
  public CompletableFuture<List<PlacementStatus>> getPlacements() {
    return call(AdminMethods.GET_STATUS, StatusRequest.newBuilder().setIncludesNodes(true).build())
        .thenApply(FleetStatus::getPlacementsList);
  }

  public CompletableFuture<MemberList> listMembers() {
    return call(AdminMethods.LIST_MEMBERS, Empty.getDefaultInstance());
  }

  public CompletableFuture<AuditHistory> getHistory(HistoryRequest request) {
    return call(AdminMethods.GET_HISTORY, request);
  }

  /** Returns whether {@code build} would be admitted now. Changes nothing. */
  public CompletableFuture<CanDeployResponse> checkDeployment(ServiceBuild build) {
    return call(AdminMethods.CAN_DEPLOY, build);
  }

  /** Lets one attempt take the whole timeout, because a repeated repair finds no record. */
  public CompletableFuture<QuarantineResponse> manageQuarantine(QuarantineRequest request) {
    return leader.call(BackfillMethods.MANAGE_QUARANTINE, request, timeout, timeout);
  }

  /** Calls any idempotent method of the leader. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request) {
    return leader.call(method, request, PROBE_DELAY, timeout);
  }
}
