package io.phasegate.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.StagingRules;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.store.replicated.protocol.FormatGenerations;
import io.phasegate.store.replicated.protocol.PackedConversion;
import io.phasegate.store.replicated.protocol.PackedPage;
import io.phasegate.store.replicated.protocol.PackedRecords;
import io.phasegate.store.replicated.protocol.PackedStaging;
import io.phasegate.store.replicated.protocol.ScanSummary;
import io.phasegate.store.replicated.protocol.StagedCopy;
import io.phasegate.store.replicated.protocol.StagedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Adds converted records to a staged copy. The leader packs them into pages, off the shard's loop.
 * A replica stores those with no lookup, however old the scan is: frozen records never change, and
 * each one that was removed has a tombstone.
 */
final class StagedBatches {
  private StagedBatches() {}

  /** Packs each sequence of consecutive records that have an envelope. Thread-safe. */
  static PackedConversion packRequest(ConvertRequest request, PackedConversion.Builder packed) {
    ScanSummary scan =
        ScanToken.findSummary(request)
            .filter(summary -> summary.getStagedGeneration() != 0)
            .orElseThrow(
                () ->
                    new PhasegateException(
                        ErrorCode.INVALID_ARGUMENT,
                        "a request with a stagingTarget must have all records of one scan of selection=UNSTAGED_RECORDS"));
    PackedStaging.Builder staging =
        PackedStaging.newBuilder()
            .setTarget(request.getStagingTarget())
            .setGeneration(scan.getStagedGeneration());
    List<ConvertedRecord> records = request.getRecordsList();
    if (records.isEmpty()) {
      staging.addRangesBuilder().setRange(scan.getRange());
    }
    int startIndex = 0;
    for (int endIndex = 0; endIndex <= records.size(); endIndex++) {
      if (endIndex < records.size() && records.get(endIndex).hasEnvelope()) {
        continue;
      }
      if (startIndex < endIndex) {
        ByteString start =
            startIndex == 0 ? scan.getRange().getStart() : records.get(startIndex).getLocator();
        ByteString end =
            endIndex == records.size()
                ? scan.getRange().getEnd()
                : records.get(endIndex).getLocator();
        staging
            .addRangesBuilder()
            .setRange(LocatorRanges.createRange(start, end))
            .setRecords(packRecords(records.subList(startIndex, endIndex)));
      }
      startIndex = endIndex + 1;
    }
    return packed.setScanSequence(scan.getCommandSequence()).setStaging(staging).build();
  }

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
    if (!StagingRules.areEquivalent(copy.getTarget(), batch.getTarget())) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "the worker's converters of format=" + format + " differ from those of the staged copy");
    }
    VersionGroup group = generations.createStagedGroup();
    List<LocatorRange> ranges = copy.getRangesList();
    int recordCount = 0;
    for (StagedRange staged : batch.getRangesList()) {
      checkVersion(staged, group);
      Optional<List<LocatorRange>> extended = LocatorRanges.addRange(ranges, staged.getRange());
      if (extended.isPresent()) {
        ranges = extended.get();
        recordCount += staged.getRecords().getRecordCount();
        for (PackedPage page : staged.getRecords().getPagesList()) {
          transaction.put(
              group.getPageKeys().createKey(page.getLastLocator()), page.getValue().toByteArray());
        }
      }
    }
    FormatGenerations.Builder next = generations.stored().toBuilder();
    next.setStagedRecordCount(next.getStagedRecordCount() + recordCount)
        .getStagedCopyBuilder()
        .setTarget(StagingRules.mergeTargets(copy.getTarget(), batch.getTarget()))
        .clearRanges()
        .addAllRanges(ranges);
    transaction.getRecords().setGenerations(format, next.build());
    new StagingOperations(transaction, format).resolveCopy();
    return recordCount;
  }

  private static PackedRecords packRecords(List<ConvertedRecord> converted) {
    int version = converted.get(0).getEnvelope().getVersion();
    List<ScannedRecord> records = new ArrayList<>(converted.size());
    for (ConvertedRecord record : converted) {
      Envelope envelope = record.getEnvelope();
      VersionedRecords.checkLimits(envelope);
      if (envelope.getVersion() != version || envelope.getResidualsCount() > 0) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "staged records must all have version=" + version + " and no residual");
      }
      records.add(
          VersionedRecords.createRecord(
              record.getLocator(), record.getExpectedRevision(), envelope));
    }
    return PageCodec.packGroup(records).setVersion(version).build();
  }

  private static void checkVersion(StagedRange staged, VersionGroup group) {
    if (staged.hasRecords() && staged.getRecords().getVersion() != group.getVersion()) {
      throw new PhasegateException(
          ErrorCode.WRONG_VERSION,
          "version=%d of format=%s is not the staged version=%d"
              .formatted(staged.getRecords().getVersion(), group.getFormat(), group.getVersion()));
    }
  }
}
