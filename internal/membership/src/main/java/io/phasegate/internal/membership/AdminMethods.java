package io.phasegate.internal.membership;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.AuditHistory;
import io.phasegate.internal.protocol.CanDeployResponse;
import io.phasegate.internal.protocol.DiscardCheck;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.HistoryRequest;
import io.phasegate.internal.protocol.MemberList;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.protocol.StatusRequest;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.rpc.Role;
import java.util.Set;

/** The RPC methods of {@code admin.proto}. */
public final class AdminMethods {
  private static final Set<Role> QUERY_ROLES = Set.of(Role.OPERATOR, Role.COORDINATOR);

  public static final RpcMethod<AdminCommand, AdminResult> EXECUTE =
      new RpcMethod<>(
          300,
          "admin.execute",
          AdminCommand.parser(),
          AdminResult.parser(),
          Priority.CONTROL,
          Set.of(Role.OPERATOR));

  public static final RpcMethod<StatusRequest, FleetStatus> GET_STATUS =
      new RpcMethod<>(
          301,
          "admin.getStatus",
          StatusRequest.parser(),
          FleetStatus.parser(),
          Priority.CONTROL,
          QUERY_ROLES);

  public static final RpcMethod<Empty, MemberList> LIST_MEMBERS =
      new RpcMethod<>(
          302,
          "admin.listMembers",
          Empty.parser(),
          MemberList.parser(),
          Priority.CONTROL,
          QUERY_ROLES);

  public static final RpcMethod<HistoryRequest, AuditHistory> GET_HISTORY =
      new RpcMethod<>(
          303,
          "admin.getHistory",
          HistoryRequest.parser(),
          AuditHistory.parser(),
          Priority.CONTROL,
          QUERY_ROLES);

  public static final RpcMethod<ServiceBuild, CanDeployResponse> CAN_DEPLOY =
      new RpcMethod<>(
          304,
          "admin.canDeploy",
          ServiceBuild.parser(),
          CanDeployResponse.parser(),
          Priority.CONTROL,
          QUERY_ROLES);

  public static final RpcMethod<DiscardCheck, DiscardCheck> CHECK_DISCARD =
      new RpcMethod<>(
          305,
          "admin.checkDiscard",
          DiscardCheck.parser(),
          DiscardCheck.parser(),
          Priority.CONTROL,
          Set.of(Role.OPERATOR));

  private AdminMethods() {}
}
