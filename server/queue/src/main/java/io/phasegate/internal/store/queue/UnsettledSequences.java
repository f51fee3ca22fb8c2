package io.phasegate.internal.store.queue;

import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.spi.SettledRangeBuilder;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.ListSettledRangesResponse;
import io.phasegate.protocol.QueuePartition;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sequences of a partition that can still be delivered, as bitmaps of 1,024 sequences. The
 * settled ranges are read from these, because a scan of the messages would pass a tombstone for
 * each one that was settled after the oldest dead letter.
 */
final class UnsettledSequences {
  private static final int BLOCK_SIZE = 1_024;

  /** Bounds the time for which one page occupies the shard's loop. */
  private static final int MAX_PAGE_BLOCK_COUNT = 512;

  private final ShardTransaction transaction;
  private final byte[] prefix;
  private final Map<Long, BitSet> changedBlocks = new TreeMap<>();

  UnsettledSequences(ShardTransaction transaction, QueuePartition partition) {
    this.transaction = transaction;
    this.prefix = QueueKeys.createPrefix(QueueKeys.UNSETTLED_BLOCK, partition);
  }

  void addSequence(long sequence) {
    loadBlock(sequence).set((int) (sequence % BLOCK_SIZE));
  }

  void removeSequence(long sequence) {
    loadBlock(sequence).clear((int) (sequence % BLOCK_SIZE));
  }

  void saveChanges() {
    changedBlocks.forEach(
        (blockIndex, bits) -> {
          byte[] key = QueueKeys.appendLong(prefix, blockIndex);
          if (bits.isEmpty()) {
            transaction.delete(key);
          } else {
            transaction.put(key, bits.toByteArray());
          }
        });
  }

  /**
   * Returns a page of the sequences from {@code start} to before {@code end} that are not stored.
   */
  ListSettledRangesResponse listSettledRanges(long start, long end) {
    SettledRangeBuilder ranges = new SettledRangeBuilder(start);
    try (Cursor cursor =
        transaction.openCursor(
            QueueKeys.appendLong(prefix, start / BLOCK_SIZE), Keys.getPrefixEnd(prefix))) {
      for (int blockCount = 0; cursor.advance(); blockCount++) {
        long firstSequence = QueueKeys.readLastLong(cursor.getKey()) * BLOCK_SIZE;
        if (blockCount == MAX_PAGE_BLOCK_COUNT
            || ranges.getRangeCount() >= QueueRules.SETTLED_RANGE_PAGE_COUNT) {
          return ListSettledRangesResponse.newBuilder()
              .addAllRanges(ranges.build(firstSequence))
              .setNextSequence(firstSequence)
              .build();
        }
        BitSet bits = BitSet.valueOf(cursor.getValue());
        int offset = bits.nextSetBit(0);
        while (offset >= 0) {
          int endOffset = bits.nextClearBit(offset);
          ranges.excludeRange(firstSequence + offset, firstSequence + endOffset);
          offset = bits.nextSetBit(endOffset);
        }
      }
    }
    return ListSettledRangesResponse.newBuilder().addAllRanges(ranges.build(end)).build();
  }

  private BitSet loadBlock(long sequence) {
    return changedBlocks.computeIfAbsent(
        sequence / BLOCK_SIZE,
        blockIndex -> {
          byte[] stored = transaction.get(QueueKeys.appendLong(prefix, blockIndex));
          return stored == null ? new BitSet(BLOCK_SIZE) : BitSet.valueOf(stored);
        });
  }
}
