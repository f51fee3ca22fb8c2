package io.phasegate.internal.store.driver;

import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ConfirmProposalResponse;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.InspectRecordResponse;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.RecoveryStateRequest;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import io.phasegate.protocol.VersionCounts;
import java.util.concurrent.CompletableFuture;

/**
 * Maps the operations of {@link FencedStore} to the RPC methods that every built-in store serves.
 */
public abstract class StoreDriver implements FencedStore {
  /** Calls an idempotent method on {@code shard}. */
  protected abstract <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      int shard, RpcMethod<Q, R> method, Q request);

  /** Returns the failure for a shard index that is out of range. */
  final <R> CompletableFuture<R> refuseShard(int shard) {
    return CompletableFuture.failedFuture(
        new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "shard=" + shard + " must be from 0 to below shardCount=" + getShardCount()));
  }

  @Override
  public CompletableFuture<Empty> raiseFence(RaiseFenceRequest request) {
    return call(request.getShard(), StoreMethods.RAISE_FENCE, request);
  }

  @Override
  public CompletableFuture<RecoveryState> getRecoveryState(int shard) {
    return call(
        shard,
        StoreMethods.GET_RECOVERY_STATE,
        RecoveryStateRequest.newBuilder().setShard(shard).build());
  }

  @Override
  public CompletableFuture<VersionCounts> countVersions(CountVersionsRequest request) {
    return call(request.getShard(), StoreMethods.COUNT_VERSIONS, request);
  }

  @Override
  public CompletableFuture<ConfirmProposalResponse> confirmProposal(
      ConfirmProposalRequest request) {
    return call(request.getShard(), StoreMethods.CONFIRM_PROPOSAL, request);
  }

  @Override
  public CompletableFuture<FleetState> admitProcess(AdmitProcessRequest request) {
    return call(request.getShard(), StoreMethods.ADMIT_PROCESS, request);
  }

  @Override
  public CompletableFuture<SplitRangeResponse> splitRange(SplitRangeRequest request) {
    return call(request.getShard(), StoreMethods.SPLIT_RANGE, request);
  }

  @Override
  public CompletableFuture<ScanResponse> scanRecords(ScanRequest request) {
    return call(request.getShard(), StoreMethods.SCAN_RECORDS, request);
  }

  @Override
  public CompletableFuture<ConvertResponse> convertRecords(ConvertRequest request) {
    return call(request.getShard(), StoreMethods.CONVERT_RECORDS, request);
  }

  @Override
  public CompletableFuture<InspectRecordResponse> inspectRecord(InspectRecordRequest request) {
    return call(request.getShard(), StoreMethods.INSPECT_RECORD, request);
  }

  @Override
  public CompletableFuture<Empty> repairRecord(RepairRecordRequest request) {
    return call(request.getShard(), StoreMethods.REPAIR_RECORD, request);
  }

  @Override
  public void close() {}
}
