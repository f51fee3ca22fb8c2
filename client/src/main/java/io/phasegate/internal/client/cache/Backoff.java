package io.phasegate.internal.client.cache;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Random delays that separate contending operations, up to half of the time since its creation. */
final class Backoff {
  private static final long MAX_DELAY_NANOS = 4_000_000_000L;

  private final Environment environment;
  private final long startNanos;

  Backoff(Environment environment) {
    this.environment = environment;
    this.startNanos = environment.getMonotonicNanos();
  }

  CompletableFuture<?> createDelay() {
    long maxDelayNanos =
        Math.min(MAX_DELAY_NANOS, 1 + (environment.getMonotonicNanos() - startNanos) / 2);
    return Futures.createDelay(
        environment, Duration.ofNanos(Math.floorMod(environment.nextRandomLong(), maxDelayNanos)));
  }
}
