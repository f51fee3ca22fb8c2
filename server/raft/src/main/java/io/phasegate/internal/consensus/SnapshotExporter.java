package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.Chunk;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.SnapshotFile;
import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import io.phasegate.internal.runtime.DiskFile;
import io.phasegate.protocol.ErrorCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Serves a leader's snapshots, at most one for each peer. Confined to the group's loop. */
final class SnapshotExporter {
  static final int CHUNK_BYTES = 1 << 20;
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
                unused -> builder.addAllFiles(listFiles(directory)).build(), host.backgroundPool())
            .thenApplyAsync(this::checkTerm, group.loop());
    exports.put(peerId, new Export(directory, manifest));
    exportedIndexes.put(peerId, applier.getAppliedIndex());
    return manifest;
  }

  CompletableFuture<Chunk> readChunk(ChunkRequest request) {
    Export export = exports.get(request.getGroup().getSenderId());
    if (export == null) {
      throw createNotFoundException(request);
    }
    export.idleTickCount = 0;
    return export.manifest.thenApplyAsync(
        manifest -> readFromFile(export.directory, manifest, request), host.backgroundPool());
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

  private List<SnapshotFile> listFiles(Path directory) {
    List<SnapshotFile> files = new ArrayList<>();
    for (String name : host.disk().listNames(directory)) {
      try (DiskFile file = host.disk().openFile(directory.resolve(name))) {
        files.add(SnapshotFile.newBuilder().setName(name).setSize(file.getSize()).build());
      }
    }
    return files;
  }

  private Chunk readFromFile(Path directory, SnapshotManifest manifest, ChunkRequest request) {
    if (request.getSnapshotId() != manifest.getSnapshotId()
        || Integer.compareUnsigned(request.getFileIndex(), manifest.getFilesCount()) >= 0) {
      throw createNotFoundException(request);
    }
    SnapshotFile file = manifest.getFiles(request.getFileIndex());
    if (Long.compareUnsigned(request.getOffset(), file.getSize()) > 0) {
      throw createNotFoundException(request);
    }
    try (DiskFile input = host.disk().openFile(directory.resolve(file.getName()))) {
      ByteString data = input.read(request.getOffset(), getChunkLength(file, request.getOffset()));
      return Chunk.newBuilder().setData(data).setChecksum(Checksums.computeCrc32c(data)).build();
    }
  }

  static int getChunkLength(SnapshotFile file, long offset) {
    return (int) Math.min(CHUNK_BYTES, file.getSize() - offset);
  }

  private void deleteFiles(Export export) {
    host.backgroundPool().execute(() -> host.disk().deleteRecursively(export.directory));
  }

  private static PhasegateException createNotFoundException(ChunkRequest request) {
    return new PhasegateException(
        ErrorCode.NOT_FOUND,
        "no chunk has snapshotId=%x, fileIndex=%d, offset=%d"
            .formatted(request.getSnapshotId(), request.getFileIndex(), request.getOffset()));
  }
}
