package io.phasegate.internal.store.cache;

import io.phasegate.internal.store.cache.StoredEntry.Field;
import io.phasegate.internal.store.cache.StoredEntry.Flag;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Entries appended to byte chunks and indexed by key hash. It has no object per entry, so the cost
 * of garbage collection does not grow with the number of entries. Not thread-safe.
 */
final class EntryLog {
  private static final long NO_ADDRESS = -1;
  private static final int INITIAL_INDEX_CAPACITY = 8;
  private static final int EXPIRY_CHECK_DIVISOR = 16;
  private static final double MAX_LOAD_FACTOR = 0.75;
  private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(ChunkPool.MAX_CHUNK_BYTES);

  /** The bytes of a chunk, and how many of them belong to live entries. */
  static final class Chunk {
    /**
     * The address of its first entry. Addresses rise, and an entry only ever moves to a higher one.
     */
    final long address;

    final ByteBuffer buffer;

    /** Has the {@link #getVersionBit} of every entry that the chunk has held. */
    long versionBits;

    /** When the chunk is next searched for expired entries. */
    long expiryCheckNanos = Long.MAX_VALUE;

    private int liveBytes;

    /** Whether the buffer has returned to the pool, which may free it. */
    private boolean released;

    private Chunk(long address, ByteBuffer buffer) {
      this.address = address;
      this.buffer = buffer;
    }

    long getNextChunkAddress() {
      return address + ChunkPool.MAX_CHUNK_BYTES;
    }

    /** Returns the first live entry from {@code offset}, which must be the start of an entry. */
    @Nullable StoredEntry findLiveEntry(int offset) {
      for (int entryOffset = offset; entryOffset < buffer.position(); ) {
        StoredEntry entry = new StoredEntry(this, entryOffset);
        if (entry.hasFlag(Flag.LIVE)) {
          return entry;
        }
        entryOffset += entry.getCapacity();
      }
      return null;
    }
  }

  private final ChunkPool pool;

  /** A ring buffer by chunk number, whose length is a power of two. */
  private @Nullable Chunk[] chunks = new Chunk[1];

  private int chunkCount;

  /** Key hash to chunk number and offset. */
  private final Long2LongHashMap addresses;

  private long lastChunkNumber = -1;
  private long allocatedBytes;
  private long liveBytes;

  /**
   * Creates the log of one segment. Segments fill evenly, so with one load factor all their indexes
   * would double at once, on every replica. The factors therefore span a whole doubling.
   */
  EntryLog(ChunkPool pool, int segmentIndex, int segmentCount) {
    double loadFactor = MAX_LOAD_FACTOR / Math.pow(2, (double) segmentIndex / segmentCount);
    this.pool = pool;
    this.addresses = new Long2LongHashMap(INITIAL_INDEX_CAPACITY, (float) loadFactor, NO_ADDRESS);
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  int getChunkCount() {
    return chunkCount;
  }

  int getEntryCount() {
    return addresses.size();
  }

  /**
   * Returns whether over a third of the bytes, apart from the last chunks, belong to no entry, or
   * the oldest chunk is cheap to free.
   */
  boolean isFragmented() {
    return allocatedBytes > liveBytes * 3 / 2 + 2L * pool.chunkBytes
        || (chunkCount > 2 && getChunk(getFirstChunkNumber()).liveBytes < pool.chunkBytes / 4);
  }

  @Nullable StoredEntry findEntry(long keyHash) {
    long address = addresses.get(keyHash);
    return address == NO_ADDRESS
        ? null
        : new StoredEntry(getChunk(address >>> OFFSET_BITS), getOffset(address));
  }

  /**
   * Returns the address for {@link #prefetchBuffer}. Any thread may call it, and gets an arbitrary
   * address during a change.
   */
  long prefetchAddress(long keyHash) {
    return addresses.get(keyHash);
  }

  /**
   * Returns the buffer that may hold {@code address}. Any thread may call it, and read the result,
   * within {@link ChunkPool#runWithoutFreeing}.
   */
  @Nullable ByteBuffer prefetchBuffer(long address) {
    @Nullable Chunk[] ring = chunks;
    Chunk chunk = ring[getRingIndex(ring, address >>> OFFSET_BITS)];
    return address == NO_ADDRESS || chunk == null || chunk.released ? null : chunk.buffer;
  }

  static int getOffset(long address) {
    return (int) address & (ChunkPool.MAX_CHUNK_BYTES - 1);
  }

  /** Adds a live entry whose other fields are zero. */
  StoredEntry appendEntry(long keyHash, int capacity) {
    if (chunkCount == 0 || getChunk(lastChunkNumber).buffer.remaining() < capacity) {
      ByteBuffer buffer = pool.allocateChunk(capacity);
      addChunk(buffer);
      allocatedBytes += buffer.capacity();
    }
    Chunk chunk = getChunk(lastChunkNumber);
    StoredEntry entry = new StoredEntry(chunk, chunk.buffer.position());
    addresses.put(keyHash, entry.getAddress());
    chunk.buffer.position(chunk.buffer.position() + capacity);
    entry.initializeHeader(capacity);
    addLiveBytes(chunk, capacity);
    return entry;
  }

  /**
   * Moves {@code entry} to the end of the log, with at least its current size as {@code capacity}.
   */
  StoredEntry moveEntry(StoredEntry entry, int capacity) {
    StoredEntry moved = appendEntry(entry.getField(Field.KEY_HASH), capacity);
    entry.copyTo(moved);
    releaseEntry(entry);
    return moved;
  }

  void removeEntry(StoredEntry entry) {
    addresses.remove(entry.getField(Field.KEY_HASH));
    releaseEntry(entry);
  }

  /**
   * Passes expired entries to {@code remover}. A chunk is searched again only once a fixed share of
   * its remaining entries has expired, which bounds the cost for each entry.
   */
  void removeExpiredEntries(long nowNanos, Consumer<StoredEntry> remover) {
    for (long number = getFirstChunkNumber(); number <= lastChunkNumber; number++) {
      Chunk chunk = getChunk(number);
      if (chunk.expiryCheckNanos > nowNanos) {
        continue;
      }
      LongStream.Builder expiries = LongStream.builder().add(Long.MAX_VALUE);
      for (StoredEntry entry = chunk.findLiveEntry(0);
          entry != null;
          entry = entry.findNextLiveEntry()) {
        if (entry.getField(Field.EXPIRY_NANOS) <= nowNanos) {
          remover.accept(entry);
        }
        // The remover may have extended it.
        long expiryNanos = entry.getField(Field.EXPIRY_NANOS);
        if (expiryNanos > nowNanos) {
          expiries.add(expiryNanos);
        }
      }
      long[] sortedExpiries = expiries.build().sorted().toArray();
      chunk.expiryCheckNanos = sortedExpiries[sortedExpiries.length / EXPIRY_CHECK_DIVISOR];
    }
  }

  /** Frees the oldest chunk. {@code handler} must move or remove each of its live entries. */
  void freeOldestChunk(Consumer<StoredEntry> handler) {
    Chunk chunk = getChunk(getFirstChunkNumber());
    chunks[getRingIndex(chunks, getFirstChunkNumber())] = null;
    chunkCount--;
    allocatedBytes -= chunk.buffer.capacity();
    for (StoredEntry entry = chunk.liveBytes == 0 ? null : chunk.findLiveEntry(0);
        entry != null;
        entry = entry.findNextLiveEntry()) {
      handler.accept(entry);
    }
    chunk.released = true;
    pool.releaseChunk(chunk.buffer);
  }

  /** Returns a bit that few other pairs of a format and a version share. */
  static long getVersionBit(int formatId, int version) {
    return 1L << (formatId * 5 + version);
  }

  /**
   * Returns a copy of the first chunk from that of {@code address} with one of {@code versionBits}.
   * It overwrites {@code scratch} if the chunk fits.
   */
  @Nullable Chunk copyChunk(long address, long versionBits, byte[] scratch) {
    long chunkNumber = Math.max(address >>> OFFSET_BITS, getFirstChunkNumber());
    while (chunkNumber <= lastChunkNumber
        && (getChunk(chunkNumber).versionBits & versionBits) == 0) {
      chunkNumber++;
    }
    if (chunkNumber > lastChunkNumber) {
      return null;
    }
    Chunk chunk = getChunk(chunkNumber);
    int byteCount = chunk.buffer.position();
    byte[] bytes = byteCount <= scratch.length ? scratch : new byte[byteCount];
    return new Chunk(chunk.address, ByteBuffer.wrap(bytes).put(chunk.buffer.duplicate().flip()));
  }

  private void releaseEntry(StoredEntry entry) {
    entry.setFlag(Flag.LIVE, false);
    addLiveBytes(entry.chunk, -entry.getCapacity());
  }

  private void addLiveBytes(Chunk chunk, int bytes) {
    chunk.liveBytes += bytes;
    liveBytes += bytes;
  }

  private long getFirstChunkNumber() {
    return lastChunkNumber - chunkCount + 1;
  }

  private Chunk getChunk(long chunkNumber) {
    return Objects.requireNonNull(chunks[getRingIndex(chunks, chunkNumber)]);
  }

  private void addChunk(ByteBuffer buffer) {
    if (chunkCount == chunks.length) {
      @Nullable Chunk[] larger = new Chunk[2 * chunkCount];
      for (long number = getFirstChunkNumber(); number <= lastChunkNumber; number++) {
        larger[getRingIndex(larger, number)] = getChunk(number);
      }
      chunks = larger;
    }
    lastChunkNumber++;
    chunkCount++;
    chunks[getRingIndex(chunks, lastChunkNumber)] =
        new Chunk(lastChunkNumber << OFFSET_BITS, buffer);
  }

  private static int getRingIndex(@Nullable Chunk[] ring, long chunkNumber) {
    return (int) chunkNumber & (ring.length - 1);
  }
}
