package io.phasegate.internal.client.operation;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether and when one operation is repeated: after a fence refusal, after a conflict with
 * another writer, or while a cache has no majority. A table or queue driver resends the unchanged
 * request to another replica itself, because only it can deduplicate that.
 */
public final class RetryPolicy {
  /** The conflicts after which a write fails with OVERLOADED. */
  public static final int MAX_CONFLICT_COUNT = 1000;

  /** A sealed cache replica map refuses operations until the next fleet step replaces it. */
  static final Duration UNCHANGED_STATE_BACKOFF = Duration.ofMillis(20);

  /** Allows 30 s of {@link #UNCHANGED_STATE_BACKOFF}. */
  private static final int MAX_FENCE_REFUSAL_COUNT = 1500;

  private static final Duration UNAVAILABILITY_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration MIN_UNAVAILABILITY_BACKOFF = Duration.ofMillis(10);

  /** The backoff prolongs an outage by at most an eighth. */
  private static final int UNAVAILABILITY_BACKOFF_DIVISOR = 8;

  private static final int MIN_BACKOFF_CONFLICT_COUNT = 32;
  private static final long MAX_CONFLICT_BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();

  private final Environment environment;
  private long startNanos;
  private int fenceRefusalCount;
  private int conflictCount;
  private long maxAddedBackoffNanos = Long.MAX_VALUE;
  private @Nullable LongSupplier answerNanos;

  /** Creates a policy whose timeout starts now. */
  public RetryPolicy(Environment environment) {
    this(environment, environment.getMonotonicNanos());
  }

  RetryPolicy(Environment environment, long startNanos) {
    this.environment = environment;
    this.startNanos = startNanos;
  }

  /** Limits the backoff while a cache is unavailable. */
  public RetryPolicy limitBackoff(Duration maxBackoff) {
    maxAddedBackoffNanos = maxBackoff.minus(MIN_UNAVAILABILITY_BACKOFF).toNanos();
    return this;
  }

  /**
   * Lets a TIMEOUT be retried for as long as the replicas answer other requests, because its cause
   * is then a slow process or network, and no outage.
   *
   * @param answerNanos returns the latest time since which every replica has answered
   */
  public RetryPolicy trackAnswers(LongSupplier answerNanos) {
    this.answerNanos = answerNanos;
    return this;
  }

  /** Counts a fence refusal, and returns whether another attempt is allowed. */
  boolean recordFenceRefusal() {
    // The time that a fence cost does not count as unavailability.
    startNanos = environment.getMonotonicNanos();
    return ++fenceRefusalCount < MAX_FENCE_REFUSAL_COUNT;
  }

  /**
   * Counts a conflict on {@code key}, and returns a random backoff or throws OVERLOADED. A key
   * admits one winner per attempt, so the backoff is a multiple of {@code attemptNanos}. After one
   * immediate retry it shrinks, so that the writer that has waited longest is the most likely to
   * win. Later it grows, which bounds the load of very many writers.
   */
  public Duration recordConflict(String key, long attemptNanos) {
    int earlierCount = conflictCount++;
    if (conflictCount >= MAX_CONFLICT_COUNT) {
      throw new PhasegateException(
          ErrorCode.OVERLOADED,
          "the commit of key=%s lost to concurrent writes conflictCount=%d times"
              .formatted(key, conflictCount));
    }
    int multiple =
        earlierCount == 0
            ? 0
            : Math.max(
                MIN_BACKOFF_CONFLICT_COUNT / earlierCount,
                earlierCount - MIN_BACKOFF_CONFLICT_COUNT);
    long boundNanos = Math.min(MAX_CONFLICT_BACKOFF_NANOS, attemptNanos * multiple);
    return Duration.ofNanos(Math.floorMod(environment.nextRandomLong(), boundNanos + 1));
  }

  /** Calls {@code operation} after a backoff, or throws {@code failure} if that is final. */
  public <R> CompletableFuture<R> retryOrThrow(
      PhasegateException failure, Supplier<CompletableFuture<R>> operation) {
    return Futures.createDelay(environment, findBackoff(failure).orElseThrow(() -> failure))
        .thenCompose(unused -> operation.get());
  }

  /** Returns the delay before a cache is tried again, or empty if {@code failure} is final. */
  Optional<Duration> findBackoff(PhasegateException failure) {
    long elapsedNanos = environment.getMonotonicNanos() - startNanos;
    // OVERLOADED too: a replica also sheds the backlog of a switch, which must cause no error (P8).
    return failure.isRetryable()
            && (elapsedNanos < UNAVAILABILITY_TIMEOUT.toNanos()
                || (failure.getCode() == ErrorCode.TIMEOUT
                    && elapsedNanos < Deadline.OPERATION_TIMEOUT.toNanos()
                    && hasRecentAnswers()))
        ? Optional.of(
            MIN_UNAVAILABILITY_BACKOFF.plusNanos(
                Math.min(maxAddedBackoffNanos, elapsedNanos / UNAVAILABILITY_BACKOFF_DIVISOR)))
        : Optional.empty();
  }

  private boolean hasRecentAnswers() {
    return answerNanos != null
        && environment.getMonotonicNanos() - answerNanos.getAsLong()
            < UNAVAILABILITY_TIMEOUT.toNanos();
  }
}
