package io.phasegate.internal.store.driver;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The timeout of the calls to one cache replica: a multiple of the latest call's duration. A fixed
 * timeout below a slow replica's latency would discard every response, and the retries would keep
 * the replica slow. Thread-safe.
 */
final class AdaptiveTimeout {
  private static final long MIN_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_NANOS = Duration.ofSeconds(8).toNanos();
  private static final int LATENCY_MULTIPLE = 3;

  private final Environment environment;
  private volatile long timeoutNanos = MIN_NANOS;

  AdaptiveTimeout(Environment environment) {
    this.environment = environment;
  }

  /** Starts {@code call} with the current timeout. */
  <R> CompletableFuture<R> runCall(Function<Duration, CompletableFuture<R>> call) {
    long startNanos = environment.getMonotonicNanos();
    CompletableFuture<R> result = call.apply(Duration.ofNanos(timeoutNanos));
    result.handle(
        (response, error) -> {
          if (error == null || PhasegateException.from(error).getCode() == ErrorCode.TIMEOUT) {
            long elapsedNanos = environment.getMonotonicNanos() - startNanos;
            timeoutNanos =
                Math.max(MIN_NANOS, Math.min(MAX_NANOS, LATENCY_MULTIPLE * elapsedNanos));
          }
          return null;
        });
    return result;
  }
}
