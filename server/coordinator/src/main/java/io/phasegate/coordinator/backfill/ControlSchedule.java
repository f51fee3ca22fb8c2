package io.phasegate.coordinator.backfill;

/**
 * Decides when the backfill stops for a control: a measurement of the latency without it. Only a
 * control shows whether the backfill causes a rise in latency. Time is counted in windows.
 */
final class ControlSchedule {
  /** Leases end, queues drain, and reports arrive up to one window late. */
  private static final int SETTLING_WINDOW_COUNT = 2;

  /** Flushes and compactions outlast their writes, so a high result is measured again later. */
  private static final int MAX_STOPPED_WINDOW_COUNT = 6;

  private static final int SUSPECT_WINDOW_COUNT = 3;
  private static final int MIN_INTERVAL = 12;
  private static final int RAISED_BASELINE_INTERVAL = 24;
  private static final int MAX_INTERVAL = 192;

  private boolean stopped;
  private int windowCount;
  private int suspectWindowCount;
  private int interval;

  boolean isStopped() {
    return stopped;
  }

  /** Forgets the earlier controls, because no backfill runs. */
  void reset() {
    stopped = false;
    windowCount = 0;
    suspectWindowCount = 0;
    interval = 0;
  }

  /**
   * Ends a window in which the backfill ran.
   *
   * @param isSuspect whether the window gave reason to doubt the baseline
   * @param hasRaisedBaseline whether a limit rests on a high control, whose cause may have ended
   */
  void closeActiveWindow(boolean isSuspect, boolean hasRaisedBaseline) {
    windowCount++;
    suspectWindowCount = isSuspect ? suspectWindowCount + 1 : 0;
    if ((suspectWindowCount >= SUSPECT_WINDOW_COUNT && windowCount >= interval)
        || windowCount >= (hasRaisedBaseline ? RAISED_BASELINE_INTERVAL : MAX_INTERVAL)) {
      stopped = true;
      windowCount = 0;
      suspectWindowCount = 0;
    }
  }

  /**
   * Ends a window of the stop, and returns whether the stop has ended at its full length.
   *
   * @param isCauseConfirmed whether the window shows that the backfill caused the excess latency,
   *     which ends the stop early
   */
  boolean closeStoppedWindow(boolean isCauseConfirmed) {
    windowCount++;
    if (windowCount > SETTLING_WINDOW_COUNT && isCauseConfirmed) {
      endStop(/* hasBaselineRisen= */ false);
    }
    return windowCount == MAX_STOPPED_WINDOW_COUNT;
  }

  /** Ends the stop. While controls confirm the baseline, more of them only cost time. */
  void endStop(boolean hasBaselineRisen) {
    interval =
        hasBaselineRisen
            ? MIN_INTERVAL
            : Math.min(MAX_INTERVAL, Math.max(MIN_INTERVAL, 2 * interval));
    stopped = false;
    windowCount = 0;
  }

  boolean isSettling() {
    return windowCount < SETTLING_WINDOW_COUNT;
  }
}
