package io.phasegate.internal.client.queue;

import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Runs a suspect message without the other messages of its consumer, so that a crash that it causes
 * costs them no attempt. A session runs one suspect at a time, so a healthy message, which two
 * crashes make a suspect too, never again runs beside the suspect that caused them.
 *
 * @param maxPause bounds the wait for the running handlers, and then the time for which the suspect
 *     runs alone, so that a slow job does not stop the consumer
 */
record SuspectIsolation(
    Environment environment, Permits permits, AtomicBoolean suspectRunning, Duration maxPause) {
  /** Returns empty, without running {@code handling}, while the session has another suspect. */
  <R> Optional<CompletableFuture<R>> tryRunAlone(Supplier<CompletableFuture<R>> handling) {
    if (!suspectRunning.compareAndSet(false, true)) {
      return Optional.empty();
    }
    CompletableFuture<Void> pause = permits.pauseGrants();
    Cancellable drainTimeout = environment.schedule(maxPause, () -> pause.complete(null));
    return Optional.of(
        pause.thenCompose(
            unused -> {
              drainTimeout.cancel();
              Cancellable runTimeout =
                  environment.schedule(maxPause, () -> permits.resumeGrants(pause));
              return handling
                  .get()
                  .whenComplete(
                      (result, error) -> {
                        runTimeout.cancel();
                        suspectRunning.set(false);
                        permits.resumeGrants(pause);
                      });
            }));
  }
}
