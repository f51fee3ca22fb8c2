package io.phasegate.coordinator.backfill;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The p99 of one operation type with no backfill. It is that of the fastest recent period, because
 * the latest period is in the rollout, which has already raised the latency.
 */
final class LatencyBaseline {
  private static final int WINDOWS_PER_PERIOD = 20;

  /** Periods overlap: each window ends one. */
  private static final int PERIOD_COUNT = 300;

  private final Deque<Long> windowMicros = new ArrayDeque<>();
  private final Deque<Long> periodMicros = new ArrayDeque<>();

  void addWindow(long p99Micros) {
    if (windowMicros.size() == WINDOWS_PER_PERIOD) {
      periodMicros.add(computeLatestPeriodMicros());
      windowMicros.remove();
    }
    if (periodMicros.size() > PERIOD_COUNT) {
      periodMicros.remove();
    }
    windowMicros.add(p99Micros);
  }

  void discardEarlierPeriods() {
    periodMicros.clear();
  }

  boolean isMeasured() {
    return !windowMicros.isEmpty();
  }

  long getMicros() {
    return periodMicros.stream().reduce(computeLatestPeriodMicros(), Math::min);
  }

  /**
   * Returns the upper tercile of the windows: it ignores warm-up, yet includes recurring spikes.
   */
  private long computeLatestPeriodMicros() {
    return windowMicros.stream().sorted().toList().get((windowMicros.size() - 1) * 2 / 3);
  }
}
