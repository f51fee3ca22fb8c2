package io.phasegate.internal.client.queue;

import io.phasegate.client.queue.AsyncMessageHandler;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.client.operation.BlockingCalls;
import io.phasegate.protocol.QueuePartition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Polls the partitions of one queue, within the consumer's concurrency limit. */
final class DefaultQueueConsumer extends QueueConsumer {
  /** The limit of partitions that one consumer waits on or receives from at once. */
  private static final int MAX_POLLER_COUNT = 8;

  private final Permits permits;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  private DefaultQueueConsumer(Permits permits) {
    this.permits = permits;
  }

  static <T> DefaultQueueConsumer start(
      QueueClient client,
      DefaultQueue<T> queue,
      ConsumerOptions options,
      AsyncMessageHandler<T> handler) {
    int shardCount = client.getStore().getShardCount();
    int pollerCount = Math.min(shardCount, MAX_POLLER_COUNT);
    // A receive from an unavailable shard holds its permits until it times out, so none gets all.
    int maxReceiveCount =
        Math.min(
            QueueRules.MAX_PAGE_COUNT,
            Math.max(1, options.concurrency() / Math.min(2, pollerCount)));
    Permits permits = new Permits(options.concurrency(), maxReceiveCount);
    client.getSuspectIsolation().addConsumer(permits);
    MessageReceiver<T> receiver =
        new MessageReceiver<>(client, queue.getFormat(), options, permits, handler);
    for (int firstShard = 0; firstShard < pollerCount; firstShard++) {
      List<QueuePartition> partitions =
          IntStream.iterate(firstShard, shard -> shard < shardCount, shard -> shard + pollerCount)
              .mapToObj(queue::getPartition)
              .toList();
      new PartitionPoller(client.getRunner(), client.getWaits(), partitions, permits, receiver)
          .visitNextPartition();
    }
    DefaultQueueConsumer consumer = new DefaultQueueConsumer(permits);
    consumer.addCloseListener(() -> client.getSuspectIsolation().removeConsumer(permits));
    return consumer;
  }

  @Override
  public CompletableFuture<Void> closeAsync() {
    return permits.close().thenAccept(closed::complete);
  }

  void addCloseListener(Runnable listener) {
    closed.thenRun(listener);
  }

  @Override
  public void close() {
    BlockingCalls.awaitUninterruptibly(this::closeAsync);
  }
}
