package io.phasegate.internal.node.backup;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.consensus.protocol.BackupManifest;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.ClusterVersion;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Copies a running cluster into a directory. The cluster stores nothing about a backup. */
public final class BackupDriver {
  /** The size of a disk executor that keeps up with the downloads. */
  public static final int DISK_THREAD_COUNT = 4;

  private static final int MAX_ATTEMPT_COUNT = 5;

  private final ClusterCalls calls;
  private final List<ReplicaGroup> groups;
  private final Executor diskExecutor;
  private final Consumer<String> progressListener;

  /**
   * Throws FAILED_PRECONDITION if the table or the queue of {@code cluster} is external.
   *
   * @param retryTimeout how long a failed step is repeated before the backup starts again
   */
  public BackupDriver(
      Environment environment,
      ChannelPool channels,
      ClusterConfig cluster,
      Duration retryTimeout,
      Executor diskExecutor,
      Consumer<String> progressListener) {
    AdminClient admin = new AdminClient(environment, channels, cluster, "backup", retryTimeout);
    this.calls = new ClusterCalls(environment, channels, admin, cluster, retryTimeout);
    this.groups = ReplicaGroup.listGroups(cluster);
    this.diskExecutor = diskExecutor;
    this.progressListener = progressListener;
  }

  /**
   * Completes when {@code directory}, which must be empty or absent, durably has every write that
   * was acknowledged before this call. A failure deletes the files that it has written.
   */
  public CompletableFuture<BackupManifest> createBackup(BackupDirectory directory) {
    return readState()
        .thenRunAsync(directory::claimEmptyDirectory, diskExecutor)
        .thenCompose(
            unused ->
                runAttempt(directory, 1)
                    .whenCompleteAsync(
                        (manifest, error) -> {
                          if (error != null) {
                            directory.deleteGroups(groups);
                          }
                        },
                        diskExecutor));
  }

  private CompletableFuture<BackupManifest> runAttempt(
      BackupDirectory directory, int attemptNumber) {
    return new BackupAttempt(calls, groups, progressListener)
        .downloadGroups(directory, diskExecutor)
        .thenCompose(
            manifest ->
                readState()
                    .thenApply(
                        state ->
                            manifest
                                .setCluster(state.getCluster())
                                .setClusterVersion(state.getClusterVersion())))
        .thenApplyAsync(directory::writeManifest, diskExecutor)
        .exceptionallyComposeAsync(
            error -> handleFailure(directory, attemptNumber, PhasegateException.from(error)),
            diskExecutor);
  }

  private CompletableFuture<BackupManifest> handleFailure(
      BackupDirectory directory, int attemptNumber, PhasegateException failure) {
    if (!failure.isRetryable() && failure.getCode() != ErrorCode.NOT_FOUND) {
      throw failure;
    }
    String reason = failure.getFailure().getMessage();
    if (attemptNumber == MAX_ATTEMPT_COUNT) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "the backup has failed after attemptCount=%d: %s".formatted(attemptNumber, reason));
    }
    progressListener.accept("Starting again: " + reason);
    directory.deleteGroups(groups);
    directory.claimEmptyDirectory();
    return runAttempt(directory, attemptNumber + 1);
  }

  private CompletableFuture<FleetState> readState() {
    return calls
        .admin()
        .getStatus("")
        .thenApply(FleetStatus::getCommittedState)
        .thenApply(this::checkState);
  }

  private FleetState checkState(FleetState state) {
    if (!ClusterVersion.ONLINE_BACKUP.isActive(state)) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "a backup needs clusterVersion=%d, but the cluster has %d; run `phasegate upgrade finalize` first"
              .formatted(ClusterVersion.ONLINE_BACKUP.getNumber(), state.getClusterVersion()));
    }
    Optional<String> mismatch =
        ClusterIdentities.findMismatch(
            state.getCluster(), ClusterIdentities.createIdentity(calls.cluster(), 0));
    if (mismatch.isPresent()) {
      throw new PhasegateException(
          ErrorCode.CLUSTER_MISMATCH, "the cluster file has " + mismatch.get());
    }
    return state;
  }
}
