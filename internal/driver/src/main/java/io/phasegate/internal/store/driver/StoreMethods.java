package io.phasegate.internal.store.driver;

import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.CheckFenceRequest;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ConfirmProposalResponse;
import io.phasegate.protocol.ConfirmStartRequest;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FinishRestoreRequest;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.InspectRecordResponse;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.RecoveryStateRequest;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.ResumeShardRequest;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.SetStagingRequest;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import io.phasegate.protocol.SuspendShardRequest;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.rpc.Role;
import java.util.Set;

/** The RPC methods of {@code FencedStore}, which every built-in store serves. */
public final class StoreMethods {
  /** The roles that may read and write records. */
  public static final Set<Role> DATA_ROLES = Set.of(Role.APPLICATION, Role.OPERATOR);

  /** No store calls another, so these include no role of a store node. */
  public static final Set<Role> CLIENT_ROLES =
      Set.of(Role.APPLICATION, Role.OPERATOR, Role.COORDINATOR);

  private static final Set<Role> REPAIR_ROLES = Set.of(Role.COORDINATOR, Role.OPERATOR);

  public static final RpcMethod<RaiseFenceRequest, Empty> RAISE_FENCE =
      new RpcMethod<>(
          400,
          "store.raiseFence",
          RaiseFenceRequest.parser(),
          Empty.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));
  public static final RpcMethod<CountVersionsRequest, VersionCounts> COUNT_VERSIONS =
      new RpcMethod<>(
          401,
          "store.countVersions",
          CountVersionsRequest.parser(),
          VersionCounts.parser(),
          Priority.CONTROL,
          CLIENT_ROLES);
  public static final RpcMethod<ConfirmProposalRequest, ConfirmProposalResponse> CONFIRM_PROPOSAL =
      new RpcMethod<>(
          402,
          "store.confirmProposal",
          ConfirmProposalRequest.parser(),
          ConfirmProposalResponse.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));
  public static final RpcMethod<AdmitProcessRequest, FleetState> ADMIT_PROCESS =
      new RpcMethod<>(
          403,
          "store.admitProcess",
          AdmitProcessRequest.parser(),
          FleetState.parser(),
          Priority.FOREGROUND,
          DATA_ROLES);
  public static final RpcMethod<SplitRangeRequest, SplitRangeResponse> SPLIT_RANGE =
      new RpcMethod<>(
          404,
          "store.splitRange",
          SplitRangeRequest.parser(),
          SplitRangeResponse.parser(),
          Priority.CONTROL,
          CLIENT_ROLES);
  public static final RpcMethod<ScanRequest, ScanResponse> SCAN_RECORDS =
      new RpcMethod<>(
              405,
              "store.scanRecords",
              ScanRequest.parser(),
              ScanResponse.parser(),
              Priority.BACKGROUND,
              DATA_ROLES)
          .withRelayBypass();
  public static final RpcMethod<ConvertRequest, ConvertResponse> CONVERT_RECORDS =
      new RpcMethod<>(
              406,
              "store.convertRecords",
              ConvertRequest.parser(),
              ConvertResponse.parser(),
              Priority.BACKGROUND,
              DATA_ROLES)
          .withRelayBypass();
  public static final RpcMethod<InspectRecordRequest, InspectRecordResponse> INSPECT_RECORD =
      new RpcMethod<>(
          407,
          "store.inspectRecord",
          InspectRecordRequest.parser(),
          InspectRecordResponse.parser(),
          Priority.FOREGROUND,
          REPAIR_ROLES);
  public static final RpcMethod<RepairRecordRequest, Empty> REPAIR_RECORD =
      new RpcMethod<>(
          408,
          "store.repairRecord",
          RepairRecordRequest.parser(),
          Empty.parser(),
          Priority.FOREGROUND,
          REPAIR_ROLES);

  public static final RpcMethod<RecoveryStateRequest, RecoveryState> GET_RECOVERY_STATE =
      new RpcMethod<>(
          418,
          "store.getRecoveryState",
          RecoveryStateRequest.parser(),
          RecoveryState.parser(),
          Priority.CONTROL,
          CLIENT_ROLES);

  public static final RpcMethod<ResumeShardRequest, Empty> RESUME_SHARD =
      new RpcMethod<>(
          419,
          "store.resumeShard",
          ResumeShardRequest.parser(),
          Empty.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));

  public static final RpcMethod<SetStagingRequest, Empty> SET_STAGING =
      new RpcMethod<>(
          409,
          "store.setStaging",
          SetStagingRequest.parser(),
          Empty.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));

  public static final RpcMethod<SuspendShardRequest, Empty> SUSPEND_SHARD =
      new RpcMethod<>(
          417,
          "store.suspendShard",
          SuspendShardRequest.parser(),
          Empty.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));

  public static final RpcMethod<ConfirmStartRequest, Empty> CONFIRM_START =
      new RpcMethod<>(
          416,
          "store.confirmStart",
          ConfirmStartRequest.parser(),
          Empty.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));

  public static final RpcMethod<FinishRestoreRequest, Empty> FINISH_RESTORE =
      new RpcMethod<>(
          410,
          "store.finishRestore",
          FinishRestoreRequest.parser(),
          Empty.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));

  public static final RpcMethod<CheckFenceRequest, Empty> CHECK_FENCE =
      new RpcMethod<>(
          415,
          "store.checkFence",
          CheckFenceRequest.parser(),
          Empty.parser(),
          Priority.CONTROL,
          CLIENT_ROLES);

  private StoreMethods() {}
}
