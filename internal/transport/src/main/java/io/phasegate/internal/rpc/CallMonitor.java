package io.phasegate.internal.rpc;

import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds the unfinished calls of one group, and runs a listener while any is overdue, at intervals
 * that grow with the call's age. One timer serves all calls, because nearly every call finishes in
 * time. Thread-safe.
 */
final class CallMonitor<C extends CallMonitor.Entry> {
  private static final long MIN_INTERVAL_NANOS = 50_000_000;
  private static final long MAX_INTERVAL_NANOS = 1_000_000_000;
  private static final int AGE_TO_INTERVAL_RATIO = 4;

  /** The state that the monitor keeps in each call. Equal only to itself. */
  static class Entry {
    private final long startNanos;
    private long dueNanos;

    Entry(long startNanos, Duration expectedDuration) {
      this.startNanos = startNanos;
      this.dueNanos = startNanos + expectedDuration.toNanos();
    }
  }

  private final Environment environment;
  private final Runnable overdueListener;
  private final Set<C> calls = new LinkedHashSet<>();
  private @Nullable Cancellable timer;
  private long timerNanos;

  CallMonitor(Environment environment, Runnable overdueListener) {
    this.environment = environment;
    this.overdueListener = overdueListener;
  }

  synchronized void addCall(C call) {
    calls.add(call);
    scheduleCheck(call);
  }

  synchronized void removeCall(C call) {
    calls.remove(call);
  }

  /** Returns the unfinished calls, oldest first. */
  synchronized List<C> listCalls() {
    return List.copyOf(calls);
  }

  private void scheduleCheck(Entry call) {
    if (timer == null || timerNanos - call.dueNanos > MIN_INTERVAL_NANOS) {
      cancelTimer();
      timerNanos = call.dueNanos;
      long delayNanos = Math.max(MIN_INTERVAL_NANOS, timerNanos - environment.getMonotonicNanos());
      timer = environment.schedule(Duration.ofNanos(delayNanos), this::checkCalls);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void checkCalls() {
    if (rescheduleOverdueCalls()) {
      overdueListener.run();
    }
  }

  /** Returns whether any call was overdue. */
  private synchronized boolean rescheduleOverdueCalls() {
    cancelTimer();
    long nowNanos = environment.getMonotonicNanos();
    boolean isAnyOverdue = false;
    for (Entry call : calls) {
      if (nowNanos - call.dueNanos >= 0) {
        isAnyOverdue = true;
        long ageNanos = nowNanos - call.startNanos;
        call.dueNanos = nowNanos + Math.min(MAX_INTERVAL_NANOS, ageNanos / AGE_TO_INTERVAL_RATIO);
      }
      scheduleCheck(call);
    }
    return isAnyOverdue;
  }
}
