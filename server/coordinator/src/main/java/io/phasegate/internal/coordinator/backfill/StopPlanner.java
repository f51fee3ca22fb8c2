package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.membership.backfill.ShortStop;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the backfill stops, so that the signals can be measured without it. A short stop
 * shows the harm of the batches in progress. A long one also shows harm that outlasts them.
 */
final class StopPlanner {
  /**
   * What the latest window says of the need for a stop.
   *
   * @param isLimited whether a signal holds a budget below the maximum, or may soon
   * @param hasBaselineRisen whether the latency in short stops is above that of the latest pause
   * @param makesShortStops false for a backfill inside a store
   */
  record Situation(boolean isLimited, boolean hasBaselineRisen, boolean makesShortStops) {}

  // The windows of work before the next stop is planned.
  private static final int LIMITED_INTERVAL = 4;
  private static final int UNLIMITED_INTERVAL = 30;
  private static final int MIN_LONG_STOP_INTERVAL = 15;
  private static final int MAX_LONG_STOP_INTERVAL = 120;

  private static final int LONG_STOP_WINDOW_COUNT = 6;

  /** Spans a short stop, which corrects a baseline that noise has raised. */
  private static final int MIN_RISEN_WINDOW_COUNT = 8;

  /** The windows after a short stop in which heartbeats still report it. */
  private static final int REPORT_WINDOW_COUNT = 2;

  /** Members learn of a stop from the response to their next heartbeat. */
  private static final long NOTICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

  /** A fixed offset could coincide with periodic work, such as a flush. */
  private static final long MAX_JITTER_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SplittableRandom random = new SplittableRandom(0);
  private final boolean makesLongStops;
  private OptionalLong shortStopNanos = OptionalLong.empty();
  private int windowsSinceShortStop;
  private int windowsSinceLongStop;
  private int stoppedWindowCount;
  private int risenWindowCount;
  private int windowsUntilFirstReport = Integer.MAX_VALUE;
  private int longStopInterval = MIN_LONG_STOP_INTERVAL;

  StopPlanner(boolean makesLongStops) {
    this.makesLongStops = makesLongStops;
  }

  boolean isInLongStop() {
    return stoppedWindowCount > 0;
  }

  /** Returns whether a short stop since {@link #restartIntervals} has been reported. */
  boolean hasMeasuredStop() {
    return windowsUntilFirstReport == 0;
  }

  /** Returns the start of the short stop that is planned or in progress. */
  OptionalLong findShortStopNanos() {
    return shortStopNanos;
  }

  /** Returns the time from {@code startNanos} to {@code endNanos} in which no batch starts. */
  long computeStoppedNanos(long startNanos, long endNanos) {
    return shortStopNanos.isEmpty()
        ? 0
        : new ShortStop(shortStopNanos.getAsLong()).computeStoppedNanos(startNanos, endNanos);
  }

  /** Ends a window after which a stop would measure nothing, or that was itself part of a pause. */
  void closeUnusedWindow(long nowNanos) {
    removeFinishedStop(nowNanos);
    stoppedWindowCount = 0;
    windowsSinceShortStop = 0;
    windowsSinceLongStop = 0;
  }

  void closeWindow(long nowNanos, Situation situation) {
    removeFinishedStop(nowNanos);
    if (isInLongStop()) {
      stoppedWindowCount--;
      return;
    }
    windowsSinceShortStop++;
    windowsSinceLongStop++;
    risenWindowCount = situation.hasBaselineRisen() ? risenWindowCount + 1 : 0;
    if (shortStopNanos.isPresent()) {
      return;
    }
    if (makesLongStops
        && windowsSinceLongStop >= longStopInterval
        && (risenWindowCount >= MIN_RISEN_WINDOW_COUNT
            || (situation.isLimited() && !situation.makesShortStops()))) {
      stoppedWindowCount = LONG_STOP_WINDOW_COUNT;
      longStopInterval = Math.min(MAX_LONG_STOP_INTERVAL, 2 * longStopInterval);
      windowsSinceShortStop = 0;
      windowsSinceLongStop = 0;
    } else if (situation.makesShortStops()
        && windowsSinceShortStop
            >= (situation.isLimited() ? LIMITED_INTERVAL : UNLIMITED_INTERVAL)) {
      shortStopNanos = OptionalLong.of(nowNanos + NOTICE_NANOS + random.nextLong(MAX_JITTER_NANOS));
    }
  }

  /** Makes the first short stop due at the end of the current window. */
  void hastenFirstStop() {
    if (windowsUntilFirstReport > REPORT_WINDOW_COUNT && shortStopNanos.isEmpty()) {
      windowsSinceShortStop = UNLIMITED_INTERVAL;
    }
  }

  /** Makes the next long stop as early as the first. */
  void restartIntervals() {
    longStopInterval = MIN_LONG_STOP_INTERVAL;
    windowsUntilFirstReport = Integer.MAX_VALUE;
  }

  private void removeFinishedStop(long nowNanos) {
    if (windowsUntilFirstReport <= REPORT_WINDOW_COUNT) {
      windowsUntilFirstReport = Math.max(0, windowsUntilFirstReport - 1);
    }
    if (shortStopNanos.isPresent()
        && nowNanos - shortStopNanos.getAsLong() >= ShortStop.DURATION.toNanos()) {
      shortStopNanos = OptionalLong.empty();
      windowsUntilFirstReport = Math.min(windowsUntilFirstReport, REPORT_WINDOW_COUNT);
      windowsSinceShortStop = 0;
    }
  }
}
