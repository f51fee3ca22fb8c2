package io.phasegate.coordinator.backfill;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import org.HdrHistogram.Histogram;

/**
 * The p99 of one operation type with no backfill. At first it is among the lowest of the recent
 * periods with a comparable load, because the latest ones are in the rollout, which already raises
 * the latency. It rises during a backfill only if several controls in succession are above its
 * limit.
 */
final class LatencyBaseline {
  static final int WINDOWS_PER_PERIOD = 10;

  private static final int MAX_PERIOD_COUNT = 30;
  private static final double MIN_COMPARABLE_LOAD_RATIO = 0.7;

  /** The lowest period is ignored once for each this many periods. */
  private static final int PERIODS_PER_OUTLIER = 15;

  private static final int CONCLUSIVE_CONTROL_COUNT = 5;

  /** {@code load} counts the fleet's operations of all types. */
  private record Period(long p99Micros, long load) {}

  private final Deque<Period> periods = new ArrayDeque<>();
  private final Histogram openPeriod = new Histogram(Integer.MAX_VALUE, 2);
  private final Deque<Long> controlMicros = new ArrayDeque<>();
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

  void addControl(long p99Micros) {
    controlMicros.add(p99Micros);
    if (controlMicros.size() > CONCLUSIVE_CONTROL_COUNT) {
      controlMicros.remove();
    }
  }

  void clearControls() {
    controlMicros.clear();
  }

  boolean isMeasured() {
    return openWindowCount > 0 || !periods.isEmpty();
  }

  long getMicros() {
    return controlMicros.size() < CONCLUSIVE_CONTROL_COUNT
        ? getInitialMicros()
        : Collections.min(controlMicros);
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
