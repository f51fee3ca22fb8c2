package io.phasegate.internal.cli.plan;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FencedStore;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.protocol.VersionLayout;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Blocking, read-only access to the records of one shard that lack {@code targetVersion}. */
record ShardReader(
    StoreKind kind,
    FencedStore store,
    int shard,
    String format,
    List<Integer> readableVersions,
    int targetVersion) {
  private static final int SAMPLE_RANGE_COUNT = 16;
  private static final int MAX_BATCH_BYTES = 256 * 1024;

  /** Returns a reader of every record, exempt messages included, for a caller that decodes none. */
  static ShardReader forAllRecords(
      StoreKind kind, FencedStore store, int shard, String format, FleetState state) {
    FormatState formatState = state.getFormatsOrThrow(format);
    List<Integer> versions =
        Stream.concat(
                formatState.getLiveVersionsList().stream(),
                formatState.getRegisteredVersionsList().stream().map(VersionLayout::getVersion))
            .distinct()
            .toList();
    // No record has the target version or a higher one, so the scan selects all.
    return new ShardReader(kind, store, shard, format, versions, Collections.max(versions) + 1);
  }

  long countRecords() {
    VersionCounts counts =
        store
            .countVersions(
                CountVersionsRequest.newBuilder().setShard(shard).setFormat(format).build())
            .join();
    return Stream.of(counts.getRecordCountsMap(), counts.getRecomputableCountsMap())
        .flatMap(countsByVersion -> countsByVersion.entrySet().stream())
        .filter(count -> count.getKey() != targetVersion)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /**
   * Reads up to {@code maxRecordCount} records, from the starts of ranges of similar size, or all
   * records if it is {@link Long#MAX_VALUE}.
   */
  void readRecords(long epoch, long maxRecordCount, Consumer<ScannedRecord> consumer) {
    readPages(epoch, maxRecordCount, page -> page.forEach(consumer));
  }

  /**
   * Passes each record that {@code selector} accepts, after {@code guard} has accepted its page.
   */
  void readDiscardedRecords(
      long epoch,
      Predicate<ScannedRecord> selector,
      DiscardGuard guard,
      Consumer<ScannedRecord> consumer) {
    readPages(
        epoch,
        Long.MAX_VALUE,
        page -> {
          List<ScannedRecord> selected = page.stream().filter(selector).toList();
          if (!selected.isEmpty()) {
            guard.checkPage();
            selected.forEach(consumer);
          }
        });
  }

  private void readPages(long epoch, long maxRecordCount, Consumer<List<ScannedRecord>> consumer) {
    boolean isExhaustive = maxRecordCount == Long.MAX_VALUE;
    List<LocatorRange> ranges =
        isExhaustive
            ? List.of(LocatorRange.getDefaultInstance())
            : store
                .splitRange(
                    SplitRangeRequest.newBuilder()
                        .setShard(shard)
                        .setFormat(format)
                        .setMaxRangeCount(SAMPLE_RANGE_COUNT)
                        .build())
                .join()
                .getRangesList();
    ScanRequest.Builder request =
        ScanRequest.newBuilder()
            .setHeader(RequestHeader.newBuilder().setEpoch(epoch))
            .setShard(shard)
            .setFormat(format)
            .setTargetVersion(targetVersion)
            .setMaxBytes(MAX_BATCH_BYTES)
            .setExhaustive(isExhaustive)
            .addAllReadableVersions(readableVersions);
    long remainingCount = maxRecordCount;
    for (int index = 0; index < ranges.size(); index++) {
      remainingCount -=
          readRange(
              request.setRange(ranges.get(index)),
              remainingCount / (ranges.size() - index),
              consumer);
    }
  }

  /** Returns the row key, cache key or message ID of {@code record}. */
  String readKey(ScannedRecord record) {
    return store
        .inspectRecord(
            InspectRecordRequest.newBuilder()
                .setShard(shard)
                .setFormat(format)
                .setLocator(record.getLocator())
                .build())
        .join()
        .getKey();
  }

  private long readRange(
      ScanRequest.Builder request, long maxRecordCount, Consumer<List<ScannedRecord>> consumer) {
    long recordCount = 0;
    while (recordCount < maxRecordCount) {
      ScanResponse batch = scanBatch(request);
      int usedCount = (int) Math.min(batch.getRecordsCount(), maxRecordCount - recordCount);
      consumer.accept(batch.getRecordsList().subList(0, usedCount));
      recordCount += usedCount;
      if (batch.getNextStart().isEmpty()) {
        break;
      }
      request.getRangeBuilder().setStart(batch.getNextStart());
    }
    return recordCount;
  }

  /** Follows the fence, which the change of any format can raise during the run. */
  private ScanResponse scanBatch(ScanRequest.Builder request) {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        return store.scanRecords(request.build()).join();
      } catch (CompletionException e) {
        Failure failure = PhasegateException.from(e).getFailure();
        if (failure.getCode() != ErrorCode.STALE_EPOCH) {
          throw e;
        }
        request.getHeaderBuilder().setEpoch(failure.getFence().getEpoch());
      }
    }
    throw new CancellationException();
  }
}
