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
  private long answerNanos;

  ReplicaLiveness(long nowNanos) {
    responsiveUntilNanos = nowNanos;
    answerNanos = nowNanos;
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
    answerNanos = nowNanos;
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

  /** Returns the time of the latest answer, or of this object's creation. */
  synchronized long getAnswerNanos() {
    return answerNanos;
  }

  synchronized boolean hasAnsweredRecently(long nowNanos) {
    return nowNanos - responsiveUntilNanos < 0;
  }
}
