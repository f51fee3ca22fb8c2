package io.phasegate.internal.store.replicated.storage;

import java.time.Duration;

/**
 * Decides how fast a node releases the space of deleted data. A contract deletes half of every
 * replica at one instant, and the compactions and discarded blocks delay the log's fsync
 * (journal/space-reclamation.md).
 */
final class ReclamationPolicy {
  static final long MIN_DELETED_BYTES_PER_SECOND = 32 << 20;
  static final long MAX_DELETED_BYTES_PER_SECOND = 256 << 20;

  /** Separates the compactions of a shard's replicas, so that a majority is undisturbed. */
  static final Duration MAX_RANDOM_DELAY = Duration.ofSeconds(4);

  private static final Duration MAX_DELAY = Duration.ofMinutes(1);
  private static final int DELAY_PER_COMPACTION_TIME = 19;
  private static final int DELETION_SECONDS = 120;

  /** Above the free space at which staging is refused. */
  private static final long AMPLE_BYTES = 12L << 30;

  private ReclamationPolicy() {}

  static boolean isShortOfSpace(long usableBytes, long totalBytes) {
    return usableBytes < Math.min(AMPLE_BYTES, totalBytes / 6);
  }

  /** {@code storedBytes} includes the files that await their deletion. */
  static long computeDeletedBytesPerSecond(long storedBytes, boolean isShortOfSpace) {
    return isShortOfSpace
        ? MAX_DELETED_BYTES_PER_SECOND
        : Math.min(
            MAX_DELETED_BYTES_PER_SECOND,
            Math.max(MIN_DELETED_BYTES_PER_SECOND, storedBytes / DELETION_SECONDS));
  }

  /** Returns the delay after a compaction of {@code durationNanos}, without its random part. */
  static long computeDelayNanos(long durationNanos) {
    return Math.min(MAX_DELAY.toNanos(), DELAY_PER_COMPACTION_TIME * durationNanos);
  }
}
