package io.phasegate.rpc.netty;

/**
 * Paces a connection whose requests are mostly refused as stale (journal/backpressure.md). A token
 * bucket lets a healthy client's burst of refusals pass. Accepted requests also add tokens, which
 * spares a relay's connection that one stale process shares with others. Not thread-safe.
 */
final class StaleRequestPacer {
  private static final double MAX_TOKEN_COUNT = 256;
  private static final double TOKENS_PER_NANO = 500 / 1e9;
  private static final double TOKENS_PER_ACCEPTED_REQUEST = 0.5;
  private static final long PACING_NANOS = 100_000_000;

  /** Short windows, because the other connections of the event loop wait for each burst. */
  private static final long WINDOW_NANOS = 1_000_000;

  private static final int MAX_REQUESTS_PER_WINDOW = 5;

  private double tokenCount = MAX_TOKEN_COUNT;
  private long lastRefillNanos;
  private long pacingEndNanos;
  private boolean pacing;
  private int windowRequestCount;

  StaleRequestPacer(long nowNanos) {
    lastRefillNanos = nowNanos;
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
      pacing = true;
      pacingEndNanos = nowNanos + PACING_NANOS;
    }
  }

  boolean isPacing() {
    return pacing;
  }

  /** Records a request while pacing, and returns how long to wait before reading the next one. */
  long computeDelayNanos(long nowNanos) {
    pacing = nowNanos - pacingEndNanos < 0;
    windowRequestCount = (windowRequestCount + 1) % MAX_REQUESTS_PER_WINDOW;
    return pacing && windowRequestCount == 0 ? WINDOW_NANOS : 0;
  }
}
