package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.Chunk;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.SnapshotFile;
import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.runtime.DiskFile;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Copies one snapshot from the leader into a directory, with a few chunks in flight. */
final class SnapshotDownload {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_ATTEMPTS = 12;
  private static final int STREAM_COUNT = 4;

  /** Long enough for a ping of a running leader to arrive. */
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(300);

  /** Regular syncs keep a large file's dirty pages from delaying the log's fsync. */
  private static final int SYNC_INTERVAL_BYTES = 8 * SnapshotExporter.CHUNK_BYTES;

  private final GroupContext group;
  private final HostResources host;
  private final String leaderId;
  private final RpcChannel channel;
  private final Path directory;

  // The next chunk to request. Guarded by this.
  private int fileIndex;
  private long offset;

  private volatile boolean cancelled;

  SnapshotDownload(GroupContext group, String leaderId) {
    this.group = group;
    this.host = group.host();
    this.leaderId = leaderId;
    this.channel = host.snapshotChannels().getChannel(group.getAddress(leaderId));
    this.directory =
        host.getTransferDirectory()
            .resolve("download-" + Long.toHexString(host.environment().nextRandomLong()));
  }

  Path getDirectory() {
    return directory;
  }

  /** Completes when every file is durable in {@link #getDirectory()}. */
  CompletableFuture<SnapshotManifest> downloadFiles() {
    return callLeader(RaftMethods.OPEN_SNAPSHOT, group.createRequest(), MAX_ATTEMPTS)
        .thenComposeAsync(
            manifest -> {
              host.disk().createDirectories(directory);
              CompletableFuture<?>[] streams = new CompletableFuture<?>[STREAM_COUNT];
              Arrays.setAll(streams, index -> copyChunks(manifest, new CompletableFuture<>()));
              return CompletableFuture.allOf(streams)
                  .thenApplyAsync(unused -> syncFiles(manifest), host.backgroundPool());
            },
            host.backgroundPool());
  }

  /** Fails the download once the chunks in flight have arrived. */
  void cancel() {
    cancelled = true;
  }

  void deleteFiles() {
    host.backgroundPool().execute(() -> host.disk().deleteRecursively(directory));
  }

  /**
   * Copies chunks one after another until none is left, then completes and returns {@code done}.
   */
  private CompletableFuture<Void> copyChunks(
      SnapshotManifest manifest, CompletableFuture<Void> done) {
    ChunkRequest request = takeNextRequest(manifest);
    if (request == null) {
      done.complete(null);
      return done;
    }
    waitForRateLimit(manifest, request)
        .thenCompose(unused -> readChunk(request, MAX_ATTEMPTS))
        .thenAcceptAsync(
            chunk ->
                writeChunk(manifest.getFiles(request.getFileIndex()), request.getOffset(), chunk),
            host.backgroundPool())
        .whenComplete(
            (unused, error) -> {
              if (error == null) {
                copyChunks(manifest, done);
              } else {
                done.completeExceptionally(error);
              }
            });
    return done;
  }

  /** A voter is not limited, because its group has less redundancy until it has caught up. */
  private CompletableFuture<Void> waitForRateLimit(
      SnapshotManifest manifest, ChunkRequest request) {
    int byteCount =
        SnapshotExporter.getChunkLength(
            manifest.getFiles(request.getFileIndex()), request.getOffset());
    Duration delay =
        group.isVoter()
            ? Duration.ZERO
            : host.transferLimiter()
                .reserveBytes(byteCount, host.environment().getMonotonicNanos());
    return delay.isZero()
        ? CompletableFuture.completedFuture(null)
        : Futures.createDelay(host.environment(), delay);
  }

  private synchronized @Nullable ChunkRequest takeNextRequest(SnapshotManifest manifest) {
    if (fileIndex == manifest.getFilesCount()) {
      return null;
    }
    ChunkRequest request =
        ChunkRequest.newBuilder()
            .setGroup(group.createRequest())
            .setSnapshotId(manifest.getSnapshotId())
            .setFileIndex(fileIndex)
            .setOffset(offset)
            .build();
    offset += SnapshotExporter.CHUNK_BYTES;
    if (offset >= manifest.getFiles(fileIndex).getSize()) {
      fileIndex++;
      offset = 0;
    }
    return request;
  }

  /** Repeats {@code request} after a disconnection, which so does not restart the download. */
  private CompletableFuture<Chunk> readChunk(ChunkRequest request, int attemptCount) {
    return callLeader(RaftMethods.READ_CHUNK, request, MAX_ATTEMPTS)
        .exceptionallyCompose(
            error ->
                attemptCount > 1
                        && PhasegateException.from(error).getCode() == ErrorCode.UNAVAILABLE
                    ? Futures.createDelay(host.environment(), RECONNECT_DELAY)
                        .thenCompose(
                            unused ->
                                host.peerMonitor().isSuspected(leaderId)
                                    ? CompletableFuture.failedFuture(error)
                                    : readChunk(request, attemptCount - 1))
                    : CompletableFuture.failedFuture(error));
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
      RpcMethod<Q, R> method, Q request, int attemptCount) {
    if (cancelled) {
      return CompletableFuture.failedFuture(new CancellationException("the replica was removed"));
    }
    return channel
        .call(method, request, CALL_TIMEOUT)
        .exceptionallyCompose(
            error ->
                attemptCount > 1
                        && PhasegateException.from(error).getCode() == ErrorCode.TIMEOUT
                        && !host.peerMonitor().isSuspected(leaderId)
                    ? callLeader(method, request, attemptCount - 1)
                    : CompletableFuture.failedFuture(error));
  }

  private void writeChunk(SnapshotFile file, long chunkOffset, Chunk chunk) {
    ByteString data = chunk.getData();
    if (data.size() != SnapshotExporter.getChunkLength(file, chunkOffset)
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

  private SnapshotManifest syncFiles(SnapshotManifest manifest) {
    for (SnapshotFile file : manifest.getFilesList()) {
      try (DiskFile output = openFile(file)) {
        output.sync();
      }
    }
    return manifest;
  }

  private DiskFile openFile(SnapshotFile file) {
    if (!file.getName().matches("\\w[\\w.-]*")) {
      throw new IllegalArgumentException("snapshot has an invalid fileName=" + file.getName());
    }
    return host.disk().openFile(directory.resolve(file.getName()));
  }
}
