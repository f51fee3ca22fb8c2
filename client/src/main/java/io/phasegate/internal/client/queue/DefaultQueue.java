package io.phasegate.internal.client.queue;

import io.phasegate.client.queue.AsyncMessageHandler;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.DeadLetters;
import io.phasegate.client.queue.MessageBatch;
import io.phasegate.client.queue.MessageHandler;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.format.ValueSnapshot;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.QueueName;
import io.phasegate.protocol.QueuePartition;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs the operations of a {@link Queue} on the session's queue store. */
final class DefaultQueue<T> extends Queue<T> {
  private final QueueClient client;
  private final Format<T> format;
  private final String name;
  private final MessageIdAllocator allocator;

  DefaultQueue(QueueClient client, Format<T> format, String name) {
    QueueRules.checkName("queue", name);
    this.client = client;
    this.format = format;
    this.name = name;
    this.allocator = new MessageIdAllocator(client.getRunner().getEnvironment(), client.getStore());
  }

  @Override
  public WriteResult enqueue(T value) {
    return enqueue(value, Duration.ZERO);
  }

  @Override
  public WriteResult enqueue(T value, Duration delay) {
    return enqueueInTransaction(value, delay)
        .orElseGet(() -> createBatch(List.of(value), delay).send());
  }

  @Override
  public CompletableFuture<WriteResult> enqueueAsync(T value) {
    return enqueueAsync(value, Duration.ZERO);
  }

  @Override
  public CompletableFuture<WriteResult> enqueueAsync(T value, Duration delay) {
    return enqueueInTransaction(value, delay)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> createBatch(List.of(value), delay).sendAsync());
  }

  private Optional<WriteResult> enqueueInTransaction(T value, Duration delay) {
    return client
        .findCalls()
        .map(
            transaction -> {
              try {
                FollowUp<T> message =
                    new FollowUp<>(this, captureValue(value), toDelayMillis(delay));
                OutboxRelay relay =
                    new OutboxRelay(client.getRunner(), client.getStores(), /* shard= */ 0);
                long generation = Generations.getGenerationId(client.getRunner().getState());
                return transaction.addMessage(
                    message::encodeMessage,
                    position ->
                        client
                            .getRelayLimiter()
                            .submitRelay(() -> relay.relayFollowUp(generation, position, message)));
              } catch (PhasegateException e) {
                return WriteResult.fromError(e);
              }
            });
  }

  @Override
  public MessageBatch<T> createBatch(List<T> values, Duration delay) {
    return new DefaultMessageBatch<>(this, client, allocator, values, delay);
  }

  @Override
  public QueueConsumer consume(ConsumerOptions options, MessageHandler<T> handler) {
    WorkerPool pool =
        client
            .getRunner()
            .getEnvironment()
            .createWorkerPool("consumer-" + name, options.concurrency());
    DefaultQueueConsumer consumer =
        consumeAsync(
            options,
            message ->
                CallerThread.callAsync(
                    () -> {
                      handler.handleMessage(message);
                      return message;
                    },
                    pool));
    consumer.addCloseListener(pool::close);
    return consumer;
  }

  @Override
  public DefaultQueueConsumer consumeAsync(
      ConsumerOptions options, AsyncMessageHandler<T> handler) {
    DefaultQueueConsumer consumer = DefaultQueueConsumer.start(client, this, options, handler);
    client.addConsumer(consumer);
    consumer.addCloseListener(
        client
            .getRunner()
            .getMetrics()
            .addConsumer(
                QueueName.newBuilder().setFormat(format.getName()).setQueue(name).build()));
    return consumer;
  }

  @Override
  public DeadLetters getDeadLetters() {
    return new DefaultDeadLetters(client.getStore(), format.getName(), name, client.getRunner());
  }

  @Override
  public Format<T> getFormat() {
    return format;
  }

  @Override
  public String getName() {
    return name;
  }

  QueuePartition getPartition(int shard) {
    return QueuePartition.newBuilder()
        .setShard(shard)
        .setFormat(format.getName())
        .setQueue(name)
        .build();
  }

  ValueSnapshot<T> captureValue(T value) {
    return ValueSnapshot.captureMessage(format, value, client.getRunner().getState());
  }

  Envelope encodeValue(Attempt attempt, ValueSnapshot<T> value) {
    return value.encodeRecord(
        attempt.getFormatState(format.getName()), null, client.getRunner().getMetrics());
  }

  /** A negative delay comes from a due time that has passed, so the message is due at once. */
  static long toDelayMillis(Duration delay) {
    return Math.max(0, TimeUnit.MILLISECONDS.convert(delay));
  }
}
