package io.phasegate.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Repeats one operation while no majority is available, until the operation timeout. */
final class RetryPolicy {
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(15);

  /** A replica also sheds the backlog of a short stall, which must not become an error. */
  private static final Duration OVERLOAD_TIMEOUT = Duration.ofSeconds(3);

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
    Duration timeout =
        failure.getCode() == ErrorCode.OVERLOADED ? OVERLOAD_TIMEOUT : OPERATION_TIMEOUT;
    if (!failure.isRetryable() || elapsedNanos >= timeout.toNanos()) {
      throw failure;
    }
    return Futures.createDelay(environment, RETRY_DELAY.plusNanos(elapsedNanos / 8))
        .thenCompose(unused -> operation.get());
  }
}
