package io.phasegate.rpc;

import java.time.Duration;

/**
 * Aligns long timers, so that those of many sessions expire together. Their heartbeats then share a
 * wake-up and a packet, on the coordinator too.
 */
final class TimerSlack {
  private static final long MIN_DELAY_NANOS = 500_000_000;
  private static final long MAX_SLACK_NANOS = 1 << 25;
  private static final int DELAY_TO_SLACK_RATIO = 25;

  private TimerSlack() {}

  /** Returns the time from {@code nowNanos} to the first aligned instant after {@code delay}. */
  static Duration extendDelay(long nowNanos, Duration delay) {
    long delayNanos = delay.toNanos();
    if (delayNanos < MIN_DELAY_NANOS) {
      return delay;
    }
    long slackNanos =
        Math.min(MAX_SLACK_NANOS, Long.highestOneBit(delayNanos / DELAY_TO_SLACK_RATIO));
    return delay.plusNanos(Math.floorMod(-(nowNanos + delayNanos), slackNanos));
  }
}
