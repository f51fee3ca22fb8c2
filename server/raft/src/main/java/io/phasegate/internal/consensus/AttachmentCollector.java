package io.phasegate.internal.consensus;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the attachment files that the state does not refer to, after it has durably removed the
 * entries that name them from the log. Confined to the group's loop.
 */
final class AttachmentCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttachmentCollector.class);
  private static final int MIN_SEARCH_INTERVAL_TICKS = 50;

  /** A disk that discards the blocks of many files at once delays the log's fsync. */
  private static final int DELETION_INTERVAL_TICKS = 5;

  /** {@code lastIndex} is that of the last entry that names the file, or 0. */
  private record UnreferencedFile(long fileId, long lastIndex) {}

  private final GroupContext group;
  private final AttachmentOwner owner;
  private final AttachmentWriter writer;
  private final StateApplier<?> applier;
  private final PriorityQueue<UnreferencedFile> unreferencedFiles =
      new PriorityQueue<>(Comparator.comparingLong(UnreferencedFile::lastIndex));
  private long tickCount;
  private long nextSearchTick = MIN_SEARCH_INTERVAL_TICKS;
  private int cancellationCount;

  AttachmentCollector(
      GroupContext group, AttachmentOwner owner, AttachmentWriter writer, StateApplier<?> applier) {
    this.group = group;
    this.owner = owner;
    this.writer = writer;
    this.applier = applier;
  }

  /** Keeps the entries after {@code followerIndex}, and their files. */
  void handleTick(long followerIndex) {
    if (++tickCount >= nextSearchTick) {
      searchFiles();
    }
    UnreferencedFile file = unreferencedFiles.peek();
    if (file != null
        && tickCount % DELETION_INTERVAL_TICKS == 0
        && file.lastIndex() <= followerIndex
        && applier.tryRemoveEntries(file.lastIndex())) {
      unreferencedFiles.remove();
      continueUnlessCancelled(
          group.log().whenSynced(),
          unused ->
              continueUnlessCancelled(
                  applier.runInBackground(
                      () -> owner.getAttachmentFiles().deleteFile(file.fileId())),
                  deleted -> {}));
    }
  }

  /** Call before the state is replaced, because the next state may refer to any file. */
  void cancelCollection() {
    cancellationCount++;
    unreferencedFiles.clear();
  }

  private void searchFiles() {
    int fileCount = owner.getAttachmentFiles().getFileIds().size();
    if (fileCount == 0) {
      return;
    }
    nextSearchTick = Long.MAX_VALUE;
    long appliedIndex = applier.getAppliedIndex();
    CompletableFuture<Set<Long>> search =
        applier.callInBackground(() -> owner.selectUnreferencedFiles(writer.unpinIdleFiles()));
    // A search reads a few keys for each file, so this interval bounds its share of a thread.
    search.whenCompleteAsync(
        (fileIds, error) -> nextSearchTick = tickCount + MIN_SEARCH_INTERVAL_TICKS + fileCount,
        group.loop());
    continueUnlessCancelled(search, fileIds -> queueFiles(fileIds, appliedIndex));
  }

  /**
   * Skips the files of entries after {@code appliedIndex}, whose references the search may have
   * missed.
   */
  private void queueFiles(Set<Long> fileIds, long appliedIndex) {
    unreferencedFiles.clear();
    if (fileIds.isEmpty()) {
      return;
    }
    Map<Long, Long> lastIndexes = new HashMap<>();
    group
        .log()
        .getAttachmentsByIndex()
        .forEach(
            (index, attachments) ->
                attachments.forEach(attachment -> lastIndexes.put(attachment.getFileId(), index)));
    fileIds.stream()
        .map(fileId -> new UnreferencedFile(fileId, lastIndexes.getOrDefault(fileId, 0L)))
        .filter(file -> file.lastIndex() <= appliedIndex)
        .forEach(unreferencedFiles::add);
  }

  private <T> void continueUnlessCancelled(CompletableFuture<T> step, Consumer<T> nextStep) {
    int startCount = cancellationCount;
    step.whenCompleteAsync(
        (result, error) -> {
          if (error != null) {
            LOGGER.warn(
                "Collection of the attachments of group={} failed and is retried: {}",
                group.groupId(),
                error.toString());
          } else if (cancellationCount == startCount) {
            nextStep.accept(result);
          }
        },
        group.loop());
  }
}
