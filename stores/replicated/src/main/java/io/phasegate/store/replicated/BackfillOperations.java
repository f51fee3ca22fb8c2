package io.phasegate.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.core.store.FenceRules;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SplitRangeResponse;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.store.replicated.storage.KeyValueStorage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Counts, splits, scans and converts the versioned records of a shard. */
final class BackfillOperations {
  private static final int MAX_RANGE_COUNT = 256;

  /** Below this size, lookups and point deletions cost less than a range tombstone. */
  private static final int MIN_SPAN_BYTES = 4096;

  private BackfillOperations() {}

  static VersionCounts countVersions(ShardTransaction transaction, CountVersionsRequest request) {
    GroupCounts counts = transaction.getState().getGroupCounts();
    Map<Integer, Long> recordCounts = new TreeMap<>();
    Map<Integer, Long> residualCounts = new TreeMap<>();
    for (VersionGroup group : counts.getGroups(request.getFormat())) {
      long count = counts.getCount(group);
      recordCounts.merge(group.getVersion(), count, Long::sum);
      group
          .getResidualVersions()
          .forEach(version -> residualCounts.merge(version, count, Long::sum));
    }
    return VersionCounts.newBuilder()
        .setFenceEpoch(transaction.getFence().getEpoch())
        .putAllRecordCounts(recordCounts)
        .putAllResidualCounts(residualCounts)
        .build();
  }

  /** Divides the range by the sizes of the largest group that does not have the write version. */
  static Supplier<SplitRangeResponse> prepareSplit(
      ShardTransaction transaction, SplitRangeRequest request) {
    int writeVersion =
        transaction
            .getFence()
            .getFormatsOrDefault(request.getFormat(), FormatState.getDefaultInstance())
            .getWriteVersion();
    List<VersionGroup> groups =
        transaction.getState().getGroupCounts().getGroups(request.getFormat());
    Optional<VersionGroup> largestGroup =
        groups.stream()
            .filter(group -> group.getVersion() != writeVersion)
            .findFirst()
            .or(() -> groups.stream().findFirst());
    KeyValueStorage storage = transaction.getState().getStorage();
    return () ->
        largestGroup
            .map(group -> splitGroup(storage, group, request))
            .orElseGet(() -> SplitRangeResponse.newBuilder().addRanges(request.getRange()).build());
  }

  static Supplier<ScanResponse> prepareScan(ShardTransaction transaction, ScanRequest request) {
    List<VersionGroup> groups =
        transaction.getState().getGroupCounts().getGroups(request.getFormat()).stream()
            .filter(group -> isSelected(group, request))
            .toList();
    long scanSequence = transaction.getCommandSequence() - 1;
    RecordCursor cursor = new RecordCursor(transaction, groups, request.getRange());
    return () -> {
      try (cursor) {
        List<ScannedRecord> records = cursor.readBatch(request.getMaxBytes());
        for (ScannedRecord record : records) {
          FenceRules.checkReadable(
              request.getFormat(),
              record.getEnvelope().getVersion(),
              request.getReadableVersionsList());
        }
        return ScanResponse.newBuilder()
            .addAllRecords(records)
            .setNextStart(cursor.getNextLocator())
            .setScanToken(ScanToken.create(scanSequence, request, records))
            .build();
      }
    };
  }

  static ConvertResponse convertRecords(ShardTransaction transaction, ConvertRequest request) {
    VersionedRecords records = transaction.getRecords();
    for (ConvertedRecord record : request.getRecordsList()) {
      records.checkWrite(request.getHeader(), request.getFormat(), record.getEnvelope());
    }
    Optional<LocatorSpan> unchangedSpan = findUnchangedSpan(transaction, request);
    int convertedCount = 0;
    if (unchangedSpan.isPresent()) {
      records.replaceSpan(unchangedSpan.get(), request.getRecordsList());
      convertedCount = request.getRecordsCount();
    } else {
      for (ConvertedRecord record : request.getRecordsList()) {
        convertedCount += convertIfUnchanged(records, request.getFormat(), record) ? 1 : 0;
      }
    }
    return ConvertResponse.newBuilder()
        .setConvertedCount(convertedCount)
        .setLagMillis(transaction.getState().getStorage().getLagMillis())
        .build();
  }

  /** Returns the span of the request's records, if they are a whole scan that is still current. */
  private static Optional<LocatorSpan> findUnchangedSpan(
      ShardTransaction transaction, ConvertRequest request) {
    if (request.getRecordsCount() == 0 || request.getSerializedSize() < MIN_SPAN_BYTES) {
      return Optional.empty();
    }
    LocatorSpan span =
        new LocatorSpan(
            request.getFormat(),
            request.getRecords(0).getLocator(),
            request.getRecords(request.getRecordsCount() - 1).getLocator());
    OptionalLong scanSequence = ScanToken.findScanSequence(request);
    boolean unchanged =
        scanSequence.isPresent()
            && scanSequence.getAsLong() < transaction.getCommandSequence()
            && transaction
                .getState()
                .getRecentChanges()
                .isUnchangedSince(scanSequence.getAsLong(), span);
    return unchanged ? Optional.of(span) : Optional.empty();
  }

  private static boolean convertIfUnchanged(
      VersionedRecords records, String format, ConvertedRecord converted) {
    Optional<ScannedRecord> current =
        records
            .find(format, converted.getLocator())
            .filter(
                record ->
                    record.getRevision() == converted.getExpectedRevision()
                        && record.getEnvelope().getVersion() == converted.getExpectedVersion());
    current.ifPresent(
        record -> records.replace(format, record, record.getRevision(), converted.getEnvelope()));
    return current.isPresent();
  }

  private static boolean isSelected(VersionGroup group, ScanRequest request) {
    return group.getVersion() != request.getTargetVersion()
        || group.getResidualVersions().stream()
            .anyMatch(version -> version < request.getMinResidualVersion());
  }

  private static SplitRangeResponse splitGroup(
      KeyValueStorage storage, VersionGroup group, SplitRangeRequest request) {
    LocatorRange range = request.getRange();
    int maxRangeCount =
        (int) Math.min(MAX_RANGE_COUNT, Integer.toUnsignedLong(request.getMaxRangeCount()));
    SplitRangeResponse.Builder response = SplitRangeResponse.newBuilder();
    ByteString start = range.getStart();
    for (ByteString end : findSplitLocators(storage, group, range, maxRangeCount)) {
      response.addRanges(LocatorRange.newBuilder().setStart(start).setEnd(end));
      start = end;
    }
    return response.addRanges(range.toBuilder().setStart(start)).build();
  }

  /** Divides the group's pages and its record keys separately, and samples the bounds of both. */
  private static List<ByteString> findSplitLocators(
      KeyValueStorage storage, VersionGroup group, LocatorRange range, int maxRangeCount) {
    List<ByteString> bounds =
        Stream.of(group.getPageKeys(), group.getRecordKeys())
            .flatMap(
                keys ->
                    storage
                        .findSplitKeys(
                            keys.createKey(range.getStart()),
                            keys.createEndKey(range.getEnd()),
                            maxRangeCount)
                        .stream()
                        .map(keys::extractLocator))
            .distinct()
            .sorted(LocatorSpan.ORDER)
            .toList();
    int rangeCount = Math.min(maxRangeCount, bounds.size() + 1);
    return IntStream.range(1, rangeCount)
        .mapToObj(index -> bounds.get(index * (bounds.size() + 1) / rangeCount - 1))
        .toList();
  }
}
