package io.phasegate.internal.client.backfill;

import java.time.Duration;

/**
 * Lets the batches of one lease grow beyond the size in its terms, while they end quickly and the
 * worker has memory for them. Confined to the worker's executor.
 */
final class BatchSizer {
  /** A slow converter or store keeps small batches, so its lease still reports progress. */
  private static final long MAX_GROWTH_NANOS = Duration.ofMillis(250).toNanos();

  private static final long MIN_SHRINK_NANOS = Duration.ofSeconds(1).toNanos();

  /** The bytes by which all batches in progress of one worker may still exceed their terms. */
  static final class Allowance {
    private static final long BYTES_PER_THREAD = 12 << 20;

    private long remainingBytes;

    Allowance(int threadCount) {
      remainingBytes = threadCount * BYTES_PER_THREAD;
    }
  }

  /** The size of a batch, of which {@code extraBytes} come from the allowance. */
  record Reservation(int batchBytes, int extraBytes) {}

  private final Allowance allowance;
  private long preferredBytes;

  BatchSizer(Allowance allowance) {
    this.allowance = allowance;
  }

  /** Returns a size from {@code minBytes} to {@code maxBytes}, to be released exactly once. */
  Reservation reserveBatch(int minBytes, int maxBytes) {
    long requestedBytes = Math.max(0, Math.min(preferredBytes, maxBytes) - minBytes);
    int extraBytes = (int) Math.min(requestedBytes, allowance.remainingBytes);
    allowance.remainingBytes -= extraBytes;
    return new Reservation(minBytes + extraBytes, extraBytes);
  }

  void releaseBatch(Reservation batch, long elapsedNanos) {
    allowance.remainingBytes += batch.extraBytes();
    if (elapsedNanos <= MAX_GROWTH_NANOS) {
      preferredBytes = Math.max(preferredBytes, 4L * batch.batchBytes());
    } else if (elapsedNanos >= MIN_SHRINK_NANOS) {
      preferredBytes = batch.batchBytes() / 2;
    }
  }
}
