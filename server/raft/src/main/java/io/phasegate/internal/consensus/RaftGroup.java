package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.internal.rpc.Priority;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * The local replica of one group. Thread-safe. Futures succeed on the group's loop. They fail with
 * a {@code PhasegateException}: NOT_LEADER, with the leader's node ID if known, or OVERLOADED. The
 * failure of a command that may still commit has an unknown outcome.
 */
public interface RaftGroup<R> {
  /**
   * Returns the result of {@code command} once it is durable on a majority and applied here.
   * Commands from one thread with one priority and origin are applied in order. Each priority has
   * its own limit of pending bytes, so application load cannot displace a CONTROL command.
   */
  CompletableFuture<R> proposeCommand(ByteString command, Priority priority, CommandOrigin origin);

  default CompletableFuture<R> proposeCommand(ByteString command, Priority priority) {
    return proposeCommand(command, priority, CommandOrigin.NONE);
  }

  /**
   * Stores {@code data} on the replicas, outside the log and the loop, and then proposes {@code
   * command} with the BACKGROUND priority. The state machine receives the data's location under the
   * unique {@code attachmentId}. Fails with LIMIT_EXCEEDED if a replica has too little disk space,
   * and with UNAVAILABLE if no majority stores the data.
   *
   * @param remainingBytes the expected size of this and the later attachments that are of use only
   *     together, or 0 if unknown. If those fit, a replica needs less free space
   */
  CompletableFuture<R> proposeWithAttachment(
      ByteString command, long attachmentId, ByteString data, long remainingBytes);

  /**
   * Runs {@code query} on the group's loop, on a state that includes every command acknowledged
   * before this call. Uses no clock and no disk; a majority confirms the leader's term. An
   * exception from {@code query} fails only its future.
   */
  <T> CompletableFuture<T> readLinearizable(Supplier<T> query);

  /**
   * Like {@link #readLinearizable}, but runs {@code query} while the peers are asked. It must have
   * no side effect: it can run on a deposed leader, whose result is discarded, and then run again.
   * It also runs again if the node has no memory to hold its result until the peers answer.
   *
   * @param getSize returns the bytes that a result holds
   */
  <T> CompletableFuture<T> readSpeculatively(Supplier<T> query, ToIntFunction<T> getSize);

  /** Like {@link #readLinearizable}, but asks no peer, so a deposed leader can answer. */
  <T> CompletableFuture<T> readUnconfirmed(Supplier<T> query);

  /** Returns whether the pending FOREGROUND commands need more than one entry. */
  boolean hasBacklog();

  /** Returns whether the FOREGROUND commands of {@code origin} are close to being refused. */
  boolean isCongested(CommandOrigin origin);

  /**
   * Throws DISK_FULL on the leader if full disks leave no majority with space. Call it before a
   * command that adds data; other commands use the disks' reserves.
   */
  void checkDiskSpace();

  /** Like {@link #checkDiskSpace}, but throws while the disks still have room for other writes. */
  void checkBackfillSpace();

  /** Returns the loop that applies entries. Other groups share it, so its tasks must be short. */
  EventLoop getLoop();

  /** Returns the last value passed to the {@link LeadershipListener}. */
  boolean isLeader();

  /**
   * Returns false from a restart of all replicas until {@link #confirmStart} on one of them. Such a
   * restart looks like a restore of all their disks. Thread-safe.
   */
  boolean isStartConfirmed();

  /** Notes that a witness outside the group has found its state current. Thread-safe. */
  void confirmStart();

  /** Returns the ID of the node that this replica believes to be the leader. */
  Optional<String> findLeaderNodeId();

  /** Returns why this replica is not a caught-up voter with a leader, or empty if it is. */
  Optional<String> findUnreadyReason();

  /** Returns how far this replica is in its placement. */
  ReplicaProgress getProgress();

  /** Returns the placement that this replica acts on. A peer may have passed it a newer one. */
  GroupPlacement getPlacement();
}
