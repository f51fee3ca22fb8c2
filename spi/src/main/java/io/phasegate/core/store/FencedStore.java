package io.phasegate.core.store;

import io.phasegate.internal.spi.StagingRules;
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
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.ResumeShardRequest;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.SetStagingRequest;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import io.phasegate.protocol.VersionCounts;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The operations that the coordinator and the backfill need from a table, queue or cache.
 *
 * <p>A shard is the unit that holds a fence: a Raft group, a database, or one cache replica.
 * Methods are thread-safe and do not block. Each future completes within a bounded time, and fails
 * with a {@code PhasegateException}. Every operation is safe to repeat.
 */
public interface FencedStore extends AutoCloseable {
  int getShardCount();

  /**
   * Returns the IDs of the built-in nodes that hold {@code shard}; empty for an external server.
   */
  List<String> getNodeIds(int shard);

  /**
   * Returns whether a fence or a zero count on {@code shards} holds for the whole store: all shards
   * of a table or queue, and a majority of each replica group of a cache.
   */
  default boolean isQuorum(Set<Integer> shards) {
    return shards.size() == getShardCount();
  }

  /**
   * Tells the store which cluster and generation this process has, so that the operations without a
   * header refuse an external server of another. A node or application starts with an empty state,
   * after which only the cluster's first fence creates a schema.
   */
  default void adoptState(FleetState state) {}

  /**
   * Fails with the server's own error if {@code shard} cannot serve requests. The coordinator polls
   * it for {@code status}. Built-in nodes report their readiness instead.
   */
  default CompletableFuture<Empty> checkHealth(int shard) {
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  /**
   * Makes one round trip to the external server of {@code shard}. Every application calls it five
   * times a second during a forward step, which a failure blocks.
   */
  default CompletableFuture<Empty> checkLink(int shard) {
    return checkHealth(shard);
  }

  /** Records on an external server that a session runs but cannot reach the coordinator. */
  default CompletableFuture<Empty> announceSession(int shard, MemberIdentity identity) {
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  /** Removes and returns the sessions that {@link #announceSession} has recorded. */
  default CompletableFuture<List<MemberIdentity>> drainAnnouncedSessions(int shard) {
    return checkLink(shard).thenApply(unused -> List.of());
  }

  /**
   * Raises the fence to at least the request's state. After success no operation with a lower epoch
   * takes effect, including one that is in flight, and including after a restart or failover.
   */
  CompletableFuture<Empty> raiseFence(RaiseFenceRequest request);

  /**
   * Returns 0, or the epoch of a {@link #raiseFence} call on this object after which every shard
   * durably refuses the {@link #checkFence} of lower epochs. That call may still wait for
   * operations in flight. Only a table or queue whose fence can wait for long needs it.
   */
  default long getEnforcedEpoch() {
    return 0;
  }

  /**
   * Announces calls of {@link #checkFence}, which must then pass while the application's work,
   * which waits for them, holds all other resources of this store. Does not block.
   */
  default void prepareFenceChecks() {}

  /**
   * Fails like a fenced, linearizable read, and reads no record. Success renews the lease on a
   * cache group's primary, so only a table or a queue needs it.
   */
  default CompletableFuture<Empty> checkFence(CheckFenceRequest request) {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException(
            "the store cannot check the fence of shard=" + request.getShard()));
  }

  /**
   * Returns the fence, and whether the shard has found that it runs on older state. Such a shard is
   * suspended: it accepts {@link #raiseFence}, and refuses the other operations with UNAVAILABLE.
   * The coordinator polls each table and queue shard.
   */
  default CompletableFuture<RecoveryState> getRecoveryState(int shard) {
    return CompletableFuture.completedFuture(RecoveryState.getDefaultInstance());
  }

  /**
   * Precedes each poll, with the highest {@code standby_departure_count} of the shard's {@link
   * RecoveryState} in the coordinator's log. Only a store that reports that count needs it.
   */
  default void recordLoggedDeparture(int shard, long standbyDepartureCount) {}

  /**
   * Durably suspends a shard whose position shows that it has lost writes. Only a store that
   * reports a position needs it.
   */
  default CompletableFuture<Empty> suspendShard(int shard) {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException("the store cannot suspend shard=" + shard));
  }

  /**
   * Lets a shard serve whose {@link RecoveryState} had an unconfirmed start, and lacks no write.
   */
  default CompletableFuture<Empty> confirmStart(ConfirmStartRequest request) {
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  /**
   * Durably clears {@code has_unfinished_restore} in the {@link RecoveryState} of a shard, which
   * stays suspended. Only a store that reports an unfinished restore needs it.
   */
  default CompletableFuture<Empty> finishRestore(FinishRestoreRequest request) {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException(
            "the store reports no restore of shard=" + request.getShard()));
  }

  /**
   * Atomically and durably applies {@link FenceRules#resumeShard}, and ends the suspension. Fails
   * with FAILED_PRECONDITION if the shard has another recovery ID.
   */
  default CompletableFuture<Empty> resumeShard(ResumeShardRequest request) {
    return raiseFence(
        RaiseFenceRequest.newBuilder()
            .setShard(request.getShard())
            .setState(request.getFence())
            .build());
  }

  /** Counts a format's records by version. Zero is exact; a positive count may be an estimate. */
  CompletableFuture<VersionCounts> countVersions(CountVersionsRequest request);

  /** Atomically and durably applies {@link FenceRules#confirmProposal}. */
  CompletableFuture<ConfirmProposalResponse> confirmProposal(ConfirmProposalRequest request);

  /**
   * Atomically and durably applies {@link FenceRules#admitProcess} and returns the fence. A store
   * with no durable state refuses with FAILED_PRECONDITION.
   */
  CompletableFuture<FleetState> admitProcess(AdmitProcessRequest request);

  /** Returns the number of a shard's old records from which they are staged, if they ever are. */
  default OptionalLong getMinStagedRecordCount() {
    return OptionalLong.empty();
  }

  /**
   * Begins an empty staged copy, unless the shard has an equivalent one, or discards it. Changes no
   * record. Does nothing if {@link StagingRules#isPermitted} is false for the target, and discards
   * nothing after the switch.
   */
  default CompletableFuture<Empty> setStaging(SetStagingRequest request) {
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  /** Divides a range so that several workers can convert it. */
  CompletableFuture<SplitRangeResponse> splitRange(SplitRangeRequest request);

  /**
   * Returns the next records that need conversion. Fenced. A response can be empty before the range
   * is exhausted, and exceeds {@code max_bytes} by at most one record.
   */
  CompletableFuture<ScanResponse> scanRecords(ScanRequest request);

  /**
   * Replaces each record that still has its expected revision and version, and skips the others.
   * Fenced like any write. Keeps the revision, message ID, order, attempt count and TTL. Fails with
   * INVALID_ARGUMENT or LIMIT_EXCEEDED, and changes nothing, if the store cannot hold one of the
   * records. With a staging target, it adds the records to the staged copy instead.
   */
  CompletableFuture<ConvertResponse> convertRecords(ConvertRequest request);

  /** Returns one record of any version, for an operator. */
  CompletableFuture<InspectRecordResponse> inspectRecord(InspectRecordRequest request);

  /**
   * Replaces or discards a quarantined record. Fenced. A replaced row gets a new revision. Fails
   * with CONFLICT if the record does not have the expected revision.
   */
  CompletableFuture<Empty> repairRecord(RepairRecordRequest request);

  @Override
  void close();
}
