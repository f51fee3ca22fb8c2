package io.phasegate.internal.client.maintenance;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.protocol.StoreError;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.ListSettledRangesRequest;
import io.phasegate.protocol.PartitionStatus;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.SettledRange;
import io.phasegate.protocol.StoreKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the settled messages of each queue partition once for all table shards. Thread-safe. */
final class SettlementCollector {
  private static final long MIN_INTERVAL_MILLIS = 5_000;

  /** The average rate at which ranges are read, which is about 2 MB/s. */
  private static final long MAX_RANGES_PER_MILLISECOND = 200;

  /** A recovery can restore messages that were settled in an earlier {@code generation}. */
  private record Reading(long generation, SettledSet settled) {}

  private final OperationRunner runner;
  private final Environment environment;
  private final Stores stores;
  private final List<ExclusiveJob> jobsByShard;
  private final Map<String, Reading> readingsBySource = new ConcurrentHashMap<>();
  private long lastRefreshNanos;
  private long intervalMillis;

  SettlementCollector(OperationRunner runner, Stores stores) {
    this.runner = runner;
    this.environment = runner.getEnvironment();
    this.stores = stores;
    this.lastRefreshNanos = environment.getMonotonicNanos();
    FencedStore queue = stores.getAll().get(StoreKind.QUEUE);
    this.jobsByShard =
        IntStream.range(0, queue == null ? 0 : queue.getShardCount())
            .mapToObj(
                shard -> new ExclusiveJob("Listing the settled messages of queueShard=" + shard))
            .toList();
  }

  /** Returns the latest set of {@code source}, if its read began in {@code generation}. */
  SettledSet getSettledSet(String source, long generation) {
    Reading reading = readingsBySource.get(source);
    return reading != null && reading.generation() == generation
        ? reading.settled()
        : SettledSet.EMPTY;
  }

  long getGeneration() {
    return Generations.getGenerationId(runner.getState());
  }

  long countRanges() {
    return readingsBySource.values().stream()
        .mapToLong(reading -> reading.settled().getRangeCount())
        .sum();
  }

  Stream<StoreError> streamErrors() {
    return IntStream.range(0, jobsByShard.size())
        .boxed()
        .flatMap(shard -> jobsByShard.get(shard).findError(StoreKind.QUEUE, shard).stream());
  }

  void refreshIfDue() {
    if (claimRefresh()) {
      IntStream.range(0, jobsByShard.size())
          .forEach(shard -> jobsByShard.get(shard).startIfIdle(() -> readShard(shard)));
    }
  }

  private synchronized boolean claimRefresh() {
    long nowNanos = environment.getMonotonicNanos();
    if (TimeUnit.NANOSECONDS.toMillis(nowNanos - lastRefreshNanos) < intervalMillis) {
      return false;
    }
    intervalMillis = Math.max(MIN_INTERVAL_MILLIS, countRanges() / MAX_RANGES_PER_MILLISECOND);
    lastRefreshNanos = nowNanos;
    return true;
  }

  private CompletableFuture<Void> readShard(int shard) {
    long generation = getGeneration();
    return stores
        .getQueue()
        .describeQueues(DescribeQueuesRequest.newBuilder().setShard(shard).build())
        .thenCompose(
            response -> {
              CompletableFuture<Void> reads = CompletableFuture.allOf();
              for (PartitionStatus status : response.getPartitionsList()) {
                reads =
                    reads.thenCompose(
                        unused ->
                            readPages(generation, status.getPartition(), 0, new ArrayList<>()));
              }
              return reads;
            });
  }

  private CompletableFuture<Void> readPages(
      long generation, QueuePartition partition, long startSequence, List<SettledRange> ranges) {
    return stores
        .getQueue()
        .listSettledRanges(
            ListSettledRangesRequest.newBuilder()
                .setPartition(partition)
                .setStartSequence(startSequence)
                .build())
        .thenCompose(
            page -> {
              ranges.addAll(page.getRangesList());
              if (page.hasNextSequence()) {
                return readPages(generation, partition, page.getNextSequence(), ranges);
              }
              storeRanges(generation, QueueRules.formatInboxSource(partition), ranges);
              return CompletableFuture.allOf();
            });
  }

  private void storeRanges(long generation, String source, List<SettledRange> ranges) {
    // Lagging by one round keeps the messages that are only in flight from splitting the ranges.
    Reading previous = readingsBySource.get(source);
    readingsBySource.put(
        source,
        new Reading(
            generation,
            SettledSet.create(ranges, previous == null ? 0 : previous.settled().getReadingEnd())));
  }
}
