package io.phasegate.internal.store.table;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.storage.Cursor;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Short-lived entries with rising sequences, stored under one key prefix. The prefix itself stores
 * a lower bound of the sequences, so that a listing does not step over the tombstones of all the
 * entries that were ever removed.
 */
final class SequencedEntries {
  private static final int MAX_LISTED_COUNT = 4096;

  /** Stepping over this many tombstones costs less than a cursor for each removal. */
  private static final int MAX_LOWER_BOUND_LAG = 512;

  private final ShardTransaction transaction;
  private final byte[] prefix;

  SequencedEntries(ShardTransaction transaction, byte[] prefix) {
    this.transaction = transaction;
    this.prefix = prefix;
  }

  /** Stores an entry whose {@code sequence} is above that of every earlier entry. */
  void addEntry(long sequence, MessageLite value) {
    transaction.put(createKey(sequence), value.toByteArray());
  }

  boolean containsEntry(long sequence) {
    return transaction.get(createKey(sequence)) != null;
  }

  /** Returns the oldest entries below {@code sequenceLimit}, within the limits of one batch. */
  <M> NavigableMap<Long, M> listEntries(long sequenceLimit, int maxCount, Parser<M> parser) {
    return listEntries(0, sequenceLimit, maxCount, parser);
  }

  <M> NavigableMap<Long, M> listEntries(
      long minSequence, long sequenceLimit, int maxCount, Parser<M> parser) {
    return listEntries(minSequence, sequenceLimit, maxCount, Limits.MAX_BATCH_BYTES, parser);
  }

  /** The last entry can exceed {@code maxBytes}. */
  <M> NavigableMap<Long, M> listEntries(
      long minSequence, long sequenceLimit, int maxCount, long maxBytes, Parser<M> parser) {
    NavigableMap<Long, M> entries = new TreeMap<>();
    long countLimit = Math.min(Integer.toUnsignedLong(maxCount), MAX_LISTED_COUNT);
    long remainingBytes = maxBytes;
    try (Cursor cursor = openCursor(minSequence, sequenceLimit)) {
      while (entries.size() < countLimit && remainingBytes > 0 && cursor.advance()) {
        byte[] value = cursor.getValue();
        remainingBytes -= value.length;
        entries.put(getSequence(cursor), Messages.parseMessage(parser, value));
      }
    }
    return entries;
  }

  /** Removes the entries of {@code sequences}. Absent ones are ignored. */
  void removeEntries(List<Long> sequences) {
    if (sequences.isEmpty()) {
      return;
    }
    sequences.forEach(sequence -> transaction.delete(createKey(sequence)));
    long lowerBound = transaction.getLong(prefix);
    if (Collections.max(sequences) - lowerBound < MAX_LOWER_BOUND_LAG) {
      return;
    }
    Set<Long> removedSequences = new HashSet<>(sequences);
    try (Cursor cursor = openCursor(0, Long.MAX_VALUE)) {
      while (cursor.advance()) {
        lowerBound = getSequence(cursor);
        if (!removedSequences.contains(lowerBound)) {
          break;
        }
      }
    }
    transaction.putLong(prefix, lowerBound);
  }

  private Cursor openCursor(long minSequence, long sequenceLimit) {
    return transaction.openCursor(
        createKey(Math.max(minSequence, transaction.getLong(prefix))), createKey(sequenceLimit));
  }

  private long getSequence(Cursor cursor) {
    return ByteBuffer.wrap(cursor.getKey()).getLong(prefix.length);
  }

  private byte[] createKey(long sequence) {
    return Keys.concatenate(prefix, Keys.encodeLong(sequence));
  }
}
