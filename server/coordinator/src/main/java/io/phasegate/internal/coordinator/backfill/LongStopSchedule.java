package io.phasegate.internal.coordinator.backfill;

/**
 * Decides when all backfills stop for several windows, to find the cause of a high p99 that the
 * short stops do not explain. Flushes and compactions outlast their writes.
 */
final class LongStopSchedule {
  /** Leases end, queues drain, and reports arrive up to one window late. */
  private static final int MIN_STOPPED_WINDOW_COUNT = 3;

  private static final int MAX_STOPPED_WINDOW_COUNT = 6;
  private static final int SUSPECT_WINDOW_COUNT = 5;
  private static final int MIN_INTERVAL = 12;
  private static final int MAX_INTERVAL = 96;

  private boolean stopped;
  private int windowCount;
  private int suspectWindowCount;
  private int interval;

  boolean isStopped() {
    return stopped;
  }

  /** Ends a window in which a backfill ran; {@code isSuspect} if its p99 is unexplained. */
  void closeRunningWindow(boolean isSuspect) {
    windowCount++;
    suspectWindowCount =
        isSuspect
            ? Math.min(SUSPECT_WINDOW_COUNT, suspectWindowCount + 1)
            : Math.max(0, suspectWindowCount - 1);
    if (suspectWindowCount >= SUSPECT_WINDOW_COUNT && windowCount >= interval) {
      stopped = true;
      windowCount = 0;
      suspectWindowCount = 0;
    }
  }

  /** Ends a window of the stop, and the stop too if it is long enough for a result. */
  void closeStoppedWindow(boolean hasRecovered) {
    if (++windowCount >= (hasRecovered ? MIN_STOPPED_WINDOW_COUNT : MAX_STOPPED_WINDOW_COUNT)) {
      interval = Math.min(MAX_INTERVAL, Math.max(MIN_INTERVAL, 2 * interval));
      stopped = false;
      windowCount = 0;
    }
  }
}
