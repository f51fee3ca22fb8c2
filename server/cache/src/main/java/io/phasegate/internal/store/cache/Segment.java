package io.phasegate.internal.store.cache;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.cache.StoredEntry.Field;
import io.phasegate.internal.store.cache.StoredEntry.Flag;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Removal;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.protocol.WriteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A share of a replica's entries, with eviction, counts and token revocation. The caller
 * synchronizes on the segment.
 */
final class Segment {
  /** The highest bits of a key's hash select one of the token slots of all segments. */
  private static final int SLOT_BITS = 15;

  private static final int ORDER_SLOTS_PER_HISTORY_SLOT = 4;
  private static final int MAX_COMPACTED_CHUNK_COUNT = 2;
  private static final long FILL_HINT_NANOS = 5_000_000;

  /**
   * A writer announces to a range for 10 s after it last used it, and retries for 15 s. If the
   * sequencer is silent, only the entry's merged writes tell it whether the announcement took
   * effect.
   */
  static final long RANGE_RETENTION_NANOS = Duration.ofSeconds(30).toNanos();

  final RemovedOrders removedOrders;
  final RemovalHistory removalHistory;
  final Reservations reservations;
  final EntryLog log;
  final Sequencers sequencers = new Sequencers();
  private final MemoryLayout layout;
  private final RemovalQueues removalQueues;
  private final LongSupplier elapsedNanos;
  private final Map<String, Integer> formatIds = new HashMap<>();
  private String[] formatsById = {};
  private final List<EntryCounts> countsByFormatId = new ArrayList<>();

  /** The minimum token counter of the keys that have no entry, by hash slot. */
  private final long[] minTokenCounters;

  /** Until when a fill is expected for the key that last missed in each slot. */
  private final long[] fillDeadlineNanos;

  private long allocatedBytesAfterCompaction;

  /** Until when entries with a range are evicted last. */
  private long rangeRetentionEndNanos = Long.MIN_VALUE;

  Segment(
      int segmentIndex,
      MemoryLayout layout,
      ChunkPool chunkPool,
      RemovalQueues removalQueues,
      LongSupplier elapsedNanos) {
    this.layout = layout;
    this.removalQueues = removalQueues;
    this.elapsedNanos = elapsedNanos;
    this.removedOrders = new RemovedOrders(layout.getOrderSlotCount());
    this.removalHistory =
        new RemovalHistory(
            1 + layout.getOrderSlotCount() / ORDER_SLOTS_PER_HISTORY_SLOT, removalQueues);
    this.reservations = new Reservations(layout.getOrderSlotCount());
    this.minTokenCounters = new long[(1 << SLOT_BITS) / layout.segmentCount()];
    this.fillDeadlineNanos = new long[minTokenCounters.length];
    this.log = new EntryLog(chunkPool, segmentIndex, layout.segmentCount());
  }

  private int getSlot(long keyHash) {
    return (int) (keyHash >>> (Long.SIZE - SLOT_BITS)) & (minTokenCounters.length - 1);
  }

  /**
   * Returns an upper bound of the writes that any incarnation has applied to a key without an
   * entry.
   */
  WriteOrder getAbsentKeyOrder(EntryKey key, long generation, long startNumber) {
    return WriteOrders.getHigherOrder(
        removedOrders.getUpperBound(key.hash()),
        WriteOrders.createOrder(generation, startNumber, 0));
  }

  /** Returns the entry of {@code key}, or removes it if it has expired. */
  @Nullable StoredEntry findEntry(EntryKey key, long nowNanos) {
    StoredEntry entry = log.findEntry(key.hash());
    if (entry == null || !hasKey(entry, key)) {
      return null;
    }
    if (entry.getField(Field.EXPIRY_NANOS) <= nowNanos && !tryRetainHistory(entry, nowNanos)) {
      deleteEntry(entry);
      return null;
    }
    return entry;
  }

  /** Turns an expired entry with a range into a tombstone of the same write, without moving it. */
  private boolean tryRetainHistory(StoredEntry entry, long nowNanos) {
    long endNanos =
        EntryOperations.computeExpiry(entry.getField(Field.EXPIRY_NANOS), RANGE_RETENTION_NANOS);
    if (entry.isTombstone() || endNanos <= nowNanos || entry.findRange() == null) {
      return false;
    }
    updateCounts(entry, -1);
    entry.setContent(
        new EntryContent(
            entry.getField(Field.REVISION),
            Envelope.getDefaultInstance(),
            /* tableBacked= */ false,
            entry.copyMergedWrites()));
    entry.setExpiry(endNanos);
    return true;
  }

  void recordRangeWrite(long nowNanos) {
    rangeRetentionEndNanos = nowNanos + RANGE_RETENTION_NANOS;
  }

  private boolean hasKey(StoredEntry entry, EntryKey key) {
    return formatsById[entry.getFormatId()].equals(key.format()) && entry.hasKey(key.key());
  }

  /** Returns a copy of the first chunk from {@code address} that may hold a selected entry. */
  EntryLog.@Nullable Chunk copyChunk(ScanRequest request, long address, byte[] scratch) {
    int formatId = findFormatId(request.getFormat());
    return formatId < 0
        ? null
        : log.copyChunk(
            address,
            countsByFormatId.get(formatId).getSelectedVersionBits(formatId, request),
            scratch);
  }

  /** Returns a copy of the first chunk from {@code address}. */
  EntryLog.@Nullable Chunk copyChunk(long address) {
    return log.copyChunk(address, /* versionBits= */ -1, new byte[0]);
  }

  /** Returns the formats by their ID. */
  List<String> listFormats() {
    return List.of(formatsById);
  }

  long getMinTokenCounter(EntryKey key, @Nullable StoredEntry entry) {
    return entry == null
        ? minTokenCounters[getSlot(key.hash())]
        : entry.getField(Field.MIN_TOKEN_COUNTER);
  }

  /** Stores {@code content}, and keeps the other fields of {@code existing} unless that is null. */
  StoredEntry storeEntry(EntryKey key, @Nullable StoredEntry existing, EntryContent content) {
    int size = StoredEntry.computeSize(key.key(), content);
    boolean changesCounts = existing == null || !existing.isCountedLike(content);
    StoredEntry entry;
    if (existing == null) {
      // The index holds one entry for each hash.
      StoredEntry colliding = log.findEntry(key.hash());
      if (colliding != null) {
        evictEntry(colliding);
      }
      entry = log.appendEntry(key.hash(), size);
      entry.setKey(registerFormat(key.format()), key);
      entry.setExpiry(Long.MAX_VALUE);
      entry.setField(Field.MIN_TOKEN_COUNTER, getMinTokenCounter(key, null));
    } else {
      if (changesCounts) {
        updateCounts(existing, -1);
      }
      // Entries that changed their version share a few chunks, which are all that a rollback scans.
      boolean fits =
          size <= existing.getCapacity()
              && existing.getVersion() == content.envelope().getVersion();
      entry = fits ? existing : log.moveEntry(existing, Math.max(size, existing.getSize()));
    }
    entry.setContent(content);
    if (changesCounts) {
      updateCounts(entry, 1);
    }
    if (log.getAllocatedBytes() == allocatedBytesAfterCompaction) {
      return entry;
    }
    compactLog(key.hash());
    return Objects.requireNonNull(log.findEntry(key.hash()));
  }

  /** Replaces the envelope if {@code entry} is as expected, and returns whether it did. */
  boolean convertEntry(
      EntryKey key,
      @Nullable StoredEntry entry,
      long expectedRevision,
      int expectedVersion,
      Envelope envelope) {
    if (entry == null || !entry.hasRevisionAndVersion(expectedRevision, expectedVersion)) {
      return false;
    }
    replaceEnvelope(key, entry, envelope);
    return true;
  }

  void replaceEnvelope(EntryKey key, StoredEntry entry, Envelope envelope) {
    replaceEnvelope(key, entry, envelope, envelope.toByteString());
  }

  /** {@code envelopeBytes} is the serialized {@code envelope}. */
  void replaceEnvelope(
      EntryKey key, StoredEntry entry, Envelope envelope, ByteString envelopeBytes) {
    storeEntry(
        key,
        entry,
        new EntryContent(
            entry.getField(Field.REVISION),
            envelope,
            envelopeBytes,
            entry.hasFlag(Flag.TABLE_BACKED),
            entry.copyMergedWrites()));
  }

  /** Removes the entry of {@code key}, and revokes the tokens below {@code counter}. */
  void invalidateEntry(EntryKey key, long counter) {
    StoredEntry entry = log.findEntry(key.hash());
    if (entry != null && hasKey(entry, key)) {
      deleteEntry(entry);
    }
    raiseSlotCounter(key.hash(), counter);
    fillDeadlineNanos[getSlot(key.hash())] = 0;
  }

  /** Removes every entry, and revokes the tokens below {@code counter}. */
  void dropEntries(long counter) {
    while (log.getChunkCount() > 0) {
      log.freeOldestChunk(this::removeEntry);
    }
    Arrays.fill(minTokenCounters, counter);
    removalHistory.clearSkippedOrders();
  }

  /** Removes an entry that is still valid on the other replicas. */
  void evictEntry(StoredEntry entry) {
    if (!entry.hasFlag(Flag.TABLE_BACKED)) {
      removedOrders.recordEviction(entry.getField(Field.KEY_HASH), entry.getOrder());
      removalHistory.recordEviction(entry.getField(Field.KEY_HASH), entry.getOrder());
    }
    removeEntry(entry);
  }

  /** Removes an entry that a reader must not take from another replica. */
  void deleteEntry(StoredEntry entry) {
    if (!entry.hasFlag(Flag.TABLE_BACKED)) {
      recordDeletion(
          entry.getField(Field.KEY_HASH), entry.getOrder(), entry.getField(Field.REVISION));
    }
    removeEntry(entry);
  }

  /** Records a write that has left no entry, and has the peers drop what it replaces. */
  void recordDeletion(long keyHash, WriteOrder order, long revision) {
    removedOrders.recordDeletion(keyHash, order);
    removalHistory.recordRemoval(keyHash, order, revision);
  }

  /**
   * Removes an entry that a tombstone replaces. The peers keep theirs, as they may refuse that
   * delete.
   */
  void removeReplacedEntry(StoredEntry entry) {
    removeEntry(entry);
  }

  /** Drops the entry that {@code removal} is or replaces, and refuses a delayed write of one. */
  void applyPeerRemoval(Removal removal) {
    long keyHash = removal.getKeyHash();
    StoredEntry entry = log.findEntry(keyHash);
    if (entry != null && !entry.hasFlag(Flag.TABLE_BACKED)) {
      int comparison = WriteOrders.compareOrders(entry.getOrder(), removal.getOrder());
      if (comparison > 0
          || (comparison == 0 && entry.getField(Field.REVISION) > removal.getRevision())) {
        return;
      }
      deleteEntry(entry);
    }
    removedOrders.recordPeerDeletion(keyHash, removal.getOrder());
    reservations.raiseHighestSequence(keyHash, removal.getOrder().getSequence());
  }

  private void removeEntry(StoredEntry entry) {
    updateCounts(entry, -1);
    raiseSlotCounter(entry.getField(Field.KEY_HASH), entry.getField(Field.MIN_TOKEN_COUNTER));
    log.removeEntry(entry);
  }

  /** Records a miss, and returns whether an earlier miss is expected to fill the key shortly. */
  boolean recordMiss(EntryKey key, long nowNanos) {
    int slot = getSlot(key.hash());
    boolean fillInProgress = nowNanos < fillDeadlineNanos[slot];
    if (!fillInProgress) {
      fillDeadlineNanos[slot] = nowNanos + FILL_HINT_NANOS;
    }
    return fillInProgress;
  }

  void addCounts(String format, VersionCounts.Builder totals) {
    int formatId = findFormatId(format);
    if (formatId >= 0) {
      countsByFormatId.get(formatId).addTo(totals);
    }
  }

  long getUsedBytes() {
    return log.getAllocatedBytes();
  }

  /**
   * Frees old chunks after a new one was allocated. A full segment removes its expired entries, and
   * then evicts by second chance.
   */
  private void compactLog(long protectedKeyHash) {
    long nowNanos = elapsedNanos.getAsLong();
    if (isOverLimit() || !removalQueues.hasBacklog()) {
      log.removeExpiredEntries(
          nowNanos,
          entry -> {
            if (entry.getField(Field.KEY_HASH) == protectedKeyHash
                || tryRetainHistory(entry, nowNanos)) {
              return;
            }
            if (removalQueues.isStalled()) {
              // A full segment may evict any entry, and the peers need no word of an eviction.
              evictEntry(entry);
            } else {
              deleteEntry(entry);
            }
          });
    }
    for (int chunkCount = 0;
        isOverLimit() || (chunkCount < MAX_COMPACTED_CHUNK_COUNT && log.isFragmented());
        chunkCount++) {
      boolean evicting =
          isOverLimit()
              && (log.getLiveBytes() > layout.segmentBytes() * 3 / 4
                  || log.getEntryCount() > layout.maxSegmentEntryCount()
                  || chunkCount > log.getChunkCount());
      boolean retainsRanges =
          nowNanos < rangeRetentionEndNanos && chunkCount <= log.getChunkCount();
      log.freeOldestChunk(
          entry -> {
            if (evicting
                && !entry.hasFlag(Flag.REFERENCED)
                && entry.getField(Field.KEY_HASH) != protectedKeyHash
                && !(retainsRanges && entry.findRange() != null)) {
              evictEntry(entry);
            } else {
              log.moveEntry(entry, entry.getSize())
                  .setFlag(Flag.REFERENCED, !evicting && entry.hasFlag(Flag.REFERENCED));
            }
          });
    }
    allocatedBytesAfterCompaction = log.getAllocatedBytes();
  }

  private boolean isOverLimit() {
    return log.getEntryCount() > 1
        && (log.getAllocatedBytes() > layout.segmentBytes()
            || log.getEntryCount() > layout.maxSegmentEntryCount());
  }

  private void raiseSlotCounter(long keyHash, long counter) {
    int slot = getSlot(keyHash);
    minTokenCounters[slot] = Math.max(minTokenCounters[slot], counter);
  }

  private void updateCounts(StoredEntry entry, int delta) {
    if (!entry.isTombstone()) {
      countsByFormatId.get(entry.getFormatId()).updateCounts(entry, delta);
    }
  }

  /** Returns the ID that the entries of {@code format} have, or a negative number. */
  int findFormatId(String format) {
    return formatIds.getOrDefault(format, -1);
  }

  private int registerFormat(String format) {
    return formatIds.computeIfAbsent(
        format,
        unused -> {
          formatsById = Arrays.copyOf(formatsById, formatsById.length + 1);
          // All segments share the string, so a lookup finds it in the processor's cache.
          formatsById[formatsById.length - 1] = format.intern();
          countsByFormatId.add(new EntryCounts());
          return countsByFormatId.size() - 1;
        });
  }
}
