package io.phasegate.client.queue;

import io.phasegate.client.operation.Attempt;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.ValueSnapshot;
import io.phasegate.core.format.Format;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.core.store.QueueRules;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.QueueName;
import io.phasegate.protocol.QueuePartition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A durable named queue of one format, in the application's type whatever version is stored.
 * Thread-safe. Messages are spread over partitions, so they have no total order.
 *
 * <p>An enqueue's future reports every outcome as a result and never fails. It completes on an
 * application thread, so its callbacks may block.
 */
public final class Queue<T> {
  private final QueueClient client;
  private final Format<T> format;
  private final String name;
  private final MessageIdAllocator allocator;

  Queue(QueueClient client, Format<T> format, String name) {
    QueueRules.checkName("queue", name);
    this.client = client;
    this.format = format;
    this.name = name;
    this.allocator = new MessageIdAllocator(client.getRunner().getEnvironment(), client.getStore());
  }

  /**
   * Adds one message. To be able to repeat it after an unknown outcome, use {@link #createBatch}.
   */
  public WriteResult enqueue(T value) {
    return enqueue(value, Duration.ZERO);
  }

  /** Adds one message that is delivered after {@code delay}, or at once if that is negative. */
  public WriteResult enqueue(T value, Duration delay) {
    return createBatch(List.of(value), delay).send();
  }

  public CompletableFuture<WriteResult> enqueueAsync(T value) {
    return enqueueAsync(value, Duration.ZERO);
  }

  public CompletableFuture<WriteResult> enqueueAsync(T value, Duration delay) {
    return createBatch(List.of(value), delay).sendAsync();
  }

  /** Returns an unsent batch of up to 10,000 messages that are delivered after {@code delay}. */
  public MessageBatch<T> createBatch(List<T> values, Duration delay) {
    return new MessageBatch<>(this, client, allocator, values, delay);
  }

  /** Starts a consumer that runs {@code handler} on up to {@code options.concurrency()} threads. */
  public QueueConsumer consume(ConsumerOptions options, MessageHandler<T> handler) {
    WorkerPool pool =
        client
            .getRunner()
            .getEnvironment()
            .createWorkerPool("consumer-" + name, options.concurrency());
    QueueConsumer consumer =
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

  /** Starts a consumer that calls {@code handler} on the shared application threads. */
  public QueueConsumer consumeAsync(ConsumerOptions options, AsyncMessageHandler<T> handler) {
    QueueConsumer consumer = QueueConsumer.start(client, this, options, handler);
    client.addConsumer(consumer);
    consumer.addCloseListener(
        client
            .getRunner()
            .getMetrics()
            .addConsumer(
                QueueName.newBuilder().setFormat(format.getName()).setQueue(name).build()));
    return consumer;
  }

  public DeadLetters getDeadLetters() {
    return new DeadLetters(
        client.getStore(), format.getName(), name, client.getRunner().getApplicationExecutor());
  }

  public Format<T> getFormat() {
    return format;
  }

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
