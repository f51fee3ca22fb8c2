package io.phasegate.internal.membership;

import io.phasegate.core.runtime.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Notices that the process was paused, during which the cluster can have been stopped and
 * reconfigured. The pause ends with the leader's answer to a later call. Thread-safe.
 */
final class PauseDetector {
  /** Four missed ticks, and less than any stop and start of a cluster takes. */
  private static final long MIN_PAUSE_NANOS = Announcer.INTERVAL.multipliedBy(4).toNanos();

  /** The coordinator is not on the data path, so operations proceed without its answer. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

  private final Environment environment;
  private final Runnable pauseListener;
  private volatile CompletableFuture<Void> resumption = CompletableFuture.allOf();
  private volatile long lastTickNanos;

  PauseDetector(Environment environment, Runnable pauseListener) {
    this.environment = environment;
    this.pauseListener = pauseListener;
    this.lastTickNanos = environment.getMonotonicNanos();
  }

  /** Returns the end of the latest pause. Complete it with the answer to a call that starts now. */
  CompletableFuture<Void> getResumption() {
    if (environment.getMonotonicNanos() - lastTickNanos >= MIN_PAUSE_NANOS) {
      recordTick();
    }
    return resumption;
  }

  /** Call it every {@link Announcer#INTERVAL}. */
  void recordTick() {
    if (advanceTime()) {
      pauseListener.run();
    }
  }

  /** Returns whether the time since the previous tick was a pause. */
  private synchronized boolean advanceTime() {
    long nowNanos = environment.getMonotonicNanos();
    boolean wasPaused = nowNanos - lastTickNanos >= MIN_PAUSE_NANOS;
    if (wasPaused) {
      CompletableFuture<Void> next = new CompletableFuture<>();
      environment.schedule(ANSWER_TIMEOUT, () -> next.complete(null));
      resumption = next;
    }
    lastTickNanos = nowNanos;
    return wasPaused;
  }
}
