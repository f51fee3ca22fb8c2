package io.phasegate.internal.postgres.jdbc;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lets one caller of a process at a time ask a server that waits for the coordinator. The retries
 * of all callers would fill a pooler's queue, in which each query of the recovery waits too. The
 * interval is a share of the wait so far, so a short wait ends promptly. Thread-safe.
 *
 * @param <R> the server's refusal
 */
public final class ProbeSchedule<R> {
  private static final Duration MIN_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(1);
  private static final int WAIT_TO_INTERVAL_RATIO = 3;

  private volatile @Nullable R refusal;
  private long startNanos;
  private long nextProbeNanos;

  /** Returns the refusal that stands for this attempt, or nothing if it may reach the server. */
  public Optional<R> findRefusal(long nowNanos) {
    if (refusal == null) {
      return Optional.empty();
    }
    synchronized (this) {
      if (nowNanos - nextProbeNanos < 0) {
        return Optional.ofNullable(refusal);
      }
      scheduleProbe(nowNanos);
      return Optional.empty();
    }
  }

  public synchronized void recordRefusal(R newRefusal, long nowNanos) {
    if (refusal == null) {
      startNanos = nowNanos;
    }
    refusal = newRefusal;
    scheduleProbe(nowNanos);
  }

  /** Records any other answer of the server. */
  public void recordAnswer() {
    if (refusal != null) {
      refusal = null;
    }
  }

  private void scheduleProbe(long nowNanos) {
    long intervalNanos = (nowNanos - startNanos) / WAIT_TO_INTERVAL_RATIO;
    nextProbeNanos =
        nowNanos
            + Math.max(MIN_INTERVAL.toNanos(), Math.min(MAX_INTERVAL.toNanos(), intervalNanos));
  }
}
