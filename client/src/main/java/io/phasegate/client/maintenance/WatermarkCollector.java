package io.phasegate.client.maintenance;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.Stores;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.PartitionStatus;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Reads the watermark of each queue partition once for all table shards, so a round costs one
 * request per queue shard and one per table shard. Thread-safe.
 */
final class WatermarkCollector {
  private static final long MIN_INTERVAL_MILLIS = 5_000;

  /** The average rate at which watermarks may be sent to the table shards: 2 MB/s. */
  private static final long MAX_BYTES_PER_MILLISECOND = 2_000;

  private final Environment environment;
  private final Stores stores;
  private final List<ExclusiveJob> jobsByShard;
  private final Map<String, InboxWatermark> watermarksBySource = new ConcurrentHashMap<>();
  private final Map<String, Long> previousBoundsBySource = new ConcurrentHashMap<>();
  private long lastRefreshNanos;
  private long intervalMillis;

  WatermarkCollector(Environment environment, Stores stores) {
    this.environment = environment;
    this.stores = stores;
    this.lastRefreshNanos = environment.getMonotonicNanos();
    FencedStore queue = stores.getAll().get(StoreKind.QUEUE);
    this.jobsByShard =
        IntStream.range(0, queue == null ? 0 : queue.getShardCount())
            .mapToObj(shard -> new ExclusiveJob("Reading the watermarks of queueShard=" + shard))
            .toList();
  }

  Optional<InboxWatermark> findWatermark(String source) {
    return Optional.ofNullable(watermarksBySource.get(source));
  }

  void refreshIfDue() {
    if (claimRefresh()) {
      IntStream.range(0, jobsByShard.size())
          .forEach(shard -> jobsByShard.get(shard).startIfIdle(() -> readWatermarks(shard)));
    }
  }

  private synchronized boolean claimRefresh() {
    long nowNanos = environment.getMonotonicNanos();
    if (TimeUnit.NANOSECONDS.toMillis(nowNanos - lastRefreshNanos) < intervalMillis) {
      return false;
    }
    long roundBytes =
        watermarksBySource.values().stream().mapToLong(InboxWatermark::getSerializedSize).sum()
            * stores.getTable().getShardCount();
    intervalMillis = Math.max(MIN_INTERVAL_MILLIS, roundBytes / MAX_BYTES_PER_MILLISECOND);
    lastRefreshNanos = nowNanos;
    return true;
  }

  private CompletableFuture<Void> readWatermarks(int shard) {
    return stores
        .getQueue()
        .describeQueues(DescribeQueuesRequest.newBuilder().setShard(shard).build())
        .thenAccept(response -> response.getPartitionsList().forEach(this::storeWatermark));
  }

  private void storeWatermark(PartitionStatus status) {
    String source = QueueRules.formatInboxSource(status.getPartition());
    // Lagging by one round keeps the messages that are only in flight out of the exceptions.
    Long previousBound = previousBoundsBySource.put(source, status.getSettledBelow());
    long settledBelow =
        previousBound == null ? 0 : Math.min(previousBound, status.getSettledBelow());
    watermarksBySource.put(
        source,
        InboxWatermark.newBuilder()
            .setSource(source)
            .setSettledBelow(settledBelow)
            .addAllUnsettledSequences(
                status.getUnsettledSequencesList().stream()
                    .filter(sequence -> sequence < settledBelow)
                    .toList())
            .build());
  }
}
