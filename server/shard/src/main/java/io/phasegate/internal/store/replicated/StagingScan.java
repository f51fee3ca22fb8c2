package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.Locators;
import io.phasegate.internal.store.replicated.protocol.ScanSummary;
import io.phasegate.internal.store.replicated.protocol.StagedCopy;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * One scan of UNSTAGED_RECORDS. It reads from the range's first part that is not staged. From a
 * complete copy, it reads the records that can refresh it. With neither there is no token.
 */
final class StagingScan {
  /** Bounds the token, which lists the removed locators. */
  static final int MAX_REMOVED_LOCATOR_BYTES = 64 << 10;

  /** A refresh stores each record separately, which occupies the shard's loop. */
  private static final int MAX_REFRESH_BYTES = 16 << 10;

  private final ScanRequest request;
  private final LocatorRange range;
  private final ScanSummary.Builder summary;
  private final ScanResponse.Builder response = ScanResponse.newBuilder();

  private StagingScan(
      ShardTransaction transaction, ScanRequest request, StagedCopy copy, LocatorRange range) {
    this.request = request;
    this.range = range;
    this.summary =
        ScanSummary.newBuilder()
            .setCommandSequence(transaction.getCommandSequence() - 1)
            .setStagedGeneration(copy.getGeneration());
  }

  /** Opens the cursors, and returns the task that reads and closes them. */
  static Supplier<ScanResponse> prepareScan(ShardTransaction transaction, ScanRequest request) {
    GroupGenerations generations = transaction.getRecords().getGenerations(request.getFormat());
    if (!generations.stored().hasStagedCopy()) {
      return ScanResponse::getDefaultInstance;
    }
    StagedCopy copy = generations.stored().getStagedCopy();
    List<VersionGroup> refreshableGroups =
        generations.listRefreshableGroups(
            transaction.getState().getGroupCounts(),
            transaction.getFormatState(request.getFormat()));
    if (LocatorRanges.coverAllLocators(copy.getRangesList()) && !refreshableGroups.isEmpty()) {
      return new StagingScan(transaction, request, copy, request.getRange())
          .prepareRefresh(transaction, refreshableGroups);
    }
    return LocatorRanges.findFirstGap(copy.getRangesList(), request.getRange())
        .map(gap -> new StagingScan(transaction, request, copy, gap))
        .map(scan -> scan.prepareFrozenScan(transaction, generations))
        .orElse(ScanResponse::getDefaultInstance);
  }

  private Supplier<ScanResponse> prepareRefresh(
      ShardTransaction transaction, List<VersionGroup> groups) {
    checkReadable(groups);
    summary.setIsRefresh(true);
    RecordCursor cursor = new RecordCursor(transaction, groups, range);
    return () -> createResponse(readRecords(cursor, MAX_REFRESH_BYTES, UnaryOperator.identity()));
  }

  private Supplier<ScanResponse> prepareFrozenScan(
      ShardTransaction transaction, GroupGenerations generations) {
    List<VersionGroup> groups =
        generations.listFrozenGroups(transaction.getState().getGroupCounts());
    checkReadable(groups);
    summary.setUnstagedRecordCount(
        Math.max(
            1,
            generations.countFrozenRecords(transaction.getState().getGroupCounts())
                - generations.stored().getStagedRecordCount()));
    // Until the copy is complete, its record keys are the tombstones of the removed records.
    KeySpace stagedKeys = generations.createStagedGroup().getRecordKeys();
    Cursor tombstones = stagedKeys.openCursor(transaction, range.getStart(), range.getEnd());
    UnaryOperator<ByteString> removalReader =
        maxEnd -> readRemovedLocators(stagedKeys, tombstones, maxEnd);
    Supplier<ByteString> reader;
    // The leader cannot count stored records, so only a copy that checks their total can use them.
    if (request.getAcceptsStoredGroups()
        && generations.stored().getStagedCopy().hasUncoveredRecordCount()) {
      List<StoredGroupCursor> cursors =
          groups.stream().map(group -> new StoredGroupCursor(transaction, group, range)).toList();
      reader = () -> readStoredGroups(cursors, removalReader);
    } else {
      RecordCursor cursor = new RecordCursor(transaction, groups, range);
      reader = () -> readRecords(cursor, Limits.MAX_BATCH_BYTES / 4, removalReader);
    }
    return () -> {
      try (tombstones) {
        return createResponse(reader.get());
      }
    };
  }

  /** Returns the scan's end, which {@code endLimiter} may lower. Closes {@code cursor}. */
  private ByteString readRecords(
      RecordCursor cursor, int maxBytes, UnaryOperator<ByteString> endLimiter) {
    try (cursor) {
      List<ScannedRecord> records = cursor.readBatch(limitRequestedBytes(maxBytes));
      ByteString end =
          endLimiter.apply(cursor.hasNext() ? cursor.getNextLocator() : range.getEnd());
      records.stream()
          .takeWhile(record -> Locators.isBeforeEnd(record.getLocator(), end))
          .forEach(response::addRecords);
      summary.setRecordCount(response.getRecordsCount());
      return end;
    }
  }

  /** Like {@link #readRecords}. The first group is the largest, so it usually sets the end. */
  private ByteString readStoredGroups(
      List<StoredGroupCursor> cursors, UnaryOperator<ByteString> endLimiter) {
    try {
      int maxBytes = limitRequestedBytes(Limits.MAX_BATCH_BYTES / 4);
      ByteString end = range.getEnd();
      for (StoredGroupCursor cursor : cursors) {
        end = cursor.readBatch(end, maxBytes, response.addStoredGroupsBuilder());
      }
      end = endLimiter.apply(end);
      response.setStoredRange(range.toBuilder().setEnd(end));
      return end;
    } finally {
      cursors.forEach(StoredGroupCursor::close);
    }
  }

  /**
   * Returns the exclusive end of the locators that it has read, which is at most {@code maxEnd}.
   */
  private ByteString readRemovedLocators(KeySpace keys, Cursor tombstones, ByteString maxEnd) {
    int byteCount = 0;
    while (tombstones.advance()) {
      ByteString locator = keys.extractLocator(tombstones.getKey());
      if (!Locators.isBeforeEnd(locator, maxEnd)) {
        break;
      }
      if (byteCount >= MAX_REMOVED_LOCATOR_BYTES) {
        return locator;
      }
      summary.addRemovedLocators(locator);
      byteCount += locator.size();
    }
    return maxEnd;
  }

  private ScanResponse createResponse(ByteString end) {
    summary.setRange(range.toBuilder().setEnd(end));
    return response
        .setNextStart(end.equals(request.getRange().getEnd()) ? ByteString.EMPTY : end)
        .setScanToken(ScanToken.create(summary.build(), request, List.of()))
        .build();
  }

  private int limitRequestedBytes(int maxBytes) {
    return (int) Math.max(1, Math.min(maxBytes, Integer.toUnsignedLong(request.getMaxBytes())));
  }

  private void checkReadable(List<VersionGroup> groups) {
    for (VersionGroup group : groups) {
      FenceRules.checkReadable(
          request.getFormat(), group.getVersion(), request.getReadableVersionsList());
    }
  }
}
