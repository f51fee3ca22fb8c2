package io.phasegate.internal.client.queue;

import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a suspect message without the other messages of its session, so that a crash that it causes
 * costs them no attempt. A session isolates one suspect at a time, so a healthy message, which the
 * same crashes make a suspect too, never again runs beside the suspect that caused them. After each
 * pause the consumers run for as long as it lasted, so many suspects take at most half of their
 * time. Thread-safe.
 */
final class SuspectIsolation {
  private final Environment environment;
  private final StartDelay startDelay;
  private final List<Permits> consumers = new CopyOnWriteArrayList<>();
  private final AtomicReference<@Nullable Pause> currentPause = new AtomicReference<>();
  private final AtomicInteger lastAttemptCount = new AtomicInteger();
  private volatile long nextPauseNanos;

  SuspectIsolation(Environment environment) {
    this.environment = environment;
    this.startDelay = new StartDelay(environment);
    this.nextPauseNanos = environment.getMonotonicNanos();
  }

  /** A message that is no suspect must wait for its end, and then check for a pause. */
  StartDelay getStartDelay() {
    return startDelay;
  }

  void addConsumer(Permits permits) {
    consumers.add(permits);
    startDelay.scheduleEnd();
    Pause pause = currentPause.get();
    if (pause != null) {
      pause.pauseConsumer(permits, /* heldCount= */ 0);
    }
  }

  void removeConsumer(Permits permits) {
    consumers.remove(permits);
  }

  void recordLastAttemptStart() {
    lastAttemptCount.incrementAndGet();
  }

  void recordLastAttemptEnd() {
    lastAttemptCount.decrementAndGet();
  }

  /** Returns whether a crash could make a message of the session a dead letter. */
  boolean hasLastAttempt() {
    return lastAttemptCount.get() > 0;
  }

  /**
   * Returns empty, without running {@code handling}, while the session isolates another suspect, or
   * has just done so.
   *
   * @param owner the consumer of which the suspect holds a permit
   * @param maxPause bounds the wait for the running handlers, and then the time for which the
   *     suspect runs alone, so that a slow job does not stop the consumers
   * @param isLastAttempt whether a crash would make the suspect a dead letter. No other suspect
   *     then starts until it ends.
   */
  <R> Optional<CompletableFuture<R>> tryRunAlone(
      Permits owner,
      Duration maxPause,
      boolean isLastAttempt,
      Supplier<CompletableFuture<R>> handling) {
    Pause pause = new Pause();
    if (pause.startNanos - nextPauseNanos < 0 || !currentPause.compareAndSet(null, pause)) {
      return Optional.empty();
    }
    CompletableFuture<Void> drained =
        CompletableFuture.allOf(
            consumers.stream()
                .map(permits -> pause.pauseConsumer(permits, permits.equals(owner) ? 1 : 0))
                .toArray(CompletableFuture<?>[]::new));
    // The delayed messages find their consumers paused, and release their permits.
    startDelay.endDelay();
    Cancellable drainTimeout =
        environment.schedule(
            maxPause,
            () -> {
              pause.markHandlersOverdue();
              drained.complete(null);
            });
    return Optional.of(
        drained.thenCompose(
            unused -> {
              drainTimeout.cancel();
              Cancellable runTimeout =
                  environment.schedule(
                      maxPause,
                      () -> {
                        pause.markHandlersOverdue();
                        pause.resumeConsumers();
                        if (!isLastAttempt) {
                          currentPause.compareAndSet(pause, null);
                        }
                      });
              return handling
                  .get()
                  .whenComplete(
                      (result, error) -> {
                        runTimeout.cancel();
                        pause.resumeConsumers();
                        currentPause.compareAndSet(pause, null);
                      });
            }));
  }

  private final class Pause {
    private final long startNanos = environment.getMonotonicNanos();
    private final Map<Permits, CompletableFuture<Void>> drains = new LinkedHashMap<>();
    private boolean resumed;

    /** Returns a future that completes when the consumer's other handlers have ended. */
    synchronized CompletableFuture<Void> pauseConsumer(Permits permits, int heldCount) {
      return resumed
          ? CompletableFuture.allOf()
          : drains.computeIfAbsent(permits, unused -> permits.pauseGrants(heldCount));
    }

    synchronized void markHandlersOverdue() {
      drains.keySet().forEach(Permits::markHandlersOverdue);
    }

    void resumeConsumers() {
      synchronized (this) {
        if (!resumed) {
          long nowNanos = environment.getMonotonicNanos();
          nextPauseNanos = nowNanos + (nowNanos - startNanos);
        }
        resumed = true;
      }
      // No consumer is added any more, and a grant runs its receive outside the lock.
      drains.forEach(Permits::resumeGrants);
    }
  }
}
