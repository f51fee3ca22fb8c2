package io.phasegate.simulator;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;

/** A single-threaded event queue in simulated time. A seed determines the whole run. */
public final class Simulation {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);

  private final long seed;
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Runnable> invariants = new ArrayList<>();
  private long nowNanos;
  private long scheduledEventCount;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(this);
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns the number of events scheduled so far, which is equal in runs with the same seed. */
  public long getScheduledEventCount() {
    return scheduledEventCount;
  }

  /** Starts a process on {@code host}. To restart a process, kill it and start another. */
  public SimulatedProcess startProcess(String host) {
    return new SimulatedProcess(this, host);
  }

  /** Runs {@code invariant} after every event. It reports a violation by throwing. */
  public void addInvariant(Runnable invariant) {
    invariants.add(invariant);
  }

  /** Runs {@code task} after {@code delay}, outside every process. */
  public Cancellable schedule(Duration delay, Runnable task) {
    Event event =
        new Event(
            nowNanos + Math.max(0, delay.toNanos()),
            scheduledEventCount++,
            new CancellableTask(task));
    events.add(event);
    return event.task();
  }

  public void runFor(Duration duration) {
    runEvents(() -> false, duration);
  }

  /** Runs until {@code condition} holds, or throws an AssertionError after {@code timeout}. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!runEvents(condition, timeout)) {
      throw new AssertionError(
          "condition does not hold after timeout=" + timeout + ", seed=" + seed);
    }
  }

  /**
   * Runs until {@code future} completes, then returns its value or throws its PhasegateException.
   */
  public <T> T awaitResult(CompletableFuture<T> future) {
    runUntil(future::isDone, DEFAULT_TIMEOUT);
    try {
      return future.join();
    } catch (CompletionException e) {
      throw PhasegateException.from(e);
    }
  }

  private boolean runEvents(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = Math.max(nowNanos, deadlineNanos);
        return false;
      }
      events.remove();
      if (event.task().isCancelled()) {
        continue;
      }
      nowNanos = event.timeNanos();
      try {
        event.task().run();
        invariants.forEach(Runnable::run);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(
            "event failed at time=" + Duration.ofNanos(nowNanos) + ", seed=" + seed + ": " + e, e);
      }
    }
    return true;
  }

  private record Event(long timeNanos, long sequence, CancellableTask task)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }
}
