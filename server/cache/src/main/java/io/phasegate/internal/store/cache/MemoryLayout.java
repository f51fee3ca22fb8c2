package io.phasegate.internal.store.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.ErrorCode;

/**
 * How a replica divides its memory among segments.
 *
 * @param segmentCount a power of two
 * @param segmentBytes the direct memory of one segment
 * @param maxSegmentEntryCount the number of entries for which one segment's index has heap space
 */
record MemoryLayout(int segmentCount, long segmentBytes, long maxSegmentEntryCount) {
  static final int MAX_SEGMENT_COUNT = 512;

  /** A segment holds several entries of the largest size. */
  private static final long MIN_SEGMENT_BYTES = 8L * Limits.MAX_ENVELOPE_BYTES;

  /** For the free chunks, and for those that segments allocate before they evict. */
  private static final long SPARE_CHUNK_BYTES = 32 << 20;

  private static final int BYTES_PER_ORDER_SLOT = 4096;
  private static final int INDEX_BYTES_PER_ENTRY = 64;

  /** A queued removal takes twice the heap of an index entry, so they get a sixth of the heap. */
  private static final int INDEX_ENTRIES_PER_QUEUED_REMOVAL = 8;

  /**
   * Divides {@code maxBytes}, or throws INVALID_ARGUMENT if the JVM's limits are too low for it.
   */
  static MemoryLayout create(long maxBytes, long maxHeapBytes, long maxDirectBytes) {
    checkLimit(maxBytes, "-XX:MaxDirectMemorySize=", maxDirectBytes, maxBytes + SPARE_CHUNK_BYTES);
    long slotBytes =
        maxBytes / BYTES_PER_ORDER_SLOT * (RemovedOrders.SLOT_BYTES + Reservations.SLOT_BYTES);
    checkLimit(maxBytes, "-Xmx", maxHeapBytes, 3 * slotBytes);
    int segmentCount =
        (int)
            Long.highestOneBit(
                Math.max(1, Math.min(MAX_SEGMENT_COUNT, maxBytes / MIN_SEGMENT_BYTES)));
    long maxEntryCount = (maxHeapBytes * 2 / 3 - slotBytes) / INDEX_BYTES_PER_ENTRY;
    return new MemoryLayout(segmentCount, maxBytes / segmentCount, maxEntryCount / segmentCount);
  }

  private static void checkLimit(
      long maxBytes, String option, long limitBytes, long requiredBytes) {
    if (limitBytes < requiredBytes) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "cache.options.maxMebibytes=%d requires at least %s%dm, but that limit is %d MiB; raise it or lower maxMebibytes"
              .formatted(
                  maxBytes >> 20, option, ((requiredBytes - 1) >> 20) + 1, limitBytes >> 20));
    }
  }

  int getOrderSlotCount() {
    return (int) (1 + segmentBytes / BYTES_PER_ORDER_SLOT);
  }

  /** Returns the number of removals that may wait for a peer. */
  long getRemovalCapacity() {
    return maxSegmentEntryCount * segmentCount / INDEX_ENTRIES_PER_QUEUED_REMOVAL;
  }

  /** Selects the segment by the highest bits of the hash. */
  int getSegmentIndex(long keyHash) {
    return (int) (((keyHash >>> Integer.SIZE) * segmentCount) >>> Integer.SIZE);
  }
}
