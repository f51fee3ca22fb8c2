package io.phasegate.internal.store.replicated;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.StagingRules;
import io.phasegate.internal.store.replicated.protocol.FormatGenerations;
import io.phasegate.internal.store.replicated.protocol.PackedConversion;
import io.phasegate.internal.store.replicated.protocol.PackedPage;
import io.phasegate.internal.store.replicated.protocol.PackedStaging;
import io.phasegate.internal.store.replicated.protocol.StagedCopy;
import io.phasegate.internal.store.replicated.protocol.StagedRange;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScannedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Adds converted records to a staged copy. A replica stores their pages with no lookup, however old
 * the scan is: frozen records never change, and each one that was removed has a tombstone.
 *
 * <p>A scan finds each record that was frozen in its range either as a record or as a tombstone.
 * The staged ranges do not overlap, so both add up to the frozen count exactly when the copy is
 * complete. {@link StagingOperations#resolveCopy} discards a copy in which they do not.
 */
final class StagedBatches {
  private StagedBatches() {}

  /** Stores the ranges that no other batch has overlapped, and returns their number of records. */
  static int applyBatch(ShardTransaction transaction, PackedConversion conversion) {
    String format = conversion.getFormat();
    PackedStaging batch = conversion.getStaging();
    GroupGenerations generations = transaction.getRecords().getGenerations(format);
    StagedCopy copy = generations.stored().getStagedCopy();
    // A scan from before a recovery omits the records whose deletion was lost.
    if (batch.getGeneration() != copy.getGeneration()
        || conversion.getScanSequence() < transaction.getSequenceFloor()) {
      return 0;
    }
    if (batch.getLacksDiskSpace()) {
      new StagingOperations(transaction, format).discardCopyForLackOfSpace();
      return 0;
    }
    if (!StagingRules.areEquivalent(copy.getTarget(), batch.getTarget())) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "the worker's converters of format=" + format + " differ from those of the staged copy");
    }
    FormatGenerations.Builder next = generations.stored().toBuilder();
    next.getStagedCopyBuilder()
        .setTarget(StagingRules.mergeTargets(copy.getTarget(), batch.getTarget()));
    int recordCount =
        batch.getIsRefresh()
            ? refreshRecords(transaction.getRecords(), format, batch)
            : addRanges(transaction, generations, batch, next);
    transaction.getRecords().setGenerations(format, next.build());
    new StagingOperations(transaction, format).resolveCopy();
    return recordCount;
  }

  private static int refreshRecords(VersionedRecords records, String format, PackedStaging batch) {
    int recordCount = 0;
    for (StagedRange range : batch.getRangesList()) {
      for (PackedPage page : range.getPagesList()) {
        for (ScannedRecord converted : PageFormat.decodeRecords(page.getValue().toByteArray())) {
          recordCount += records.tryFreezeRecord(format, converted) ? 1 : 0;
        }
      }
    }
    return recordCount;
  }

  private static int addRanges(
      ShardTransaction transaction,
      GroupGenerations generations,
      PackedStaging batch,
      FormatGenerations.Builder next) {
    List<PackedPage> pages = new ArrayList<>();
    List<LocatorRange> ranges = generations.stored().getStagedCopy().getRangesList();
    int recordCount = 0;
    int removedCount = 0;
    for (StagedRange staged : batch.getRangesList()) {
      Optional<List<LocatorRange>> extended = LocatorRanges.addRange(ranges, staged.getRange());
      if (extended.isPresent()) {
        ranges = extended.get();
        recordCount += staged.getRecordCount();
        removedCount += staged.getRemovedCount();
        pages.addAll(staged.getPagesList());
      }
    }
    AttachedPages.putPages(
        transaction, generations.createStagedGroup().getPageKeys(), batch.getAttachmentId(), pages);
    next.setStagedRecordCount(next.getStagedRecordCount() + recordCount);
    StagedCopy.Builder copy = next.getStagedCopyBuilder().clearRanges().addAllRanges(ranges);
    if (copy.hasUncoveredRecordCount()) {
      copy.setUncoveredRecordCount(copy.getUncoveredRecordCount() - recordCount - removedCount);
    }
    return recordCount;
  }
}
