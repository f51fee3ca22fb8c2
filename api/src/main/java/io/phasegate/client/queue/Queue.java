package io.phasegate.client.queue;

import io.phasegate.client.result.WriteResult;
import io.phasegate.core.Internal;
import io.phasegate.core.format.Format;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A durable named queue of one format, in the application's type whatever version is stored.
 * Thread-safe. Messages are spread over partitions, so they have no total order.
 *
 * <p>An enqueue's future reports every outcome as a result and never fails. It completes on an
 * application thread, so its callbacks may block.
 */
public abstract class Queue<T> {
  @Internal
  protected Queue() {}

  /**
   * Adds one message. To be able to repeat it after an unknown outcome, use {@link #createBatch}.
   */
  public abstract WriteResult enqueue(T value);

  /** Adds one message that is delivered after {@code delay}, or at once if that is negative. */
  public abstract WriteResult enqueue(T value, Duration delay);

  public abstract CompletableFuture<WriteResult> enqueueAsync(T value);

  public abstract CompletableFuture<WriteResult> enqueueAsync(T value, Duration delay);

  /** Returns an unsent batch of up to 10,000 messages that are delivered after {@code delay}. */
  public abstract MessageBatch<T> createBatch(List<T> values, Duration delay);

  /** Starts a consumer that runs {@code handler} on up to {@code options.concurrency()} threads. */
  public abstract QueueConsumer consume(ConsumerOptions options, MessageHandler<T> handler);

  /** Starts a consumer that calls {@code handler} on the shared application threads. */
  public abstract QueueConsumer consumeAsync(
      ConsumerOptions options, AsyncMessageHandler<T> handler);

  public abstract DeadLetters getDeadLetters();

  public abstract Format<T> getFormat();

  public abstract String getName();
}
