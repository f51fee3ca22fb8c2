package io.phasegate.internal.consensus;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.Chunk;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import io.phasegate.protocol.ErrorCode;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Serves a leader's snapshots, at most one for each peer. Confined to the group's loop. */
final class SnapshotExporter {
  private static final int MAX_IDLE_TICKS = 100;

  private static final class Export {
    final Path directory;
    final CompletableFuture<SnapshotManifest> manifest;
    int idleTickCount;

    Export(Path directory, CompletableFuture<SnapshotManifest> manifest) {
      this.directory = directory;
      this.manifest = manifest;
    }
  }

  private final GroupContext group;
  private final HostResources host;
  private final StateApplier<?> applier;
  private final Map<String, Export> exports = new TreeMap<>();
  private final Map<String, Long> exportedIndexes = new TreeMap<>();

  SnapshotExporter(GroupContext group, StateApplier<?> applier) {
    this.group = group;
    this.host = group.host();
    this.applier = applier;
  }

  /** Returns the index from which {@code peerId} continues after its latest snapshot, or 0. */
  long getExportedIndex(String peerId) {
    return exportedIndexes.getOrDefault(peerId, 0L);
  }

  /** Creates a snapshot for {@code peerId}, or returns the one that is being created. */
  CompletableFuture<SnapshotManifest> openSnapshot(String peerId) {
    Export previous = exports.get(peerId);
    if (previous != null && !previous.manifest.isDone()) {
      return previous.manifest;
    } else if (previous != null) {
      deleteFiles(previous);
    }
    SnapshotManifest.Builder builder =
        SnapshotManifest.newBuilder()
            .setSnapshotId(host.environment().nextRandomLong())
            .setTerm(getAppliedTerm())
            .setMinimumIndex(applier.getAppliedIndex());
    Path directory =
        host.getTransferDirectory().resolve("export-" + Long.toHexString(builder.getSnapshotId()));
    CompletableFuture<SnapshotManifest> manifest =
        applier
            .writeSnapshot(directory)
            .thenApplyAsync(
                unused ->
                    builder.addAllFiles(SnapshotFiles.listFiles(host.disk(), directory)).build(),
                host.backgroundPool())
            .thenApplyAsync(this::checkTerm, group.loop());
    exports.put(peerId, new Export(directory, manifest));
    exportedIndexes.put(peerId, applier.getAppliedIndex());
    return manifest;
  }

  CompletableFuture<Chunk> readChunk(ChunkRequest request) {
    Export export = exports.get(request.getGroup().getSenderId());
    if (export == null) {
      throw SnapshotFiles.createNotFoundException(request);
    }
    export.idleTickCount = 0;
    return export.manifest.thenApplyAsync(
        manifest -> SnapshotFiles.readChunk(host.disk(), export.directory, manifest, request),
        host.backgroundPool());
  }

  /** Deletes the snapshots that their peers have stopped reading. */
  void handleTick() {
    exports
        .values()
        .removeIf(
            export -> {
              boolean expired = export.manifest.isDone() && ++export.idleTickCount > MAX_IDLE_TICKS;
              if (expired) {
                deleteFiles(export);
              }
              return expired;
            });
  }

  /** Deletes each snapshot once it has been created. */
  void deleteSnapshots() {
    exports
        .values()
        .forEach(export -> export.manifest.whenComplete((manifest, error) -> deleteFiles(export)));
    exports.clear();
  }

  /** The snapshot's last entry has a known term only if no other term began while it was made. */
  private SnapshotManifest checkTerm(SnapshotManifest manifest) {
    if (manifest.getTerm() != getAppliedTerm()) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "term=" + manifest.getTerm() + " ended during the snapshot");
    }
    return manifest;
  }

  private int getAppliedTerm() {
    return group.log().getTerm(applier.getAppliedIndex());
  }

  private void deleteFiles(Export export) {
    host.backgroundPool().execute(() -> host.disk().deleteRecursively(export.directory));
  }
}
