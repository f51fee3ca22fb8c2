package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a replica's attachments, with one fsync for those that arrived during the previous one. It
 * remembers their locations for the entries that follow. Thread-safe.
 */
final class AttachmentWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttachmentWriter.class);
  private static final int MAX_QUEUED_BYTES = 16 << 20;

  private record Write(long attachmentId, ByteString data, CompletableFuture<Attachment> result) {}

  private final GroupContext group;
  private final AttachmentFiles files;

  /** Changed only under {@code appendLock}, so that a written file is never seen unpinned. */
  private final Map<Long, Attachment> recentAttachments = new ConcurrentHashMap<>();

  private final Set<Long> idleIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> proposedIds = ConcurrentHashMap.newKeySet();
  private final Object appendLock = new Object();
  private volatile @Nullable String failureReason;

  // Guarded by this.
  private List<Write> queue = new ArrayList<>();
  private int queuedBytes;
  private boolean writing;

  AttachmentWriter(GroupContext group, AttachmentFiles files) {
    this.group = group;
    this.files = files;
  }

  /** Completes when {@code data}, which is not empty, is durable. */
  synchronized CompletableFuture<Attachment> writeAttachment(long attachmentId, ByteString data) {
    if (queuedBytes > MAX_QUEUED_BYTES) {
      return CompletableFuture.failedFuture(
          new PhasegateException(
              ErrorCode.OVERLOADED,
              "group=" + group.groupId() + " has queuedAttachmentBytes=" + queuedBytes));
    }
    Write write = new Write(attachmentId, data, new CompletableFuture<>());
    queue.add(write);
    queuedBytes += data.size();
    if (!writing) {
      scheduleNextBatch();
    }
    return write.result();
  }

  /** Returns why the latest write failed, if it did. */
  Optional<String> findFailure() {
    return Optional.ofNullable(failureReason);
  }

  /** Returns a durable attachment, whose file then stays pinned for a whole collection interval. */
  Optional<Attachment> findAttachment(long attachmentId) {
    return Optional.ofNullable(
        recentAttachments.computeIfPresent(
            attachmentId,
            (id, attachment) -> {
              idleIds.remove(id);
              return files.isUsable(attachment.getFileId()) ? attachment : null;
            }));
  }

  /** Pins the attachment's file until the future of {@code proposal} completes. */
  <T> CompletableFuture<T> pinAttachment(
      long attachmentId, Supplier<CompletableFuture<T>> proposal) {
    proposedIds.add(attachmentId);
    return proposal.get().whenComplete((result, error) -> proposedIds.remove(attachmentId));
  }

  /**
   * Forgets the attachments that were not used since the previous call. Returns the files that no
   * further entry can name.
   */
  Set<Long> unpinIdleFiles() {
    synchronized (appendLock) {
      for (long attachmentId : recentAttachments.keySet()) {
        recentAttachments.computeIfPresent(
            attachmentId,
            (id, attachment) -> proposedIds.contains(id) || idleIds.add(id) ? attachment : null);
      }
      idleIds.retainAll(recentAttachments.keySet());
      if (recentAttachments.isEmpty()) {
        files.finishFile();
      }
      Set<Long> fileIds = files.getFileIds();
      fileIds.removeIf(fileId -> !files.isFinished(fileId));
      recentAttachments.values().forEach(attachment -> fileIds.remove(attachment.getFileId()));
      return fileIds;
    }
  }

  private synchronized void scheduleNextBatch() {
    writing = !queue.isEmpty();
    if (writing) {
      group.host().attachmentPool().execute(this::writeBatch);
    }
  }

  private synchronized List<Write> takeBatch() {
    List<Write> batch = queue;
    queue = new ArrayList<>();
    queuedBytes = 0;
    return batch;
  }

  private void writeBatch() {
    List<Write> batch = takeBatch();
    try {
      Map<Long, Attachment> attachments = appendAbsentAttachments(batch);
      failureReason = null;
      batch.forEach(write -> write.result().complete(attachments.get(write.attachmentId())));
    } catch (RuntimeException | Error e) {
      // The leader proposes nothing for a write whose future never completes.
      String reason = "attachment write failed: " + e.getMessage();
      if (failureReason == null) {
        LOGGER.error("Writing an attachment of group={} failed", group.groupId(), e);
      }
      failureReason = reason;
      PhasegateException failure = new PhasegateException(ErrorCode.UNAVAILABLE, reason);
      batch.forEach(write -> write.result().completeExceptionally(failure));
    } finally {
      scheduleNextBatch();
    }
  }

  private Map<Long, Attachment> appendAbsentAttachments(List<Write> batch) {
    Map<Long, Attachment> attachments = new HashMap<>();
    Map<Long, ByteString> absentData = new LinkedHashMap<>();
    synchronized (appendLock) {
      for (Write write : batch) {
        findAttachment(write.attachmentId())
            .ifPresentOrElse(
                attachment -> attachments.put(attachment.getId(), attachment),
                () -> absentData.put(write.attachmentId(), write.data()));
      }
      if (!absentData.isEmpty()) {
        files
            .appendAttachments(absentData)
            .forEach(attachment -> attachments.put(attachment.getId(), attachment));
      }
      recentAttachments.putAll(attachments);
    }
    return attachments;
  }
}
