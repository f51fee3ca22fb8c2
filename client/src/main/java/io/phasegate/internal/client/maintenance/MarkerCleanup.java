package io.phasegate.internal.client.maintenance;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.protocol.StoreError;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.AdvanceWatermarksResponse;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.SettledRange;
import io.phasegate.protocol.StoreKind;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Sends a table shard the settled ranges that it lacks, in requests of bounded size. */
final class MarkerCleanup {
  private static final int MAX_REQUEST_RANGE_COUNT = 256;
  private static final long MIN_RESEND_INTERVAL_MILLIS = 60_000;

  /** The average rate, over all shards, at which ranges are sent again. */
  private static final long MAX_RESENT_RANGES_PER_MILLISECOND = 20;

  private record UnsentRanges(Iterator<SettledRange> ranges, long readingEnd) {}

  private final OperationRunner runner;
  private final Environment environment;
  private final TableStore table;
  private final SettlementCollector settlements;
  private final int shard;
  private final ExclusiveJob job;
  private final Map<String, SettledSet> appliedSets = new ConcurrentHashMap<>();
  private volatile long lastResendNanos;
  private volatile long appliedGeneration;
  private volatile boolean hasMarkers;

  MarkerCleanup(
      OperationRunner runner, TableStore table, SettlementCollector settlements, int shard) {
    this.runner = runner;
    this.environment = runner.getEnvironment();
    this.table = table;
    this.settlements = settlements;
    this.shard = shard;
    this.job = new ExclusiveJob("Marker removal of tableShard=" + shard);
    this.lastResendNanos = environment.getMonotonicNanos();
  }

  /** Starts a round, unless one is running, for the {@code sources} that have markers. */
  void startRound(List<String> sources) {
    hasMarkers = !sources.isEmpty();
    if (hasMarkers) {
      settlements.refreshIfDue();
    }
    job.startIfIdle(() -> runRound(sources));
  }

  boolean hasMarkers() {
    return hasMarkers;
  }

  Optional<StoreError> findError() {
    return job.findError(StoreKind.TABLE, shard);
  }

  private CompletableFuture<Void> runRound(List<String> sources) {
    forgetAppliedSetsIfDue();
    long generation = settlements.getGeneration();
    if (generation != appliedGeneration) {
      appliedSets.clear();
      appliedGeneration = generation;
    }
    Map<String, SettledSet> sets = new HashMap<>();
    Map<String, UnsentRanges> newRanges = new LinkedHashMap<>();
    for (String source : sources) {
      SettledSet settled = settlements.getSettledSet(source, generation);
      sets.put(source, settled);
      newRanges.put(
          source,
          new UnsentRanges(
              settled
                  .streamNewRanges(appliedSets.getOrDefault(source, SettledSet.EMPTY))
                  .iterator(),
              settled.getReadingEnd()));
    }
    return sendRanges(generation, newRanges).thenRun(() -> appliedSets.putAll(sets));
  }

  /** A shard that was recovered from older state lacks ranges that it had confirmed. */
  private void forgetAppliedSetsIfDue() {
    long nowNanos = environment.getMonotonicNanos();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastResendNanos);
    if (elapsedMillis >= MIN_RESEND_INTERVAL_MILLIS
        && elapsedMillis
            >= settlements.countRanges()
                * table.getShardCount()
                / MAX_RESENT_RANGES_PER_MILLISECOND) {
      appliedSets.clear();
      lastResendNanos = nowNanos;
    }
  }

  private CompletableFuture<Void> sendRanges(
      long generation, Map<String, UnsentRanges> rangesBySource) {
    AdvanceWatermarksRequest.Builder request =
        AdvanceWatermarksRequest.newBuilder().setShard(shard);
    int rangeCount = 0;
    for (Map.Entry<String, UnsentRanges> entry : rangesBySource.entrySet()) {
      InboxWatermark.Builder watermark =
          InboxWatermark.newBuilder()
              .setSource(entry.getKey())
              .setReadingEnd(entry.getValue().readingEnd());
      Iterator<SettledRange> ranges = entry.getValue().ranges();
      for (; rangeCount < MAX_REQUEST_RANGE_COUNT && ranges.hasNext(); rangeCount++) {
        watermark.addRanges(ranges.next());
      }
      if (watermark.getRangesCount() > 0) {
        request.addWatermarks(watermark);
      }
    }
    return rangeCount == 0
        ? CompletableFuture.allOf()
        : sendUntilComplete(generation, request)
            .thenCompose(unused -> sendRanges(generation, rangesBySource));
  }

  /** Sends nothing once the shard's fence has shown a later generation. */
  private CompletableFuture<Void> sendUntilComplete(
      long generation, AdvanceWatermarksRequest.Builder request) {
    return runner
        .run(
            attempt ->
                attempt.getGeneration() == generation
                    ? table.advanceWatermarks(request.setHeader(attempt.header()).build())
                    : CompletableFuture.completedFuture(
                        AdvanceWatermarksResponse.getDefaultInstance()))
        .thenCompose(
            response ->
                response.getTruncated()
                    ? sendUntilComplete(generation, request)
                    : CompletableFuture.allOf());
  }
}
