package io.phasegate.internal.client.cache;

import io.phasegate.core.runtime.Environment;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Permits an optional action at most once per interval. Thread-safe. */
final class IntervalLimiter {
  private final Environment environment;
  private final long intervalNanos;
  private final AtomicLong nextPermitNanos;

  IntervalLimiter(Environment environment, Duration interval) {
    this.environment = environment;
    this.intervalNanos = interval.toNanos();
    this.nextPermitNanos = new AtomicLong(environment.getMonotonicNanos());
  }

  boolean tryAcquire() {
    long nowNanos = environment.getMonotonicNanos();
    long permitNanos = nextPermitNanos.get();
    return nowNanos - permitNanos >= 0
        && nextPermitNanos.compareAndSet(permitNanos, nowNanos + intervalNanos);
  }
}
