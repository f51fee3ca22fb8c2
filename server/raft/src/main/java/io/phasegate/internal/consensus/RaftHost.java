package io.phasegate.internal.consensus;

import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.consensus.log.SharedLog;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.runtime.Disk;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The Raft groups of one node, which keep their files under {@code raft/} in its data directory.
 * Call {@link #open}, {@link #addGroup} for every group, then {@link #start}. Groups can also be
 * added and removed later; see {@link LocalReplicas}.
 */
public interface RaftHost extends AutoCloseable {
  /**
   * Marks {@code dataDirectory} as that of a founding node of a new cluster. Without the mark, a
   * node with an empty directory waits to copy its groups from their other replicas. Has no effect
   * on a directory that holds a log.
   */
  static void bootstrapNode(Disk disk, Path dataDirectory) {
    SharedLog.bootstrapLog(disk, HostResources.getLogDirectory(dataDirectory));
  }

  /**
   * Marks {@code dataDirectory} as a copy. A group whose majority starts on copies begins a
   * recovery, as after a trusted disk.
   */
  static void markRestored(Disk disk, Path dataDirectory) {
    disk.openFile(HostResources.getRestoreMarkerFile(dataDirectory)).close();
  }

  static boolean isMarkedRestored(Disk disk, Path dataDirectory) {
    return disk.exists(HostResources.getRestoreMarkerFile(dataDirectory));
  }

  /** Reads the node's log and registers the replication methods in {@code context.handlers()}. */
  static RaftHost open(NodeContext context, Disk disk) {
    return open(context, disk, RaftOptions.DEFAULT);
  }

  static RaftHost open(NodeContext context, Disk disk, RaftOptions options) {
    return new ReplicaHost(context, disk, options);
  }

  /**
   * Adds the local replica of a group that never moves.
   *
   * @param replicas the group's nodes, this one included, with the preferred leader first
   */
  default <R> RaftGroup<R> addGroup(
      int groupId,
      List<NodeConfig> replicas,
      StateMachine<R> stateMachine,
      LeadershipListener listener) {
    return addGroup(groupId, GroupPlacements.createInitial(replicas), stateMachine, listener);
  }

  /**
   * Adds the replica that {@code placement} assigns to this node. {@code stateMachine} must hold no
   * state of another assignment.
   */
  <R> RaftGroup<R> addGroup(
      int groupId,
      GroupPlacement placement,
      StateMachine<R> stateMachine,
      LeadershipListener listener);

  /** Passes {@code placement} to an added group, which may have learned a newer one from a peer. */
  void updatePlacement(int groupId, GroupPlacement placement);

  /**
   * Removes a replica whose assignment {@code placement} has ended, and discards its log. Once the
   * result completes, the caller may close the state machine and add the group again.
   */
  CompletableFuture<Void> removeGroup(int groupId, GroupPlacement placement);

  /** Returns the lowest assignment ID with which an absent group may be added. */
  long getStoredAssignmentId(int groupId);

  boolean isStarted();

  /** Starts every group. Does not wait for an election. */
  void start();

  /** Returns the unready reason of the first voter that has one. */
  Optional<String> findUnreadyReason();

  /**
   * Runs {@code action} in each accepted {@code trust-disk}. The groups that the host has when its
   * result completes are trusted. Call before {@link #start}.
   */
  void setTrustAction(Supplier<CompletableFuture<?>> action);

  /** Returns whether this process has started on a copy, and no operator has trusted its disk. */
  boolean isRestoredWithoutTrust();

  /** Stops every group. Afterwards no state machine is called, so the caller may close them. */
  @Override
  void close();
}
