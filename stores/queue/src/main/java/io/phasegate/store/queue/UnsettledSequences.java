package io.phasegate.store.queue;

import io.phasegate.protocol.QueuePartition;
import io.phasegate.store.replicated.Keys;
import io.phasegate.store.replicated.ShardTransaction;
import io.phasegate.store.replicated.storage.Cursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sequences of a partition that can still be delivered, as bitmaps of 1,024 sequences. The
 * watermark is read from these, because a scan of the messages would pass a tombstone for each one
 * that was settled after the oldest dead letter.
 */
final class UnsettledSequences {
  private static final int BLOCK_SIZE = 1_024;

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

  /** Returns the lowest {@code maxCount} stored sequences, in ascending order. */
  List<Long> listLowest(int maxCount) {
    List<Long> sequences = new ArrayList<>();
    try (Cursor cursor = transaction.openCursor(prefix, Keys.getPrefixEnd(prefix))) {
      while (sequences.size() < maxCount && cursor.advance()) {
        long firstSequence = QueueKeys.readLastLong(cursor.getKey()) * BLOCK_SIZE;
        BitSet.valueOf(cursor.getValue()).stream()
            .limit(maxCount - sequences.size())
            .forEach(offset -> sequences.add(firstSequence + offset));
      }
    }
    return sequences;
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
