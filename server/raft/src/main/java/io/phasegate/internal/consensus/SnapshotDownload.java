package io.phasegate.internal.consensus;

import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.Chunk;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** Copies one snapshot from the leader into a directory. */
final class SnapshotDownload {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_ATTEMPTS = 12;

  /** Long enough for a ping of a running leader to arrive. */
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(300);

  private final GroupContext group;
  private final HostResources host;
  private final String leaderId;
  private final RpcChannel channel;
  private final Path directory;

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
            manifest ->
                new SnapshotCopier(
                        host.disk(),
                        host.backgroundPool(),
                        directory,
                        manifest,
                        request -> fetchChunk(manifest, request))
                    .copyFiles(),
            host.backgroundPool());
  }

  /** Fails the download once the chunks in flight have arrived. */
  void cancel() {
    cancelled = true;
  }

  void deleteFiles() {
    host.backgroundPool().execute(() -> host.disk().deleteRecursively(directory));
  }

  private CompletableFuture<Chunk> fetchChunk(SnapshotManifest manifest, ChunkRequest request) {
    ChunkRequest groupRequest = request.toBuilder().setGroup(group.createRequest()).build();
    return waitForRateLimit(manifest, request)
        .thenCompose(unused -> readChunk(groupRequest, MAX_ATTEMPTS));
  }

  /** A voter is not limited, because its group has less redundancy until it has caught up. */
  private CompletableFuture<Void> waitForRateLimit(
      SnapshotManifest manifest, ChunkRequest request) {
    int byteCount =
        SnapshotFiles.getChunkLength(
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
}
