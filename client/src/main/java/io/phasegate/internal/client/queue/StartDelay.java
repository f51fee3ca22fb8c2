package io.phasegate.internal.client.queue;

import io.phasegate.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Delays the first handlers of a session until its consumers have had time to receive a suspect
 * message. Otherwise a new poison message could terminate each start of the process while a healthy
 * suspect waits for its handler to end. Thread-safe.
 */
final class StartDelay {
  private static final Duration DURATION = Duration.ofMillis(500);

  private final Environment environment;
  private final List<CompletableFuture<Void>> waiters = new ArrayList<>();
  private boolean scheduled;
  private volatile boolean ended;

  StartDelay(Environment environment) {
    this.environment = environment;
  }

  /** Only the first call has an effect. */
  synchronized void scheduleEnd() {
    if (!scheduled) {
      scheduled = true;
      environment.schedule(DURATION, this::endDelay);
    }
  }

  boolean hasEnded() {
    return ended;
  }

  /** The futures complete in the order of the calls. */
  synchronized CompletableFuture<Void> waitForEnd() {
    if (ended) {
      return CompletableFuture.allOf();
    }
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    return waiter;
  }

  void endDelay() {
    List<CompletableFuture<Void>> released;
    synchronized (this) {
      ended = true;
      released = List.copyOf(waiters);
      waiters.clear();
    }
    released.forEach(waiter -> waiter.complete(null));
  }
}
