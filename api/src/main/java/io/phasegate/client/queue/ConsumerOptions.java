package io.phasegate.client.queue;

import io.phasegate.core.Internal;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.QueueRules;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The settings of a consumer. Start from {@link #DEFAULT}.
 *
 * @param concurrency the limit of messages being handled at once
 * @param visibilityTimeout how long after its consumer stops a message is delivered again
 * @param maxAttempts the number of deliveries after which a message becomes a dead letter
 * @param retryDelay the delay after the first failed attempt; it doubles with each further one
 * @param steps the names of the steps that the handler may run
 * @param maxSearchedShardCount see {@link #withMaxSearchedShardCount}
 * @param errorListener receives the failures of handlers, decoding, receiving and acknowledging; it
 *     must not block
 */
public record ConsumerOptions(
    int concurrency,
    Duration visibilityTimeout,
    int maxAttempts,
    Duration retryDelay,
    List<String> steps,
    int maxSearchedShardCount,
    Consumer<PhasegateException> errorListener) {
  private static final Logger logger = LoggerFactory.getLogger(QueueConsumer.class);
  private static final int MAX_CONCURRENCY = 100_000;
  private static final int MAX_RETRY_DOUBLINGS = 10;

  /** The name of the step that {@link Message#runOnce} runs. */
  public static final String MAIN_STEP = "main";

  public static final ConsumerOptions DEFAULT =
      new ConsumerOptions(
          8,
          Duration.ofSeconds(30),
          10,
          Duration.ofSeconds(1),
          List.of(MAIN_STEP),
          64,
          failure -> logger.warn("A queue consumer failed and will retry", failure));

  public ConsumerOptions {
    steps = List.copyOf(steps);
    QueueRules.checkRange("concurrency", concurrency, 1, MAX_CONCURRENCY);
    QueueRules.checkRange(
        "visibilityTimeoutMillis", visibilityTimeout.toMillis(), 1, QueueRules.MAX_DELAY_MILLIS);
    QueueRules.checkRange("maxAttempts", maxAttempts, 1, Integer.MAX_VALUE);
    QueueRules.checkRange(
        "retryDelayMillis", retryDelay.toMillis(), 0, QueueRules.MAX_DELAY_MILLIS);
    QueueRules.checkRange("stepCount", steps.size(), 1, QueueRules.MAX_STEP_COUNT);
    QueueRules.checkRange("maxSearchedShardCount", maxSearchedShardCount, 0, Integer.MAX_VALUE);
    steps.forEach(step -> QueueRules.checkName("step", step));
  }

  public ConsumerOptions withConcurrency(int value) {
    return new ConsumerOptions(
        value,
        visibilityTimeout,
        maxAttempts,
        retryDelay,
        steps,
        maxSearchedShardCount,
        errorListener);
  }

  public ConsumerOptions withVisibilityTimeout(Duration value) {
    return new ConsumerOptions(
        concurrency, value, maxAttempts, retryDelay, steps, maxSearchedShardCount, errorListener);
  }

  public ConsumerOptions withMaxAttempts(int value) {
    return new ConsumerOptions(
        concurrency,
        visibilityTimeout,
        value,
        retryDelay,
        steps,
        maxSearchedShardCount,
        errorListener);
  }

  public ConsumerOptions withRetryDelay(Duration value) {
    return new ConsumerOptions(
        concurrency,
        visibilityTimeout,
        maxAttempts,
        value,
        steps,
        maxSearchedShardCount,
        errorListener);
  }

  /**
   * Declares the handler's steps. A message with a committed step that is not in {@code names}
   * waits for another consumer, because a renamed step would run twice.
   */
  public ConsumerOptions withSteps(String... names) {
    return new ConsumerOptions(
        concurrency,
        visibilityTimeout,
        maxAttempts,
        retryDelay,
        List.of(names),
        maxSearchedShardCount,
        errorListener);
  }

  /**
   * Sets the largest table in which the delivery after a crash searches every shard for committed
   * steps. In a larger table, each step first records its shard in the queue. That costs one more
   * durable write per step, and limits the search to the recorded shards.
   */
  public ConsumerOptions withMaxSearchedShardCount(int value) {
    return new ConsumerOptions(
        concurrency, visibilityTimeout, maxAttempts, retryDelay, steps, value, errorListener);
  }

  public ConsumerOptions withErrorListener(Consumer<PhasegateException> value) {
    return new ConsumerOptions(
        concurrency,
        visibilityTimeout,
        maxAttempts,
        retryDelay,
        steps,
        maxSearchedShardCount,
        value);
  }

  @Internal
  public long computeRetryDelayMillis(int attemptCount) {
    return Math.min(
        QueueRules.MAX_DELAY_MILLIS,
        retryDelay.toMillis() << Math.min(attemptCount - 1, MAX_RETRY_DOUBLINGS));
  }
}
