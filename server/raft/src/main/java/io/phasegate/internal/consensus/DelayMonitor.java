package io.phasegate.internal.consensus;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.consensus.log.MeanDelay;
import io.phasegate.internal.consensus.log.SharedLog;
import io.phasegate.internal.consensus.protocol.NodeDelays;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures this node's delays for its {@link SlownessDetector}, on the timer thread. Its queries
 * are thread-safe.
 */
final class DelayMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DelayMonitor.class);
  private static final Duration WINDOW = Duration.ofMillis(200);

  /** A timer as slow as the 100 ms period of a CPU quota can miss every stall. */
  private static final Duration BUSY_TIMER_INTERVAL = Duration.ofMillis(25);

  /** A lost request or response stalls its connection for TCP's minimum timeout of 200 ms. */
  private static final Duration ROUND_TRIP_LOSS_COST = Duration.ofMillis(400);

  private final Environment environment;
  private final SharedLog log;
  private final PeerMonitor peers;
  private final SlownessDetector detector;
  private final MeanDelay schedulingDelay = new MeanDelay();
  private long windowStartNanos;
  private volatile NodeDelays delays = NodeDelays.getDefaultInstance();
  private volatile boolean slow;
  private volatile @Nullable String unreadyReason;
  private volatile boolean closed;

  DelayMonitor(
      Environment environment, SharedLog log, PeerMonitor peers, SlownessDetector detector) {
    this.environment = environment;
    this.log = log;
    this.peers = peers;
    this.detector = detector;
    this.windowStartNanos = environment.getMonotonicNanos();
  }

  NodeDelays getDelays() {
    return delays;
  }

  boolean isSlow() {
    return slow;
  }

  Optional<String> findUnreadyReason() {
    return Optional.ofNullable(unreadyReason);
  }

  /** Schedules the next sample, which does so again until {@link #close}. */
  void scheduleSample() {
    Duration interval = delays.getSyncNanos() > 0 || slow ? BUSY_TIMER_INTERVAL : WINDOW;
    long dueNanos = environment.getMonotonicNanos() + interval.toNanos();
    environment.schedule(interval, () -> recordSample(dueNanos));
  }

  private void recordSample(long dueNanos) {
    if (closed) {
      return;
    }
    long nowNanos = environment.getMonotonicNanos();
    schedulingDelay.recordDelay(nowNanos - dueNanos);
    if (nowNanos - windowStartNanos >= WINDOW.toNanos()) {
      endWindow(nowNanos);
    }
    scheduleSample();
  }

  private void endWindow(long nowNanos) {
    windowStartNanos = nowNanos;
    delays =
        NodeDelays.newBuilder()
            .setSchedulingNanos(schedulingDelay.takeMeanNanos())
            .setSyncNanos(log.takeSyncNanos())
            .setRoundTripNanos(peers.getRoundTripNanos())
            .setRetransmissionNanos(
                (long)
                    (environment.sampleRetransmissionRatio()
                        * (double) ROUND_TRIP_LOSS_COST.toNanos()))
            .build();
    detector.recordWindow(nowNanos, delays, peers.listLivePings());
    unreadyReason = detector.findUnreadyReason().orElse(null);
    if (slow != detector.isSlow()) {
      slow = detector.isSlow();
      LOGGER.warn("This node has isSlow={}, with unreadyReason={}", slow, unreadyReason);
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
