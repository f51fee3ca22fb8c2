package io.phasegate.store.cache;

import io.phasegate.protocol.CacheEntry;
import io.phasegate.protocol.VersionCounts;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A share of a replica's entries, with eviction, counts and token revocation. The caller
 * synchronizes on the segment.
 */
final class Segment {
  static final int INDEX_BITS = 9;
  private static final int SLOT_BITS = 6;
  private static final long FILL_HINT_NANOS = 2_000_000;

  private final long maxBytes;

  /** In insertion order, which is the order of second-chance eviction. */
  private final Map<EntryKey, StoredEntry> entries = new LinkedHashMap<>();

  private final Map<String, EntryCounts> countsByFormat = new HashMap<>();

  /** The minimum token counter of the keys that have no entry, by hash slot. */
  private final long[] minTokenCounters = new long[1 << SLOT_BITS];

  /** Until when a fill is expected for the key that last missed in each slot. */
  private final long[] fillDeadlineNanos = new long[1 << SLOT_BITS];

  private long usedBytes;

  Segment(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static int getSegmentIndex(EntryKey key) {
    return key.getSpreadHash() >>> (Integer.SIZE - INDEX_BITS);
  }

  private static int getSlot(EntryKey key) {
    return (key.getSpreadHash() << INDEX_BITS) >>> (Integer.SIZE - SLOT_BITS);
  }

  /** Returns the entry of {@code key}, after removing it if it has expired. */
  @Nullable StoredEntry findEntry(EntryKey key, long nowNanos) {
    StoredEntry entry = entries.get(key);
    if (entry != null && entry.expiryNanos <= nowNanos) {
      removeEntry(key);
      return null;
    }
    return entry;
  }

  Collection<StoredEntry> getEntries() {
    return entries.values();
  }

  long getMinTokenCounter(EntryKey key, @Nullable StoredEntry entry) {
    return entry == null ? minTokenCounters[getSlot(key)] : entry.minTokenCounter;
  }

  /** Stores {@code content} in {@code existing}, or in a new entry if that is null. */
  StoredEntry storeEntry(EntryKey key, @Nullable StoredEntry existing, CacheEntry content) {
    StoredEntry entry = existing;
    if (entry == null) {
      entry = new StoredEntry(new EntryKey(getCounts(key.format()).format, key.key()));
      entry.minTokenCounter = getMinTokenCounter(key, null);
      entries.put(entry.key, entry);
    } else {
      updateTotals(entry, -1);
    }
    entry.revision = content.getRevision();
    entry.tableBacked = content.getTableBacked();
    entry.setEnvelope(content.getEnvelope());
    updateTotals(entry, 1);
    evictEntries(key);
    return entry;
  }

  /** Removes the entry of {@code key}, and revokes the tokens below {@code counter}. */
  void invalidateEntry(EntryKey key, long counter) {
    removeEntry(key);
    raiseSlotCounter(key, counter);
    fillDeadlineNanos[getSlot(key)] = 0;
  }

  void removeEntry(EntryKey key) {
    StoredEntry entry = entries.remove(key);
    if (entry != null) {
      updateTotals(entry, -1);
      raiseSlotCounter(key, entry.minTokenCounter);
    }
  }

  /** Records a miss, and returns whether an earlier miss is expected to fill the key shortly. */
  boolean recordMiss(EntryKey key, long nowNanos) {
    boolean fillInProgress = nowNanos < fillDeadlineNanos[getSlot(key)];
    if (!fillInProgress) {
      fillDeadlineNanos[getSlot(key)] = nowNanos + FILL_HINT_NANOS;
    }
    return fillInProgress;
  }

  void addCounts(String format, VersionCounts.Builder totals) {
    EntryCounts counts = countsByFormat.get(format);
    if (counts != null) {
      counts.addTo(totals);
    }
  }

  long getUsedBytes() {
    return usedBytes;
  }

  private void evictEntries(EntryKey protectedKey) {
    while (usedBytes > maxBytes && entries.size() > 1) {
      StoredEntry oldest = entries.values().iterator().next();
      if (oldest.referenced || oldest.key.equals(protectedKey)) {
        oldest.referenced = false;
        entries.remove(oldest.key);
        entries.put(oldest.key, oldest);
      } else {
        removeEntry(oldest.key);
      }
    }
  }

  private void raiseSlotCounter(EntryKey key, long counter) {
    int slot = getSlot(key);
    minTokenCounters[slot] = Math.max(minTokenCounters[slot], counter);
  }

  private void updateTotals(StoredEntry entry, int delta) {
    usedBytes += (long) delta * entry.estimateBytes();
    getCounts(entry.key.format()).updateCounts(entry, delta);
  }

  private EntryCounts getCounts(String format) {
    return countsByFormat.computeIfAbsent(format, EntryCounts::new);
  }
}
