package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a follower's state with the leader's snapshot. Confined to the group's loop. */
final class SnapshotInstaller {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotInstaller.class);

  /** The replica, which keeps voting during the download but not during the restore. */
  interface EngineOwner {
    void stopEngine();

    void restartEngine(int minimumTerm);

    void onFailure(Throwable error);
  }

  private final GroupContext group;
  private final StateApplier<?> applier;
  private final EngineOwner owner;
  private @Nullable SnapshotDownload runningDownload;
  private boolean restoring;
  private boolean cancelled;

  SnapshotInstaller(GroupContext group, StateApplier<?> applier, EngineOwner owner) {
    this.group = group;
    this.applier = applier;
    this.owner = owner;
  }

  boolean isRunning() {
    return runningDownload != null;
  }

  /** Returns whether the state is being replaced. The engine is restarted afterwards. */
  boolean isRestoring() {
    return restoring;
  }

  /** Ends any download soon. */
  void cancel() {
    cancelled = true;
    if (runningDownload != null) {
      runningDownload.cancel();
    }
  }

  /** Starts a download, unless one is running or the node has no permit left. */
  void installSnapshot(String leaderId) {
    if (isRunning() || !group.host().downloadPermits().tryAcquire()) {
      return;
    }
    SnapshotDownload download = new SnapshotDownload(group, leaderId);
    runningDownload = download;
    download
        .downloadFiles()
        .thenComposeAsync(
            manifest -> restoreSnapshot(download.getDirectory(), manifest), group.loop())
        .whenCompleteAsync(
            (unused, error) -> {
              if (error != null) {
                LOGGER.warn(
                    "Snapshot of group={} from leader={} failed: {}",
                    group.groupId(),
                    leaderId,
                    error.toString());
              }
              download.deleteFiles();
              runningDownload = null;
              group.host().downloadPermits().release();
            },
            group.loop());
  }

  private CompletableFuture<Void> restoreSnapshot(Path directory, SnapshotManifest manifest) {
    if (cancelled || manifest.getMinimumIndex() <= group.log().getCommitIndex()) {
      return CompletableFuture.completedFuture(null);
    }
    LOGGER.info(
        "Installing a snapshot of group={} at index={}",
        group.groupId(),
        manifest.getMinimumIndex());
    owner.stopEngine();
    restoring = true;
    return applier
        .restoreSnapshot(directory, manifest)
        .whenCompleteAsync(
            (unused, error) -> {
              restoring = false;
              if (error == null) {
                owner.restartEngine(manifest.getTerm());
              } else {
                owner.onFailure(error);
              }
            },
            group.loop());
  }
}
