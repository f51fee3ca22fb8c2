package io.phasegate.coordinator.backfill;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import org.HdrHistogram.Histogram;

/**
 * The p99 of one operation type with no backfill. At first it is among the lowest of the recent
 * periods with a comparable load, because the latest ones are in the rollout, which already raises
 * the latency. During a backfill only a control raises it, and a lower latency lowers it again.
 */
final class LatencyBaseline {
  static final int WINDOWS_PER_PERIOD = 10;

  private static final int MAX_PERIOD_COUNT = 30;
  private static final double MIN_COMPARABLE_LOAD_RATIO = 0.7;

  /** The lowest period is ignored once for each this many periods. */
  private static final int PERIODS_PER_OUTLIER = 15;

  /** The p99 of a single window scatters too much to lower the baseline. */
  private static final int RECENT_WINDOW_COUNT = 4;

  private static final double SIGNIFICANT_RATIO = 0.85;

  private static final int CONTROL_HISTORY_LENGTH = 5;

  /** {@code load} counts the fleet's operations of all types. */
  private record Period(long p99Micros, long load) {}

  private final Deque<Period> periods = new ArrayDeque<>();
  private final Histogram openPeriod = new Histogram(Integer.MAX_VALUE, 2);
  private final Deque<Long> recentMicros = new ArrayDeque<>();
  private final Deque<Long> controlHistoryMicros = new ArrayDeque<>();

  /** Replaces the initial baseline unless it is 0. */
  private long controlMicros;

  private int openWindowCount;
  private long openLoad;

  void addWindow(Histogram window, long load) {
    openPeriod.add(window);
    openLoad += load;
    if (++openWindowCount == WINDOWS_PER_PERIOD) {
      closePeriod();
    }
  }

  /** Ends the open period. An incomplete one counts only if there is no other. */
  void closePeriod() {
    if (openWindowCount == WINDOWS_PER_PERIOD || periods.isEmpty()) {
      periods.add(new Period(openPeriod.getValueAtPercentile(99), openLoad));
      if (periods.size() > MAX_PERIOD_COUNT) {
        periods.remove();
      }
    }
    openPeriod.reset();
    openWindowCount = 0;
    openLoad = 0;
  }

  /** Adopts the baseline that an earlier leader measured. */
  void restoreMicros(long p99Micros) {
    periods.add(new Period(p99Micros, Long.MAX_VALUE));
  }

  /** Adopts a latency that was measured while the backfill was stopped. */
  void setControl(long p99Micros) {
    controlMicros = p99Micros;
    recentMicros.clear();
  }

  /**
   * Adds a window that may include the backfill's harm, and therefore is only an upper bound.
   * Returns whether the recent windows show that the control is outdated.
   */
  boolean addUpperBound(long p99Micros) {
    recentMicros.add(p99Micros);
    if (recentMicros.size() > RECENT_WINDOW_COUNT) {
      recentMicros.remove();
    }
    long boundMicros = Math.max(getInitialMicros(), Collections.max(recentMicros));
    if (recentMicros.size() < RECENT_WINDOW_COUNT || !isSignificantlyLower(boundMicros)) {
      return false;
    }
    controlMicros = boundMicros;
    recordControl(boundMicros);
    return true;
  }

  /** Without this margin, the baseline would follow the minimum of the noise. */
  boolean isSignificantlyLower(long p99Micros) {
    return (double) p99Micros < SIGNIFICANT_RATIO * (double) getMicros();
  }

  /** Records evidence for {@link #getLowestMicros}. */
  void recordControl(long p99Micros) {
    controlHistoryMicros.add(p99Micros);
    if (controlHistoryMicros.size() > CONTROL_HISTORY_LENGTH) {
      controlHistoryMicros.remove();
    }
  }

  /** Returns the lowest of the recent controls and the baseline. */
  long getLowestMicros() {
    return controlHistoryMicros.stream().reduce(getMicros(), Math::min);
  }

  void clearControls() {
    controlHistoryMicros.clear();
    controlMicros = 0;
  }

  boolean isMeasured() {
    return openWindowCount > 0 || !periods.isEmpty();
  }

  long getMicros() {
    return controlMicros > 0 ? controlMicros : getInitialMicros();
  }

  /** Returns the baseline from before the backfill. */
  long getInitialMicros() {
    long[] sortedMicros =
        periods.stream()
            .filter(
                period ->
                    (double) period.load()
                        >= MIN_COMPARABLE_LOAD_RATIO * (double) periods.getLast().load())
            .mapToLong(Period::p99Micros)
            .sorted()
            .toArray();
    return sortedMicros.length == 0
        ? openPeriod.getValueAtPercentile(99)
        : sortedMicros[sortedMicros.length / PERIODS_PER_OUTLIER];
  }
}
