package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.internal.consensus.protocol.Chunk;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.SnapshotFile;
import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.runtime.DiskFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the files of a remote snapshot into a directory, with a few chunks in flight. */
public final class SnapshotCopier {
  private static final int STREAM_COUNT = 4;

  /** Regular syncs keep a large file's dirty pages from delaying the log's fsync. */
  private static final int SYNC_INTERVAL_BYTES = 8 * SnapshotFiles.CHUNK_BYTES;

  private final Disk disk;
  private final Executor diskExecutor;
  private final Path directory;
  private final SnapshotManifest manifest;
  private final Function<ChunkRequest, CompletableFuture<Chunk>> chunkReader;

  // The next chunk to request. Guarded by this.
  private int fileIndex;
  private long offset;

  public SnapshotCopier(
      Disk disk,
      Executor diskExecutor,
      Path directory,
      SnapshotManifest manifest,
      Function<ChunkRequest, CompletableFuture<Chunk>> chunkReader) {
    this.disk = disk;
    this.diskExecutor = diskExecutor;
    this.directory = directory;
    this.manifest = manifest;
    this.chunkReader = chunkReader;
  }

  /**
   * Completes with the manifest when every file is durable, or fails once no write is running. Call
   * it once, on the disk executor.
   */
  public CompletableFuture<SnapshotManifest> copyFiles() {
    disk.createDirectories(directory);
    CompletableFuture<?>[] streams = new CompletableFuture<?>[STREAM_COUNT];
    Arrays.setAll(streams, index -> copyChunks(new CompletableFuture<>()));
    return CompletableFuture.allOf(streams).thenApplyAsync(unused -> syncFiles(), diskExecutor);
  }

  /**
   * Copies chunks one after another until none is left, then completes and returns {@code done}.
   */
  private CompletableFuture<Void> copyChunks(CompletableFuture<Void> done) {
    ChunkRequest request = takeNextRequest();
    if (request == null) {
      done.complete(null);
      return done;
    }
    chunkReader
        .apply(request)
        .thenAcceptAsync(
            chunk ->
                writeChunk(manifest.getFiles(request.getFileIndex()), request.getOffset(), chunk),
            diskExecutor)
        .whenComplete(
            (unused, error) -> {
              if (error == null) {
                copyChunks(done);
              } else {
                done.completeExceptionally(error);
              }
            });
    return done;
  }

  private synchronized @Nullable ChunkRequest takeNextRequest() {
    if (fileIndex == manifest.getFilesCount()) {
      return null;
    }
    ChunkRequest request =
        ChunkRequest.newBuilder()
            .setSnapshotId(manifest.getSnapshotId())
            .setFileIndex(fileIndex)
            .setOffset(offset)
            .build();
    offset += SnapshotFiles.CHUNK_BYTES;
    if (offset >= manifest.getFiles(fileIndex).getSize()) {
      fileIndex++;
      offset = 0;
    }
    return request;
  }

  private void writeChunk(SnapshotFile file, long chunkOffset, Chunk chunk) {
    ByteString data = chunk.getData();
    if (data.size() != SnapshotFiles.getChunkLength(file, chunkOffset)
        || Checksums.computeCrc32c(data) != chunk.getChecksum()) {
      throw new IllegalStateException(
          "corrupt chunk of snapshot file=" + file.getName() + " at offset=" + chunkOffset);
    }
    try (DiskFile output = openFile(file)) {
      output.write(chunkOffset, data.asReadOnlyByteBuffer());
      if (chunkOffset > 0 && chunkOffset % SYNC_INTERVAL_BYTES == 0) {
        output.sync();
      }
    }
  }

  private SnapshotManifest syncFiles() {
    for (SnapshotFile file : manifest.getFilesList()) {
      try (DiskFile output = openFile(file)) {
        output.sync();
      }
    }
    return manifest;
  }

  private DiskFile openFile(SnapshotFile file) {
    return disk.openFile(SnapshotFiles.resolveFile(directory, file));
  }
}
