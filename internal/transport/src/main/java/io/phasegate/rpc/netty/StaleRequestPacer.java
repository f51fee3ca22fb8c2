package io.phasegate.rpc.netty;

/**
 * Paces a connection whose requests are mostly refused as stale. A token bucket lets a healthy
 * client's burst of refusals pass. Accepted requests earn more tokens, which spares a busy client's
 * backlog, and a relay's connection that one stale process shares with others. Not thread-safe.
 */
final class StaleRequestPacer {
  private static final double MAX_TOKEN_COUNT = 256;
  private static final double TOKENS_PER_NANO = 500 / 1e9;
  private static final double TOKENS_PER_ACCEPTED_REQUEST = 0.5;

  /**
   * What a busy client can have in flight when a fence arrives. Pacing that backlog would also
   * delay its link checks, and so the step.
   */
  private static final double MAX_EARNED_TOKEN_COUNT = 32_768;

  /** A process that resumes after a pause has no such backlog. */
  private static final long EARNED_TOKEN_LIFETIME_NANOS = 3_000_000_000L;

  /** Pacing ends after this many requests with no refusal, so a sender cannot end it by waiting. */
  private static final int PACED_REQUEST_COUNT = 256;

  private static final long REQUEST_INTERVAL_NANOS = 300_000;

  /** Short, because the other connections of the event loop wait for each burst. */
  private static final long MIN_DELAY_NANOS = 1_000_000;

  /** How late a timer may fire without lowering the rate. */
  private static final long MAX_LAG_NANOS = 20_000_000;

  private double tokenCount = MAX_TOKEN_COUNT;
  private double earnedTokenCount;
  private long lastAcceptedNanos;
  private long lastRefillNanos;
  private long nextRequestNanos;
  private int remainingPacedCount;

  StaleRequestPacer(long nowNanos) {
    lastRefillNanos = nowNanos;
    nextRequestNanos = nowNanos;
  }

  void recordAcceptedRequest(long nowNanos) {
    expireEarnedTokens(nowNanos);
    lastAcceptedNanos = nowNanos;
    earnedTokenCount =
        Math.min(MAX_EARNED_TOKEN_COUNT, earnedTokenCount + TOKENS_PER_ACCEPTED_REQUEST);
  }

  void recordStaleRequest(long nowNanos) {
    tokenCount =
        Math.min(MAX_TOKEN_COUNT, tokenCount + (nowNanos - lastRefillNanos) * TOKENS_PER_NANO);
    lastRefillNanos = nowNanos;
    expireEarnedTokens(nowNanos);
    if (tokenCount >= 1) {
      tokenCount--;
    } else if (earnedTokenCount >= 1) {
      earnedTokenCount--;
    } else {
      remainingPacedCount = PACED_REQUEST_COUNT;
    }
  }

  private void expireEarnedTokens(long nowNanos) {
    if (nowNanos - lastAcceptedNanos > EARNED_TOKEN_LIFETIME_NANOS) {
      earnedTokenCount = 0;
    }
  }

  boolean isPacing() {
    return remainingPacedCount > 0;
  }

  /** Records a request while pacing, and returns how long to wait before reading the next one. */
  long computeDelayNanos(long nowNanos) {
    remainingPacedCount--;
    long delayNanos =
        Math.max(-MAX_LAG_NANOS, nextRequestNanos - nowNanos) + REQUEST_INTERVAL_NANOS;
    nextRequestNanos = nowNanos + delayNanos;
    return delayNanos >= MIN_DELAY_NANOS ? delayNanos : 0;
  }
}
