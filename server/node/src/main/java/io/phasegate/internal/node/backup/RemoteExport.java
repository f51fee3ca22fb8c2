package io.phasegate.internal.node.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.consensus.BackupMethods;
import io.phasegate.internal.consensus.SnapshotCopier;
import io.phasegate.internal.consensus.SnapshotFiles;
import io.phasegate.internal.consensus.protocol.Chunk;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.ExportRequest;
import io.phasegate.internal.consensus.protocol.ExportStatus;
import io.phasegate.internal.consensus.protocol.GroupBackup;
import io.phasegate.internal.consensus.protocol.GroupExport;
import io.phasegate.internal.consensus.protocol.LogPosition;
import io.phasegate.internal.consensus.protocol.SnapshotFile;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The export of one group, on the node that led it when it was opened. Thread-safe. */
final class RemoteExport {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration KEEPALIVE_INTERVAL = BackupMethods.EXPORT_IDLE_TIMEOUT.dividedBy(4);

  /** The chunks of several groups share the command's link. */
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(15);

  private final ClusterCalls calls;
  private final ReplicaGroup group;
  private final ExportRequest request;
  private volatile @Nullable NodeConfig node;
  private volatile boolean closed;

  /** Guarded by this. */
  private final GroupBackup.Builder backup = GroupBackup.newBuilder();

  RemoteExport(ClusterCalls calls, ReplicaGroup group) {
    this.calls = calls;
    this.group = group;
    this.request =
        ExportRequest.newBuilder()
            .setGroupId(group.groupId())
            .setExportId(calls.environment().nextRandomLong())
            .build();
  }

  ReplicaGroup getGroup() {
    return group;
  }

  /** Returns the group's entry in the manifest, after {@link #downloadFiles}. */
  synchronized GroupBackup getBackup() {
    return backup.build();
  }

  /** Completes when the group's leader has written a snapshot. */
  CompletableFuture<?> createSnapshot() {
    return runUnlessClosed(() -> calls.findLeader(group).thenCompose(this::openExport))
        .thenRun(this::scheduleKeepalive)
        .thenCompose(unused -> waitUntilReady(request));
  }

  /** Completes when the node has added the log from the snapshot through {@code restorePoint}. */
  CompletableFuture<?> addLog(LogPosition restorePoint) {
    return waitUntilReady(request.toBuilder().setRestorePoint(restorePoint).build())
        .thenAccept(status -> recordExport(status.getExport()));
  }

  CompletableFuture<?> downloadFiles(BackupDirectory directory, Executor diskExecutor) {
    return CompletableFuture.completedFuture(getBackup().getExport().getSnapshot())
        .thenComposeAsync(
            snapshot ->
                new SnapshotCopier(
                        directory.disk(),
                        diskExecutor,
                        directory.getPath(group),
                        snapshot,
                        this::readChunk)
                    .copyFiles(),
            diskExecutor);
  }

  /** Fails the running step. The node deletes the export by itself if it misses the call. */
  CompletableFuture<?> close() {
    closed = true;
    NodeConfig source = node;
    return source == null
        ? CompletableFuture.allOf()
        : calls.callNode(source, BackupMethods.CLOSE_EXPORT, request, ClusterCalls.CALL_TIMEOUT);
  }

  private CompletableFuture<Empty> openExport(NodeConfig leader) {
    node = leader;
    return callSource(BackupMethods.OPEN_EXPORT, request, ClusterCalls.CALL_TIMEOUT);
  }

  private void scheduleKeepalive() {
    calls
        .environment()
        .schedule(
            KEEPALIVE_INTERVAL,
            () -> {
              if (!closed) {
                callSource(BackupMethods.POLL_EXPORT, request, ClusterCalls.CALL_TIMEOUT);
                scheduleKeepalive();
              }
            });
  }

  private CompletableFuture<ExportStatus> waitUntilReady(ExportRequest poll) {
    return runUnlessClosed(
            () -> callSource(BackupMethods.POLL_EXPORT, poll, ClusterCalls.CALL_TIMEOUT))
        .thenCompose(
            status ->
                status.getIsReady()
                    ? CompletableFuture.completedFuture(status)
                    : Futures.createDelay(calls.environment(), POLL_INTERVAL)
                        .thenCompose(unused -> waitUntilReady(poll)));
  }

  private synchronized void recordExport(GroupExport export) {
    backup.setExport(export);
    for (SnapshotFile file : export.getSnapshot().getFilesList()) {
      GroupBackup.FileChecksums.Builder checksums = backup.addFilesBuilder();
      for (long offset = 0; offset < file.getSize(); offset += SnapshotFiles.CHUNK_BYTES) {
        checksums.addChunkChecksums(0);
      }
    }
  }

  private CompletableFuture<Chunk> readChunk(ChunkRequest chunkRequest) {
    return runUnlessClosed(() -> callSource(BackupMethods.READ_CHUNK, chunkRequest, CHUNK_TIMEOUT))
        .thenApply(chunk -> recordChecksum(chunkRequest, chunk));
  }

  /** The manifest has the node's own checksums, so they also cover the command's write. */
  private synchronized Chunk recordChecksum(ChunkRequest chunkRequest, Chunk chunk) {
    if (!chunk.getData().isEmpty()) {
      backup
          .getFilesBuilder(chunkRequest.getFileIndex())
          .setChunkChecksums(
              Math.toIntExact(chunkRequest.getOffset() / SnapshotFiles.CHUNK_BYTES),
              chunk.getChecksum());
    }
    return chunk;
  }

  private <T> CompletableFuture<T> runUnlessClosed(Supplier<CompletableFuture<T>> step) {
    return calls.runWithRetries(
        () ->
            closed
                ? CompletableFuture.failedFuture(
                    new PhasegateException(ErrorCode.NOT_FOUND, "the export is closed"))
                : step.get());
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callSource(
      RpcMethod<Q, R> method, Q message, Duration timeout) {
    return calls.callNode(requireNonNull(node), method, message, timeout);
  }
}
