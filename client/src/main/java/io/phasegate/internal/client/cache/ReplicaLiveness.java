package io.phasegate.internal.client.cache;

import io.phasegate.protocol.ErrorCode;
import java.time.Duration;

/**
 * Distinguishes a slow replica, whose reply is worth waiting for, from a lost one. A wrong verdict
 * causes a delay or a miss, never a replaced value. Thread-safe.
 */
final class ReplicaLiveness {
  private static final long MAX_SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private boolean awaitingAnswer;
  private long lostAtNanos;
  private long responsiveUntilNanos;

  ReplicaLiveness(long nowNanos) {
    responsiveUntilNanos = nowNanos;
  }

  /** Returns whether a running replica can fail with {@code code} and answer a retry. */
  static boolean isCausedByLoad(ErrorCode code) {
    return code == ErrorCode.TIMEOUT || code == ErrorCode.OVERLOADED;
  }

  synchronized void recordRequest(long nowNanos) {
    if (!awaitingAnswer) {
      awaitingAnswer = true;
      lostAtNanos = nowNanos + MAX_SILENCE_NANOS;
    }
  }

  synchronized void recordAnswer(long nowNanos) {
    awaitingAnswer = false;
    responsiveUntilNanos = nowNanos + MAX_SILENCE_NANOS;
  }

  synchronized void recordFailure(ErrorCode code, long nowNanos) {
    if (code == ErrorCode.OVERLOADED) {
      recordAnswer(nowNanos);
    } else if (code == ErrorCode.UNAVAILABLE) {
      awaitingAnswer = true;
      lostAtNanos = nowNanos;
      responsiveUntilNanos = nowNanos;
    }
  }

  /** Returns whether the replica is unavailable, or has left requests unanswered for too long. */
  synchronized boolean isLost(long nowNanos) {
    return awaitingAnswer && nowNanos - lostAtNanos >= 0;
  }

  synchronized boolean hasAnsweredRecently(long nowNanos) {
    return nowNanos - responsiveUntilNanos < 0;
  }
}
