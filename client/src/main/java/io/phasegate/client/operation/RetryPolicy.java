package io.phasegate.client.operation;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.Futures;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Repeats one cache operation while no majority is available, until the operation timeout. */
public final class RetryPolicy {
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  private final Environment environment;
  private final long startNanos;

  /** Creates a policy whose timeout starts now. */
  public RetryPolicy(Environment environment) {
    this(environment, environment.getMonotonicNanos());
  }

  RetryPolicy(Environment environment, long startNanos) {
    this.environment = environment;
    this.startNanos = startNanos;
  }

  /** Calls {@code operation} after a backoff, or throws {@code failure} if that is final. */
  public <R> CompletableFuture<R> retryOrThrow(
      PhasegateException failure, Supplier<CompletableFuture<R>> operation) {
    return Futures.createDelay(environment, findBackoff(failure).orElseThrow(() -> failure))
        .thenCompose(unused -> operation.get());
  }

  /** Returns the delay before the next attempt, or empty if {@code failure} is final. */
  Optional<Duration> findBackoff(PhasegateException failure) {
    long elapsedNanos = environment.getMonotonicNanos() - startNanos;
    // OVERLOADED too: a replica also sheds the backlog of a switch, which must cause no error (P8).
    return failure.isRetryable() && elapsedNanos < OPERATION_TIMEOUT.toNanos()
        ? Optional.of(RETRY_DELAY.plusNanos(elapsedNanos / 8))
        : Optional.empty();
  }
}
