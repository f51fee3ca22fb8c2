package io.phasegate.internal.client.queue;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Limits the outbox relays that follow a session's SQL commits. No caller waits for them, so
 * senders that outpace the queue would fill its connections and delay every other call to it.
 * Thread-safe.
 */
final class RelayLimiter {
  static final int MAX_RUNNING_COUNT = 128;
  static final int MAX_PENDING_COUNT = 10_000;

  private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_COUNT);
  private final ConcurrencyLimiter runningRelays;

  RelayLimiter(Executor executor) {
    runningRelays = new ConcurrencyLimiter(MAX_RUNNING_COUNT, executor);
  }

  /** Skips a relay beyond {@link #MAX_PENDING_COUNT}. The store maintenance relays its entry. */
  void submitRelay(Supplier<CompletableFuture<?>> relay) {
    if (pendingPermits.tryAcquire()) {
      runningRelays
          .runTask(() -> relay.get().thenRun(() -> {}))
          .whenComplete((unused, error) -> pendingPermits.release());
    }
  }
}
