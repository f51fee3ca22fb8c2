package io.phasegate.internal.store.replicated;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FinishRestoreRequest;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.RecoveryStateRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ResumeShardRequest;
import io.phasegate.protocol.ShardControlState;
import io.phasegate.protocol.SuspendShardRequest;
import org.jspecify.annotations.Nullable;

/**
 * Suspends a shard from its log's first entry after a trusted disk, or at the coordinator's
 * request, until the coordinator resumes it. Its fence and its counters may be below values that
 * other stores and clients have seen.
 */
final class RecoveryOperations {
  private static final String RESTORE_REASON =
      "the shard was restored to older state; if the cluster's other table and queue shards are"
          + " not to be restored, run `phasegate replica finish-restore`";

  private static final String SUSPENSION_REASON =
      "the shard was recovered from older state, and waits for the coordinator to resume it";

  static final String UNCONFIRMED_REASON =
      "all replicas of the shard have restarted, and it waits for the coordinator to rule out a restore";

  private RecoveryOperations() {}

  /**
   * Throws UNAVAILABLE if {@code replica} awaits a confirmation, unless {@code request} is part of
   * a recovery.
   */
  static void checkConfirmed(ShardReplica replica, MessageLite request) {
    if (replica.isAwaitingConfirmation()
        && !isRecoveryRequest(request)
        && !(request instanceof SuspendShardRequest)) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          replica.stateMachine().isSuspended()
              ? replica.stateMachine().describeSuspension()
              : UNCONFIRMED_REASON);
    }
  }

  /** Runs before a request is logged. A follower's fence can be of any age. */
  static void checkLineage(ShardReplica replica, @Nullable RequestHeader header) {
    if (header != null && header.getLineageId() != 0 && replica.group().isLeader()) {
      FenceRules.checkLineage(replica.stateMachine().getFence(), header);
    }
  }

  static String describeSuspension(ShardState state) {
    return state.hasUnfinishedRestore() ? RESTORE_REASON : SUSPENSION_REASON;
  }

  private static boolean isRecoveryRequest(MessageLite request) {
    return request instanceof RaiseFenceRequest
        || request instanceof RecoveryStateRequest
        || request instanceof FinishRestoreRequest
        || request instanceof ResumeShardRequest;
  }

  /** Throws UNAVAILABLE if the shard is suspended, unless {@code request} is part of a recovery. */
  static void checkServing(ShardTransaction transaction, Message request) {
    if (transaction.getState().isSuspended() && !isRecoveryRequest(request)) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, describeSuspension(transaction.getState()));
    }
  }

  static RecoveryState getRecoveryState(ShardTransaction transaction, ShardReplica replica) {
    return RecoveryState.newBuilder()
        .setUnconfirmedStartId(replica.isAwaitingConfirmation() ? replica.clockId() : 0)
        .setFence(transaction.getFence())
        .setSuspended(transaction.getState().isSuspended())
        .setHasUnfinishedRestore(transaction.getState().hasUnfinishedRestore())
        .setRecoveryId(transaction.getState().getRecoveryId())
        .setPosition(transaction.getState().getWritePosition())
        .build();
  }

  static Empty suspendShard(ShardTransaction transaction) {
    ShardControlState.Builder control = transaction.getControl().toBuilder().setSuspended(true);
    if (control.getFence().getEpoch() == 0) {
      // The shard runs on empty disks, and not on a backup.
      control.setFinishedRestoreId(transaction.getState().getRecoveryId());
    }
    transaction.setControl(control.build());
    return Empty.getDefaultInstance();
  }

  static Empty finishRestore(ShardTransaction transaction, FinishRestoreRequest request) {
    checkRecoveryId(transaction, request.getRecoveryId());
    // A late repetition must not cover a later suspension.
    if (transaction.getState().hasUnfinishedRestore()) {
      transaction.setControl(
          transaction.getControl().toBuilder()
              .setFinishedRestoreId(request.getRecoveryId())
              .build());
    }
    return Empty.getDefaultInstance();
  }

  static Empty resumeShard(ShardTransaction transaction, ResumeShardRequest request) {
    checkRecoveryId(transaction, request.getRecoveryId());
    transaction.setControl(
        FenceRules.resumeShard(transaction.getControl(), request).toBuilder()
            .clearFinishedRestoreId()
            .build());
    return Empty.getDefaultInstance();
  }

  private static void checkRecoveryId(ShardTransaction transaction, long requestedId) {
    int recoveryId = transaction.getState().getRecoveryId();
    if (requestedId != recoveryId) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "recoveryId=%d is not the shard's recoveryId=%d".formatted(requestedId, recoveryId));
    }
  }
}
