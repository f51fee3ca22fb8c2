package io.phasegate.internal.store.replicated.storage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Saves calls of another storage. It merges consecutive small writes into one sorted batch, which
 * stores a counter or a hot row only once, and answers repeated reads from the heap.
 */
public final class BufferedStorage implements KeyValueStorage {
  /** Bounds the time for which one batch occupies the shard's loop. */
  private static final int MAX_PENDING_COUNT = 48;

  private static final int MAX_PENDING_BYTES = 64 << 10;

  private final KeyValueStorage storage;
  private final ValueCache cache = new ValueCache();

  // Guarded by this, because a background flush or snapshot writes them too.
  private final NavigableMap<byte[], Mutation> pending = new TreeMap<>(Arrays::compareUnsigned);
  private long pendingBytes;

  public BufferedStorage(KeyValueStorage storage) {
    this.storage = storage;
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    byte[] value = cache.findValue(key);
    if (value != null) {
      return value;
    }
    Mutation mutation = pending.get(key);
    if (mutation != null) {
      return mutation instanceof Mutation.Put put ? put.value() : null;
    }
    value = storage.get(key);
    if (value != null) {
      cache.putValue(key, value);
    }
    return value;
  }

  @Override
  public synchronized Cursor openCursor(byte[] start, byte[] end) {
    byte[] firstPendingKey = pending.ceilingKey(start);
    if (firstPendingKey != null && Arrays.compareUnsigned(firstPendingKey, end) < 0) {
      writePending(List.of());
    }
    return storage.openCursor(start, end);
  }

  @Override
  public synchronized void write(List<Mutation> mutations) {
    boolean deletesRange = false;
    for (Mutation mutation : mutations) {
      cache.applyMutation(mutation);
      deletesRange |= mutation instanceof Mutation.DeleteRange;
      pendingBytes += mutation instanceof Mutation.Put put ? put.value().length : 0;
    }
    // A batch that would be written at once needs no index.
    if (deletesRange || mutations.size() >= MAX_PENDING_COUNT) {
      writePending(mutations);
      return;
    }
    for (Mutation mutation : mutations) {
      pending.put(mutation.key(), mutation);
    }
    if (pending.size() >= MAX_PENDING_COUNT || pendingBytes >= MAX_PENDING_BYTES) {
      writePending(List.of());
    }
  }

  @Override
  public List<byte[]> findSplitKeys(byte[] start, byte[] end, int maxRangeCount) {
    writePending(List.of());
    return storage.findSplitKeys(start, end, maxRangeCount);
  }

  @Override
  public int getLagMillis() {
    return storage.getLagMillis();
  }

  @Override
  public void flush() {
    writePending(List.of());
    storage.flush();
  }

  @Override
  public void createSnapshot(Path directory) {
    writePending(List.of());
    storage.createSnapshot(directory);
  }

  @Override
  public synchronized void restoreSnapshot(Path directory) {
    clearPending();
    cache.clear();
    storage.restoreSnapshot(directory);
  }

  @Override
  public void checkHealth() {
    storage.checkHealth();
  }

  @Override
  public synchronized void reopen() {
    clearPending();
    cache.clear();
    storage.reopen();
  }

  @Override
  public synchronized void discardData(String reason) {
    clearPending();
    cache.clear();
    storage.discardData(reason);
  }

  @Override
  public void close() {
    storage.close();
  }

  /** Writes the pending mutations and then {@code laterMutations}, as one atomic batch. */
  private synchronized void writePending(List<Mutation> laterMutations) {
    List<Mutation> batch = new ArrayList<>(pending.values());
    batch.addAll(laterMutations);
    if (!batch.isEmpty()) {
      storage.write(batch);
      clearPending();
    }
  }

  private void clearPending() {
    pending.clear();
    pendingBytes = 0;
  }
}
