package io.phasegate.internal.client.queue;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.OpenProducerRequest;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.RequestHeader;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Assigns message IDs, and with them shards. It sends to one shard until that producer is used up
 * and then moves to the next, so a process opens few producers and connections. Thread-safe.
 */
final class MessageIdAllocator {
  private static final int MESSAGES_PER_PRODUCER = 512;

  /** Far below the time in which a shard's history could pass a producer that is in use. */
  private static final Duration MAX_PRODUCER_AGE = Duration.ofMinutes(30);

  /** Consecutive message IDs. */
  record IdRange(int shard, ProducerId producer, long firstSequence) {}

  private final Environment environment;
  private final QueueStore store;
  private @Nullable CompletableFuture<ProducerId> producer;
  private int shard;
  private long startSequence;
  private long nextSequence;
  private long openedNanos;
  private RequestHeader openedHeader = RequestHeader.getDefaultInstance();

  MessageIdAllocator(Environment environment, QueueStore store) {
    this.environment = environment;
    this.store = store;
    this.shard = Math.floorMod(environment.nextRandomLong(), store.getShardCount());
  }

  synchronized CompletableFuture<IdRange> allocateIds(RequestHeader header, int messageCount) {
    // An earlier caller's request may have used up its timeout during a fault that has now ended.
    boolean requestPending = producer != null && !producer.isDone();
    CompletableFuture<IdRange> ids = reserveIds(header, messageCount);
    return requestPending
        ? ids.exceptionallyCompose(error -> reserveIds(header, messageCount))
        : ids;
  }

  private synchronized CompletableFuture<IdRange> reserveIds(
      RequestHeader header, int messageCount) {
    long nowNanos = environment.getMonotonicNanos();
    if (producer == null
        // A shard that was recovered from older state may not know the producer.
        || (header.getEpoch() > openedHeader.getEpoch()
            && Generations.getGenerationId(header) != Generations.getGenerationId(openedHeader))
        || producer.isCompletedExceptionally()
        || nextSequence - startSequence >= MESSAGES_PER_PRODUCER
        || nowNanos - openedNanos > MAX_PRODUCER_AGE.toNanos()) {
      shard = (shard + 1) % store.getShardCount();
      producer =
          store.openProducer(
              OpenProducerRequest.newBuilder().setHeader(header).setShard(shard).build());
      // A restored shard can assign a producer ID again, so the sequences make message IDs unique.
      startSequence = (environment.nextRandomLong() >>> 1) & -QueueRules.MAX_MESSAGES_PER_PRODUCER;
      nextSequence = startSequence;
      openedNanos = nowNanos;
      openedHeader = header;
    }
    int allocatedShard = shard;
    long firstSequence = nextSequence;
    nextSequence += messageCount;
    return producer.thenApply(id -> new IdRange(allocatedShard, id, firstSequence));
  }

  /** Moves later messages to another producer, after an enqueue to {@code failedShard} failed. */
  synchronized void abandonShard(int failedShard) {
    if (shard == failedShard) {
      producer = null;
    }
  }
}
