package io.phasegate.internal.consensus;

import java.time.Duration;

/** Spaces the chunks that a node downloads for the targets of moves. Thread-safe. */
final class TransferLimiter {
  static final long BYTES_PER_SECOND = 256L << 20;

  /** Lets a download make up for a short stall, such as an fsync. */
  private static final long MAX_BURST_NANOS = Duration.ofMillis(100).toNanos();

  private long nextStartNanos;

  TransferLimiter(long nowNanos) {
    nextStartNanos = nowNanos;
  }

  /** Returns the delay after which the caller may transfer {@code byteCount} bytes. */
  synchronized Duration reserveBytes(int byteCount, long nowNanos) {
    long delayNanos = Math.max(nextStartNanos - nowNanos, -MAX_BURST_NANOS);
    nextStartNanos =
        nowNanos + delayNanos + Duration.ofSeconds(byteCount).dividedBy(BYTES_PER_SECOND).toNanos();
    return Duration.ofNanos(Math.max(0, delayNanos));
  }
}
