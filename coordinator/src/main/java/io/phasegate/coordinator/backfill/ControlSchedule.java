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
   * @param isSuspect whether the latency was far above its target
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
   * Ends a window of the stop, and returns whether it is the control, after which the backfill
   * resumes.
   *
   * @param isWithinLimits whether every operation type has enough samples, and is within its limit
   */
  boolean closeStoppedWindow(boolean isWithinLimits) {
    windowCount++;
    if (windowCount <= SETTLING_WINDOW_COUNT
        || (!isWithinLimits && windowCount < MAX_STOPPED_WINDOW_COUNT)) {
      return false;
    }
    // While controls confirm that the backfill is the cause, more of them only cost time.
    interval =
        isWithinLimits
            ? Math.min(MAX_INTERVAL, Math.max(MIN_INTERVAL, 2 * interval))
            : MIN_INTERVAL;
    stopped = false;
    windowCount = 0;
    return true;
  }

  boolean isSettling() {
    return windowCount < SETTLING_WINDOW_COUNT;
  }
}
