package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.LatencyReport;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Compares the fleet's p99 of one operation type with its p99 before the backfill, or at the end of
 * a long stop. This shows harm that outlasts a short stop, but not that the backfill is its cause.
 */
final class LatencyBaseline {
  private static final int MIN_SAMPLE_COUNT = 200;
  private static final int IDLE_WINDOW_COUNT = 120;
  private static final int RUNNING_WINDOW_COUNT = 15;

  private final LatencyWindow window = new LatencyWindow();
  private final Deque<Long> idleMicros = new ArrayDeque<>();
  private final Deque<Long> runningMicros = new ArrayDeque<>();
  private long stoppedMicros;
  private long p99Micros;
  private double excess;

  void addReport(LatencyReport report) {
    window.addReport(report);
  }

  /** Ends a window. One with too few samples stays open, and the first is always a baseline. */
  void closeWindow(boolean isIdle) {
    excess = 0;
    if (window.getSampleCount() < MIN_SAMPLE_COUNT) {
      return;
    }
    p99Micros = window.drainP99Micros();
    if (isIdle || idleMicros.isEmpty()) {
      appendLatestP99(idleMicros, IDLE_WINDOW_COUNT);
    }
    appendLatestP99(runningMicros, RUNNING_WINDOW_COUNT);
    if (runningMicros.size() == RUNNING_WINDOW_COUNT) {
      // The cause of a high p99 in a long stop may have ended.
      stoppedMicros = Math.min(stoppedMicros, computeUpperQuartile(runningMicros));
    }
    excess = LatencyWindow.computeExcess(p99Micros, getBaselineMicros());
  }

  /**
   * Makes the latest window, which ended a long stop, the baseline if it is above {@code
   * maxExcess}.
   */
  void adoptStoppedWindow(double maxExcess) {
    if (excess > maxExcess) {
      stoppedMicros = p99Micros;
      runningMicros.clear();
    }
  }

  /** Returns the latest window's {@link LatencyWindow#computeExcess}, or 0 if it is still open. */
  double getExcess() {
    return excess;
  }

  /** Returns the p99 of the latest window, or 0 before the first. */
  long getP99Micros() {
    return p99Micros;
  }

  long getBaselineMicros() {
    return Math.max(stoppedMicros, computeUpperQuartile(idleMicros));
  }

  private void appendLatestP99(Deque<Long> history, int maxLength) {
    history.add(p99Micros);
    if (history.size() > maxLength) {
      history.remove();
    }
  }

  private static long computeUpperQuartile(Deque<Long> values) {
    return values.stream().sorted().skip(values.size() * 3L / 4).findFirst().orElse(0L);
  }
}
