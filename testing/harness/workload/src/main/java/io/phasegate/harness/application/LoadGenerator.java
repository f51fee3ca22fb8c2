package io.phasegate.harness.application;

import io.phasegate.harness.history.HarnessClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread that sends several Poisson streams open-loop: the schedule does not depend on the
 * responses, and each operation is told when it was due, so a late send counts as latency.
 */
final class LoadGenerator {
  /** The scheduled time of an operation whose latency does not count. */
  static final long UNMEASURED = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(LoadGenerator.class);

  /** A stream that is further behind restarts its schedule, as after a pause of the process. */
  private static final long MAX_BACKLOG_NANOS = Duration.ofSeconds(5).toNanos();

  /** A backlog from the warm-up must not reach the measured operations. */
  private static final long MAX_WARMUP_BACKLOG_NANOS = Duration.ofMillis(10).toNanos();

  /**
   * Bounds the wait for {@link Sender#needsMoreOperations}, well below the runner's for an exit.
   */
  private static final Duration MAX_STOP_DELAY = Duration.ofSeconds(30);

  interface Sender {
    /** Starts one operation. The future fails only for a defect, which ends the process. */
    CompletableFuture<?> sendOperation(long scheduledMicros);

    /** Returns whether the generator must continue, although it was asked to stop. */
    default boolean needsMoreOperations() {
      return false;
    }
  }

  private static final class ArrivalStream {
    final double meanIntervalNanos;
    final Sender sender;
    long dueNanos;

    ArrivalStream(double ratePerSecond, Sender sender) {
      meanIntervalNanos = 1e9 / ratePerSecond;
      this.sender = sender;
    }
  }

  private final List<ArrivalStream> streams = new ArrayList<>();
  private final HarnessClock clock;
  private final SplittableRandom random;
  private final InFlightLimit inFlight;
  private final Thread thread;
  private long startNanos;
  private long warmupNanos;
  private volatile long stopNanos;
  private volatile boolean stopped;

  LoadGenerator(String threadName, HarnessClock clock, long seed, int maxInFlightCount) {
    this.clock = clock;
    random = new SplittableRandom(seed);
    inFlight = new InFlightLimit(maxInFlightCount);
    thread = new Thread(this::sendUntilStopped, threadName);
  }

  /** Adds a stream, before {@link #start}. */
  void addStream(double ratePerSecond, Sender sender) {
    if (ratePerSecond > 0) {
      streams.add(new ArrivalStream(ratePerSecond, sender));
    }
  }

  /** Starts sending. The rates rise linearly during the first half of {@code warmup}. */
  void start(Duration warmup) {
    startNanos = System.nanoTime();
    warmupNanos = warmup.toNanos();
    streams.forEach(stream -> scheduleNext(stream, startNanos));
    thread.start();
  }

  /** Stops sending once no sender needs more operations, and waits for those in flight. */
  void stop() throws InterruptedException {
    stopNanos = System.nanoTime();
    stopped = true;
    LockSupport.unpark(thread);
    thread.join();
    inFlight.awaitCompletion();
  }

  private boolean mustContinue() {
    return !stopped
        || (System.nanoTime() - stopNanos < MAX_STOP_DELAY.toNanos()
            && streams.stream().anyMatch(stream -> stream.sender.needsMoreOperations()));
  }

  private void sendUntilStopped() {
    while (mustContinue() && !streams.isEmpty()) {
      ArrivalStream next = streams.get(0);
      for (ArrivalStream stream : streams) {
        if (stream.dueNanos < next.dueNanos) {
          next = stream;
        }
      }
      long nowNanos = System.nanoTime();
      if (next.dueNanos > nowNanos) {
        LockSupport.parkNanos(next.dueNanos - nowNanos);
      } else {
        sendDueOperation(next, nowNanos);
      }
    }
  }

  private void sendDueOperation(ArrivalStream stream, long nowNanos) {
    long dueNanos = stream.dueNanos;
    long backlogNanos = nowNanos - dueNanos;
    long elapsedNanos = dueNanos - startNanos;
    if (elapsedNanos < warmupNanos) {
      if (random.nextDouble() * warmupNanos < 2.0 * elapsedNanos) {
        inFlight.startOperation(() -> stream.sender.sendOperation(UNMEASURED));
      }
      scheduleNext(stream, backlogNanos > MAX_WARMUP_BACKLOG_NANOS ? nowNanos : dueNanos);
      return;
    }
    inFlight.startOperation(() -> stream.sender.sendOperation(clock.convertToMicros(dueNanos)));
    if (backlogNanos > MAX_BACKLOG_NANOS) {
      LOGGER.warn("Skipping the operations of backlogMillis={}", backlogNanos / 1_000_000);
    }
    scheduleNext(stream, backlogNanos > MAX_BACKLOG_NANOS ? nowNanos : dueNanos);
  }

  private void scheduleNext(ArrivalStream stream, long fromNanos) {
    stream.dueNanos = fromNanos + (long) (random.nextExponential() * stream.meanIntervalNanos);
  }
}
