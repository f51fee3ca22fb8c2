package io.phasegate.internal.consensus;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.log.GroupLog;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.consensus.protocol.Chunk;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.Entry;
import io.phasegate.internal.consensus.protocol.EntryList;
import io.phasegate.internal.consensus.protocol.ExportRequest;
import io.phasegate.internal.consensus.protocol.ExportStatus;
import io.phasegate.internal.consensus.protocol.GroupExport;
import io.phasegate.internal.consensus.protocol.LogPosition;
import io.phasegate.internal.consensus.protocol.SnapshotFile;
import io.phasegate.protocol.ErrorCode;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group's part of a backup. The snapshot is taken while entries are applied, so the log from
 * its start to the restore point completes it. Created on the group's loop; thread-safe.
 */
final class BackupExport {
  private static final String LOG_FILE_PREFIX = "raft-entries-";

  /** Bounds the time for which the entries of one file occupy the group's loop. */
  private static final int TARGET_LOG_FILE_BYTES = 512 << 10;

  /** A step may first wait for another snapshot of its group. */
  private static final Duration MIN_STEP_TIMEOUT = Duration.ofMinutes(5);

  /** Extends the timeout of a step, which reads the files that it has linked. */
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;

  private static final Duration DELETION_RETRY_DELAY = Duration.ofSeconds(3);
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupExport.class);

  private final GroupContext group;
  private final HostResources host;
  private final StateApplier<?> applier;
  private final Path directory;
  private final long baseIndex;
  private final GroupExport initialExport;
  private final CompletableFuture<?> snapshot;
  private final CompletableFuture<GroupExport> result = new CompletableFuture<>();
  private final AtomicBoolean recentlyUsed = new AtomicBoolean();
  private final boolean wasDiskFull;
  private volatile boolean closed;
  private volatile @Nullable String abortReason;
  private volatile long stepStartNanos;
  private volatile long byteCount;

  // Each step of the export happens after the previous one.
  private final List<SnapshotFile> logFiles = new ArrayList<>();
  private final List<Attachment> attachments = new ArrayList<>();
  private @Nullable LogPosition restorePoint;

  BackupExport(GroupContext group, StateApplier<?> applier, long exportId) {
    this.group = group;
    this.host = group.host();
    this.applier = applier;
    this.directory = host.getTransferDirectory().resolve("backup-" + Long.toHexString(exportId));
    this.baseIndex = applier.getAppliedIndex();
    GroupExport.Builder export =
        GroupExport.newBuilder().setRequiredAppliedIndex(applier.getStateMachineIndex());
    export
        .getSnapshotBuilder()
        .setSnapshotId(exportId)
        .setTerm(group.log().getTerm(baseIndex))
        .setMinimumIndex(baseIndex);
    this.initialExport = export.build();
    this.wasDiskFull = host.diskReserve().isFull();
    this.stepStartNanos = host.environment().getMonotonicNanos();
    this.snapshot = applier.writeSnapshot(directory).whenComplete(this::failOnError);
    countBytesRepeatedly();
  }

  int getGroupId() {
    return group.groupId();
  }

  /** Returns the index after which the export needs the log, until {@link #whenEnded}. */
  long getBaseIndex() {
    return baseIndex;
  }

  /** Completes when the export has copied the log, has failed, or was closed. */
  CompletableFuture<?> whenEnded() {
    return result.handle((export, error) -> this);
  }

  /** Returns whether the export has had a call since the previous call of this method. */
  boolean takeRecentUse() {
    return recentlyUsed.getAndSet(false);
  }

  CompletableFuture<ExportStatus> pollStatus(ExportRequest request) {
    recentlyUsed.set(true);
    return CompletableFuture.supplyAsync(() -> advanceExport(request), group.loop());
  }

  CompletableFuture<Chunk> readChunk(ChunkRequest request) {
    recentlyUsed.set(true);
    return result
        .thenApplyAsync(
            export ->
                SnapshotFiles.readChunk(host.disk(), directory, export.getSnapshot(), request),
            host.backgroundPool())
        // An abort deletes the files, also during a read.
        .handle(
            (chunk, error) -> {
              checkNotAborted();
              if (error != null) {
                throw PhasegateException.from(error);
              }
              return chunk;
            });
  }

  /** Deletes the files once no step writes them. */
  void close() {
    closed = true;
    group
        .loop()
        .execute(
            () -> {
              if (restorePoint == null) {
                failExport("it was closed");
              }
            });
    CompletableFuture.allOf(snapshot, result)
        .whenCompleteAsync((unused, error) -> deleteFiles(), host.backgroundPool());
  }

  private void deleteFiles() {
    try {
      host.disk().deleteRecursively(directory);
    } catch (UncheckedIOException e) {
      LOGGER.warn("Deleting directory={} failed and is retried: {}", directory, e.toString());
      host.environment()
          .schedule(DELETION_RETRY_DELAY, () -> host.backgroundPool().execute(this::deleteFiles));
    }
  }

  /** Returns why the command should not wait for this export, which holds files and the log. */
  private Optional<String> findAbortReason() {
    // A disk that was already full must not prevent the backup of its data.
    if (host.diskReserve().isFull() && !wasDiskFull) {
      return Optional.of("the disk has become full");
    }
    if (result.isDone() || (snapshot.isDone() && restorePoint == null)) {
      return Optional.empty();
    }
    Duration timeout = MIN_STEP_TIMEOUT.plusSeconds(byteCount / MIN_BYTES_PER_SECOND);
    return host.environment().getMonotonicNanos() - stepStartNanos > timeout.toNanos()
        ? Optional.of("its disk has not finished a step within timeout=" + timeout)
        : host.sharedLog().findFailure();
  }

  private void countBytesRepeatedly() {
    host.environment()
        .schedule(
            BackupMethods.EXPORT_IDLE_TIMEOUT,
            () ->
                CompletableFuture.runAsync(
                        () -> byteCount = host.disk().countBytes(directory), host.backgroundPool())
                    .whenComplete(
                        (unused, error) -> {
                          if (!result.isDone()) {
                            countBytesRepeatedly();
                          }
                        }));
  }

  /** The command ignores the result of a keepalive, so every later call gets the reason too. */
  private void abortExport(String reason) {
    abortReason = reason;
    close();
  }

  private void checkNotAborted() {
    String reason = abortReason;
    if (reason != null) {
      throw createFailure(reason);
    }
  }

  private ExportStatus advanceExport(ExportRequest request) {
    if (abortReason == null) {
      findAbortReason().ifPresent(this::abortExport);
    }
    checkNotAborted();
    if (result.isDone()) {
      return ExportStatus.newBuilder().setIsReady(true).setExport(result.join()).build();
    }
    if (!request.hasRestorePoint()) {
      return ExportStatus.newBuilder().setIsReady(snapshot.isDone()).build();
    }
    if (restorePoint == null && snapshot.isDone()) {
      LogPosition position = request.getRestorePoint();
      if (group.log().getCommitIndex() < position.getIndex()) {
        throw new PhasegateException(
            ErrorCode.UNAVAILABLE,
            "node=%s has not committed index=%d".formatted(host.nodeId(), position.getIndex()));
      }
      restorePoint = position;
      copyEntries(baseIndex + 1, position);
    }
    return ExportStatus.getDefaultInstance();
  }

  /** Writes one file of entries, and continues until the restore point. Call it on the loop. */
  private void copyEntries(long firstIndex, LogPosition lastPosition) {
    stepStartNanos = host.environment().getMonotonicNanos();
    CompletableFuture.completedFuture(firstIndex)
        .thenApply(index -> readEntries(index, lastPosition))
        .thenApplyAsync(entries -> firstIndex + writeEntries(entries), host.backgroundPool())
        .thenAcceptAsync(
            nextIndex -> {
              if (nextIndex <= lastPosition.getIndex()) {
                copyEntries(nextIndex, lastPosition);
              } else {
                completeExport(lastPosition);
              }
            },
            group.loop())
        .whenComplete(this::failOnError);
  }

  private EntryList readEntries(long firstIndex, LogPosition lastPosition) {
    GroupLog log = group.log();
    long lastIndex = lastPosition.getIndex();
    if (closed
        || log.getBaseIndex() >= firstIndex
        || lastIndex < baseIndex
        || lastIndex > log.getLastIndex()
        || log.getTerm(lastIndex) != lastPosition.getTerm()) {
      throw new IllegalStateException(
          "the log no longer has firstIndex=%d to lastIndex=%d".formatted(firstIndex, lastIndex));
    }
    EntryList.Builder entries = EntryList.newBuilder();
    int entryBytes = 0;
    for (long index = firstIndex;
        index <= lastIndex && entryBytes < TARGET_LOG_FILE_BYTES;
        index++) {
      Entry entry = log.readEntry(index);
      entries.addEntries(entry);
      attachments.addAll(entry.getAttachmentsList());
      entryBytes += entry.getSerializedSize();
    }
    return entries.build();
  }

  /** Returns the number of entries. */
  private int writeEntries(EntryList entries) {
    String name = String.format(Locale.ROOT, "%s%06d", LOG_FILE_PREFIX, logFiles.size());
    host.disk().replaceFile(directory.resolve(name), entries.toByteString());
    logFiles.add(
        SnapshotFile.newBuilder().setName(name).setSize(entries.getSerializedSize()).build());
    return entries.getEntriesCount();
  }

  private void completeExport(LogPosition lastPosition) {
    applier
        .exportAttachments(attachments, directory)
        .thenRunAsync(
            () -> {
              GroupExport.Builder export =
                  initialExport.toBuilder()
                      .setRestorePoint(lastPosition)
                      .setLogFileCount(logFiles.size());
              SnapshotFiles.listFiles(host.disk(), directory).stream()
                  .filter(file -> !file.getName().startsWith(LOG_FILE_PREFIX))
                  .forEach(export.getSnapshotBuilder()::addFiles);
              export.getSnapshotBuilder().addAllFiles(logFiles);
              result.complete(export.build());
            },
            host.backgroundPool())
        .whenComplete(this::failOnError);
  }

  private void failOnError(@Nullable Object unusedResult, @Nullable Throwable error) {
    if (error != null) {
      failExport(PhasegateException.from(error).getFailure().getMessage());
    }
  }

  private void failExport(String reason) {
    result.completeExceptionally(createFailure(reason));
  }

  private PhasegateException createFailure(String reason) {
    return new PhasegateException(
        ErrorCode.NOT_FOUND, "the export on node=" + host.nodeId() + " has failed: " + reason);
  }
}
