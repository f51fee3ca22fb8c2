package io.phasegate.internal.store.driver;

import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.AdvanceWatermarksResponse;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.FenceDeliveriesResponse;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.ListOutboxRequest;
import io.phasegate.protocol.ListOutboxResponse;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.ListPendingWorkResponse;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.ListRowsResponse;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.LoadRowsResponse;
import io.phasegate.rpc.Role;
import java.util.Set;

/** The RPC methods of the built-in table. COMMIT and LOAD_ROWS use {@link Deduplication}. */
public final class TableMethods {
  public static final RpcMethod<GetRowRequest, GetRowResponse> GET_ROW =
      new RpcMethod<>(
          450,
          "table.getRow",
          GetRowRequest.parser(),
          GetRowResponse.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);
  public static final RpcMethod<CommitRequest, CommitResponse> COMMIT =
      new RpcMethod<>(
          451,
          "table.commit",
          CommitRequest.parser(),
          CommitResponse.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);
  public static final RpcMethod<FenceDeliveriesRequest, FenceDeliveriesResponse> FENCE_DELIVERIES =
      new RpcMethod<>(
          480,
          "table.fenceDeliveries",
          FenceDeliveriesRequest.parser(),
          FenceDeliveriesResponse.parser(),
          Priority.FOREGROUND,
          Set.of(Role.APPLICATION, Role.OPERATOR, Role.COORDINATOR));
  public static final RpcMethod<AdvanceWatermarksRequest, AdvanceWatermarksResponse>
      ADVANCE_WATERMARKS =
          new RpcMethod<>(
              453,
              "table.advanceWatermarks",
              AdvanceWatermarksRequest.parser(),
              AdvanceWatermarksResponse.parser(),
              Priority.FOREGROUND,
              StoreMethods.CLIENT_ROLES);
  public static final RpcMethod<ListPendingWorkRequest, ListPendingWorkResponse> LIST_PENDING_WORK =
      new RpcMethod<>(
          454,
          "table.listPendingWork",
          ListPendingWorkRequest.parser(),
          ListPendingWorkResponse.parser(),
          Priority.FOREGROUND,
          StoreMethods.CLIENT_ROLES);
  public static final RpcMethod<ListOutboxRequest, ListOutboxResponse> LIST_OUTBOX =
      new RpcMethod<>(
          455,
          "table.listOutbox",
          ListOutboxRequest.parser(),
          ListOutboxResponse.parser(),
          Priority.FOREGROUND,
          Set.of(Role.APPLICATION, Role.COORDINATOR, Role.OPERATOR));
  public static final RpcMethod<CompletePendingWorkRequest, Empty> COMPLETE_PENDING_WORK =
      new RpcMethod<>(
          456,
          "table.completePendingWork",
          CompletePendingWorkRequest.parser(),
          Empty.parser(),
          Priority.FOREGROUND,
          StoreMethods.CLIENT_ROLES);
  public static final RpcMethod<LoadRowsRequest, LoadRowsResponse> LOAD_ROWS =
      new RpcMethod<>(
          457,
          "table.loadRows",
          LoadRowsRequest.parser(),
          LoadRowsResponse.parser(),
          Priority.BACKGROUND,
          StoreMethods.DATA_ROLES);
  public static final RpcMethod<ListRowsRequest, ListRowsResponse> LIST_ROWS =
      new RpcMethod<>(
          458,
          "table.listRows",
          ListRowsRequest.parser(),
          ListRowsResponse.parser(),
          Priority.BACKGROUND,
          StoreMethods.DATA_ROLES);
  public static final RpcMethod<GetRowRequest, GetRowResponse> RESERVE_ROW =
      new RpcMethod<>(
          459,
          "table.reserveRow",
          GetRowRequest.parser(),
          GetRowResponse.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);
  public static final RpcMethod<GetRowRequest, Empty> RELEASE_ROW =
      new RpcMethod<>(
          460,
          "table.releaseRow",
          GetRowRequest.parser(),
          Empty.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);

  private TableMethods() {}
}
