package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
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
  private boolean running;

  SnapshotInstaller(GroupContext group, StateApplier<?> applier, EngineOwner owner) {
    this.group = group;
    this.applier = applier;
    this.owner = owner;
  }

  boolean isRunning() {
    return running;
  }

  /** Starts a download, unless one is running or the node has no permit left. */
  void installSnapshot(String leaderId) {
    if (running || !group.host().downloadPermits().tryAcquire()) {
      return;
    }
    running = true;
    SnapshotDownload download = new SnapshotDownload(group, leaderId);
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
              running = false;
              group.host().downloadPermits().release();
            },
            group.loop());
  }

  private CompletableFuture<Void> restoreSnapshot(Path directory, SnapshotManifest manifest) {
    if (manifest.getMinimumIndex() <= group.log().getCommitIndex()) {
      return CompletableFuture.completedFuture(null);
    }
    LOGGER.info(
        "Installing a snapshot of group={} at index={}",
        group.groupId(),
        manifest.getMinimumIndex());
    owner.stopEngine();
    return applier
        .restoreSnapshot(directory, manifest)
        .whenCompleteAsync(
            (unused, error) -> {
              if (error == null) {
                owner.restartEngine(manifest.getTerm());
              } else {
                owner.onFailure(error);
              }
            },
            group.loop());
  }
}
