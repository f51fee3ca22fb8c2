package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.Locators;
import io.phasegate.internal.spi.StagingRules;
import io.phasegate.internal.store.replicated.protocol.PackedConversion;
import io.phasegate.internal.store.replicated.protocol.PackedPage;
import io.phasegate.internal.store.replicated.protocol.PackedStaging;
import io.phasegate.internal.store.replicated.protocol.ScanSummary;
import io.phasegate.internal.store.replicated.protocol.StagedRange;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.LocatorRange;
import java.util.ArrayList;
import java.util.List;

/** Compresses a worker's staged records into pages, on the leader and off the shard's loop. */
final class StagedRangePacker {
  private final byte[] bytes;
  private final LocatorRange scannedRange;
  private final StagedRecordReader reader;
  private boolean isAtRecord;
  private int recordStartOffset;
  private int recordCount;

  private StagedRangePacker(ConvertRequest request, LocatorRange scannedRange) {
    this.bytes = request.getStagedRecords().toByteArray();
    this.scannedRange = scannedRange;
    this.reader =
        new StagedRecordReader(bytes, StagingRules.getTargetVersion(request.getStagingTarget()));
  }

  /**
   * Throws INVALID_ARGUMENT unless {@code request} has as many records as its scan, in that scan's
   * range.
   */
  static PackedConversion packRequest(ConvertRequest request, PackedConversion.Builder packed) {
    ScanSummary scan =
        ScanToken.findSummary(request)
            .filter(
                summary ->
                    summary.getStagedGeneration() != 0
                        && request.getStagingTarget().getConvertersCount() > 0)
            .orElseThrow(StagedRangePacker::createRefusal);
    StagedRangePacker packer = new StagedRangePacker(request, scan.getRange());
    List<StagedRange> ranges = packer.packRanges();
    if (packer.recordCount != scan.getRecordCount()) {
      throw createRefusal();
    }
    return packed
        .setScanSequence(scan.getCommandSequence())
        .setStaging(
            PackedStaging.newBuilder()
                .setTarget(request.getStagingTarget())
                .setGeneration(scan.getStagedGeneration())
                .setIsRefresh(scan.getIsRefresh())
                .addAllRanges(ranges))
        .build();
  }

  /** Returns one range for each sequence of consecutive records that have an envelope. */
  private List<StagedRange> packRanges() {
    advanceReader();
    if (!isAtRecord) {
      return List.of(StagedRange.newBuilder().setRange(scannedRange).build());
    }
    List<StagedRange> ranges = new ArrayList<>();
    while (isAtRecord) {
      if (reader.hasEnvelope()) {
        ranges.add(packRange());
      } else {
        advanceReader();
      }
    }
    return ranges;
  }

  private StagedRange packRange() {
    ByteString start = recordCount == 1 ? scannedRange.getStart() : reader.getLocator();
    StagedRange.Builder range = StagedRange.newBuilder();
    while (isAtRecord && reader.hasEnvelope()) {
      packPage(range);
    }
    return range
        .setRange(
            LocatorRanges.createRange(
                start, isAtRecord ? reader.getLocator() : scannedRange.getEnd()))
        .build();
  }

  private void packPage(StagedRange.Builder range) {
    int startOffset = recordStartOffset;
    int pageRecordCount = 0;
    do {
      pageRecordCount++;
      advanceReader();
    } while (isAtRecord
        && reader.hasEnvelope()
        && recordStartOffset - startOffset < PageCodec.PAGE_BYTES
        && reader.getEndOffset() - recordStartOffset < PageCodec.PAGE_BYTES);
    range
        .setRecordCount(range.getRecordCount() + pageRecordCount)
        .addPages(
            PackedPage.newBuilder()
                .setLastLocator(reader.getPreviousLocator())
                .setValue(
                    PageFormat.compressPage(bytes, startOffset, recordStartOffset - startOffset)));
  }

  private void advanceReader() {
    recordStartOffset = reader.getEndOffset();
    isAtRecord = reader.advance();
    if (isAtRecord) {
      recordCount++;
      // The locators ascend, so the first and the last bound all of them.
      if ((recordCount == 1
              && LocatorSpan.ORDER.compare(reader.getLocator(), scannedRange.getStart()) < 0)
          || (reader.getEndOffset() == bytes.length
              && !Locators.isBeforeEnd(reader.getLocator(), scannedRange.getEnd()))) {
        throw createRefusal();
      }
    }
  }

  private static PhasegateException createRefusal() {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        "a request with a stagingTarget must have all records of one scan of selection=UNSTAGED_RECORDS");
  }
}
