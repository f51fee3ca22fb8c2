package io.phasegate.rpc.netty;

/**
 * Paces a connection whose requests are mostly refused as stale. A token bucket lets a healthy
 * client's burst of refusals pass. Accepted requests also add tokens, which spares a relay's
 * connection that one stale process shares with others. Not thread-safe.
 */
final class StaleRequestPacer {
  private static final double MAX_TOKEN_COUNT = 256;
  private static final double TOKENS_PER_NANO = 500 / 1e9;
  private static final double TOKENS_PER_ACCEPTED_REQUEST = 0.5;

  /** Pacing ends after this many requests with no refusal, so a sender cannot end it by waiting. */
  private static final int PACED_REQUEST_COUNT = 256;

  private static final long REQUEST_INTERVAL_NANOS = 300_000;

  /** Short, because the other connections of the event loop wait for each burst. */
  private static final long MIN_DELAY_NANOS = 1_000_000;

  /** How late a timer may fire without lowering the rate. */
  private static final long MAX_LAG_NANOS = 20_000_000;

  private double tokenCount = MAX_TOKEN_COUNT;
  private long lastRefillNanos;
  private long nextRequestNanos;
  private int remainingPacedCount;

  StaleRequestPacer(long nowNanos) {
    lastRefillNanos = nowNanos;
    nextRequestNanos = nowNanos;
  }

  void recordAcceptedRequest() {
    tokenCount += TOKENS_PER_ACCEPTED_REQUEST;
  }

  void recordStaleRequest(long nowNanos) {
    tokenCount =
        Math.min(MAX_TOKEN_COUNT, tokenCount + (nowNanos - lastRefillNanos) * TOKENS_PER_NANO);
    lastRefillNanos = nowNanos;
    if (tokenCount >= 1) {
      tokenCount--;
    } else {
      remainingPacedCount = PACED_REQUEST_COUNT;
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
