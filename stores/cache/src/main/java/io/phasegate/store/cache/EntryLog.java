package io.phasegate.store.cache;

import io.phasegate.store.cache.StoredEntry.Field;
import io.phasegate.store.cache.StoredEntry.Flag;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Entries appended to byte chunks and indexed by key hash. It has no object per entry, so the cost
 * of garbage collection does not grow with the number of entries. Not thread-safe.
 */
final class EntryLog {
  private static final long NO_ADDRESS = -1;
  private static final int OFFSET_BITS = 16;

  private final int chunkBytes;
  private final Long2ObjectHashMap<ByteBuffer> chunks = new Long2ObjectHashMap<>();

  /** Key hash to chunk number and offset. */
  private final Long2LongHashMap addresses = new Long2LongHashMap(NO_ADDRESS);

  private long lastChunkNumber = -1;
  private long allocatedBytes;
  private long liveBytes;

  EntryLog(long preferredChunkBytes) {
    chunkBytes = (int) Math.min(preferredChunkBytes, 1 << OFFSET_BITS);
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  int getChunkCount() {
    return chunks.size();
  }

  int getEntryCount() {
    return addresses.size();
  }

  /** Returns whether over a third of the bytes, apart from the last chunks, belong to no entry. */
  boolean isFragmented() {
    return allocatedBytes > liveBytes * 3 / 2 + 2L * chunkBytes;
  }

  @Nullable StoredEntry findEntry(long keyHash) {
    long address = addresses.get(keyHash);
    return address == NO_ADDRESS
        ? null
        : new StoredEntry(getChunk(address >>> OFFSET_BITS), (int) (address % (1 << OFFSET_BITS)));
  }

  /** Adds a live entry whose other fields are zero. */
  StoredEntry appendEntry(long keyHash, int capacity) {
    if (chunks.isEmpty() || getChunk(lastChunkNumber).remaining() < capacity) {
      int bytes = Math.max(chunkBytes, capacity);
      chunks.put(++lastChunkNumber, ByteBuffer.allocate(bytes));
      allocatedBytes += bytes;
    }
    ByteBuffer chunk = getChunk(lastChunkNumber);
    StoredEntry entry = new StoredEntry(chunk, chunk.position());
    addresses.put(keyHash, (lastChunkNumber << OFFSET_BITS) + chunk.position());
    chunk.position(chunk.position() + capacity);
    entry.setCapacity(capacity);
    entry.setFlag(Flag.LIVE, true);
    liveBytes += capacity;
    return entry;
  }

  /**
   * Moves {@code entry} to the end of the log, with at least its current size as {@code capacity}.
   */
  StoredEntry moveEntry(StoredEntry entry, int capacity) {
    removeEntry(entry);
    StoredEntry moved = appendEntry(entry.getField(Field.KEY_HASH), capacity);
    entry.copyTo(moved);
    moved.setFlag(Flag.LIVE, true);
    return moved;
  }

  void removeEntry(StoredEntry entry) {
    addresses.remove(entry.getField(Field.KEY_HASH));
    entry.setFlag(Flag.LIVE, false);
    liveBytes -= entry.getCapacity();
  }

  /** Frees the oldest chunk. {@code handler} must move or remove each of its live entries. */
  void freeOldestChunk(Consumer<StoredEntry> handler) {
    ByteBuffer chunk = Objects.requireNonNull(chunks.remove(lastChunkNumber - chunks.size() + 1));
    allocatedBytes -= chunk.capacity();
    visitChunk(chunk, handler);
  }

  void visitEntries(Consumer<StoredEntry> visitor) {
    chunks.values().forEach(chunk -> visitChunk(chunk, visitor));
  }

  private static void visitChunk(ByteBuffer chunk, Consumer<StoredEntry> visitor) {
    for (int offset = 0; offset < chunk.position(); ) {
      StoredEntry entry = new StoredEntry(chunk, offset);
      offset += entry.getCapacity();
      if (entry.hasFlag(Flag.LIVE)) {
        visitor.accept(entry);
      }
    }
  }

  private ByteBuffer getChunk(long chunkNumber) {
    return Objects.requireNonNull(chunks.get(chunkNumber));
  }
}
