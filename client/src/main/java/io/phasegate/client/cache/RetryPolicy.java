package io.phasegate.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Repeats one operation while no majority is available, until the operation timeout. */
final class RetryPolicy {
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  private final Environment environment;
  private final long startNanos;

  RetryPolicy(Environment environment) {
    this.environment = environment;
    this.startNanos = environment.getMonotonicNanos();
  }

  long getElapsedNanos() {
    return environment.getMonotonicNanos() - startNanos;
  }

  /** Calls {@code operation} after a backoff, or throws {@code failure} if that is final. */
  <R> CompletableFuture<R> retryOrThrow(
      PhasegateException failure, Supplier<CompletableFuture<R>> operation) {
    long elapsedNanos = getElapsedNanos();
    // OVERLOADED too: a replica also sheds the backlog of a switch, which must cause no error (P8).
    if (!failure.isRetryable() || elapsedNanos >= OPERATION_TIMEOUT.toNanos()) {
      throw failure;
    }
    return Futures.createDelay(environment, RETRY_DELAY.plusNanos(elapsedNanos / 8))
        .thenCompose(unused -> operation.get());
  }
}
