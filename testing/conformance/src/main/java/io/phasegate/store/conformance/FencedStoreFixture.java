package io.phasegate.store.conformance;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createConversion;
import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static io.phasegate.store.conformance.StoreFixtures.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FencedStore;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.VersionCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The steps that tests of a {@link FencedStore} share. Each test starts with an empty store. */
public abstract class FencedStoreFixture {
  protected abstract FencedStore getStore();

  /** Waits for {@code future}, and returns its value or throws its {@code PhasegateException}. */
  protected abstract <T> T awaitResult(CompletableFuture<T> future);

  /** Returns {@link StoreFixtures#createState}, with whatever else the store needs in a fence. */
  protected FleetState createFence(long epoch, int writeVersion, Integer... liveVersions) {
    return createState(epoch, writeVersion, liveVersions);
  }

  /** Raises the fence of every shard to {@link #createFence}. */
  protected final void raiseFence(long epoch, int writeVersion, Integer... liveVersions) {
    FleetState state = createFence(epoch, writeVersion, liveVersions);
    for (int shard = 0; shard < getStore().getShardCount(); shard++) {
      awaitResult(
          getStore()
              .raiseFence(RaiseFenceRequest.newBuilder().setShard(shard).setState(state).build()));
    }
  }

  protected final VersionCounts countVersions(int shard) {
    return awaitResult(
        getStore()
            .countVersions(
                CountVersionsRequest.newBuilder().setShard(shard).setFormat(FORMAT).build()));
  }

  /** Returns the positive record counts by version, summed over all shards. */
  protected final Map<Integer, Long> countRecords() {
    return sumCounts(VersionCounts::getRecordCountsMap);
  }

  protected final Map<Integer, Long> countResiduals() {
    return sumCounts(VersionCounts::getResidualCountsMap);
  }

  /** Pages through the range of {@code firstScan}, and passes each page to {@code action}. */
  protected final void scanRange(
      ScanRequest firstScan, BiConsumer<ScanRequest, ScanResponse> action) {
    ScanRequest.Builder scan = firstScan.toBuilder();
    do {
      ScanResponse page = awaitResult(getStore().scanRecords(scan.build()));
      if (page.getRecordsCount() > 0) {
        action.accept(scan.build(), page);
      }
      scan.getRangeBuilder().setStart(page.getNextStart());
    } while (!scan.getRange().getStart().isEmpty());
  }

  /** Runs {@link #scanRange} on every shard. */
  protected final void scanShards(
      ScanRequest.Builder scan, BiConsumer<ScanRequest, ScanResponse> action) {
    for (int shard = 0; shard < getStore().getShardCount(); shard++) {
      scanRange(scan.setShard(shard).build(), action);
    }
  }

  /** Returns every record of every shard. */
  protected final List<ScannedRecord> listRecords(long epoch) {
    List<ScannedRecord> records = new ArrayList<>();
    scanShards(createScan(epoch, 0, 3), (scan, page) -> records.addAll(page.getRecordsList()));
    return records;
  }

  /**
   * Scans every shard, and returns the conversions to {@code targetVersion} without sending them.
   */
  protected final List<ConvertRequest> prepareConversions(long epoch, int targetVersion) {
    List<ConvertRequest> conversions = new ArrayList<>();
    scanShards(
        createScan(epoch, 0, targetVersion),
        (scan, page) -> conversions.add(createConversion(scan, page)));
    return conversions;
  }

  /** Sends {@code conversions}, and returns the number of converted records. */
  protected final int sendConversions(List<ConvertRequest> conversions) {
    return conversions.stream()
        .mapToInt(request -> awaitResult(getStore().convertRecords(request)).getConvertedCount())
        .sum();
  }

  /** Asserts that {@code future} fails with {@code expectedCode}, and returns the failure. */
  protected final Failure assertFailure(CompletableFuture<?> future, ErrorCode expectedCode) {
    Throwable error = catchThrowable(() -> awaitResult(future));
    assertThat(error).as("failure with code=%s", expectedCode).isNotNull();
    Failure failure = PhasegateException.from(error).getFailure();
    assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(expectedCode);
    return failure;
  }

  private Map<Integer, Long> sumCounts(Function<VersionCounts, Map<Integer, Long>> selector) {
    Map<Integer, Long> totals = new TreeMap<>();
    for (int shard = 0; shard < getStore().getShardCount(); shard++) {
      selector
          .apply(countVersions(shard))
          .forEach((version, count) -> totals.merge(version, count, Long::sum));
    }
    totals.values().removeIf(count -> count == 0);
    return totals;
  }
}
