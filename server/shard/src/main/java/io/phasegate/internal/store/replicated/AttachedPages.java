package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.internal.consensus.Checksums;
import io.phasegate.internal.rpc.BackgroundThreads;
import io.phasegate.internal.store.replicated.protocol.PackedConversion;
import io.phasegate.internal.store.replicated.protocol.PackedPage;
import io.phasegate.internal.store.replicated.protocol.PackedStaging;
import io.phasegate.internal.store.replicated.protocol.StagedRange;
import io.phasegate.internal.store.replicated.storage.AttachmentStorage;
import java.nio.ByteBuffer;
import java.util.List;

/** A staged batch as a small command, and the values of its pages as that command's attachment. */
record AttachedPages(PackedConversion command, ByteString data) {
  static boolean hasStagedPages(PackedConversion conversion) {
    return !conversion.getStaging().getIsRefresh()
        && conversion.getStaging().getRangesList().stream()
            .anyMatch(range -> range.getPagesCount() > 0);
  }

  /** Moves the staged pages out of {@code conversion}. {@code attachmentId} must not be 0. */
  static AttachedPages detachPages(PackedConversion conversion, long attachmentId) {
    PackedConversion.Builder command = conversion.toBuilder();
    PackedStaging.Builder batch = command.getStagingBuilder().setAttachmentId(attachmentId);
    List<PackedPage.Builder> pages =
        batch.getRangesBuilderList().stream()
            .flatMap(range -> range.getPagesBuilderList().stream())
            .toList();
    ByteBuffer data =
        ByteBuffer.allocate(pages.stream().mapToInt(page -> page.getValue().size()).sum());
    for (PackedPage.Builder page : pages) {
      ByteString value = page.getValue();
      page.clearValue()
          .setOffset(data.position())
          .setLength(value.size())
          .setChecksum(Checksums.computeCrc32c(value));
      value.copyTo(data);
      BackgroundThreads.yieldIfDue();
    }
    return new AttachedPages(command.build(), UnsafeByteOperations.unsafeWrap(data.array()));
  }

  /**
   * Stores ascending {@code pages}. A command of layout version 3 has no attachment, and holds
   * their values.
   */
  static void putPages(
      ShardTransaction transaction, KeySpace keys, long attachmentId, List<PackedPage> pages) {
    if (attachmentId == 0) {
      pages.forEach(
          page ->
              transaction.put(
                  keys.createKey(page.getLastLocator()), page.getValue().toByteArray()));
    } else if (!pages.isEmpty()) {
      List<AttachmentStorage.AttachedValue> values =
          pages.stream()
              .map(
                  page ->
                      new AttachmentStorage.AttachedValue(
                          keys.createKey(page.getLastLocator()),
                          page.getOffset(),
                          page.getLength(),
                          page.getChecksum()))
              .toList();
      AttachmentStorage.createReferences(transaction.getState().getAttachment(attachmentId), values)
          .forEach(put -> transaction.put(put.key(), put.value()));
    }
  }

  /**
   * Returns the size of the whole copy's missing pages, from the {@code batchBytes} of one batch.
   */
  static long estimateRemainingBytes(PackedStaging batch, int batchBytes) {
    long recordCount = batch.getRangesList().stream().mapToLong(StagedRange::getRecordCount).sum();
    return batch.getUnstagedRecordCount() * batchBytes / Math.max(1, recordCount);
  }
}
