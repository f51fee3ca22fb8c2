package io.phasegate.internal.store.cache;

import io.phasegate.internal.rpc.DirectBuffers;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.locks.StampedLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates and reuses the chunks that hold entries. They lie outside the heap: a conversion
 * rewrites every entry, and the collector would stop the replica to copy the new chunks.
 * Thread-safe.
 */
final class ChunkPool {
  static final int MAX_CHUNK_BYTES = 1 << 16;
  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkPool.class);

  /** As with ExitOnOutOfMemoryError. */
  private static final int OUT_OF_MEMORY_EXIT_CODE = 3;

  private static final int MIN_CHUNKS_PER_SEGMENT = 16;
  private static final int MAX_FREE_CHUNK_COUNT = 64;

  final int chunkBytes;
  private final Queue<ByteBuffer> freeChunks = new ArrayBlockingQueue<>(MAX_FREE_CHUNK_COUNT);
  private final StampedLock freeLock = new StampedLock();

  ChunkPool(long segmentBytes) {
    chunkBytes = (int) Math.min(segmentBytes / MIN_CHUNKS_PER_SEGMENT, MAX_CHUNK_BYTES);
  }

  /**
   * Returns a chunk with undefined content. One above the usual size fits {@code minBytes} exactly.
   */
  ByteBuffer allocateChunk(int minBytes) {
    ByteBuffer chunk = minBytes > chunkBytes ? null : freeChunks.poll();
    return chunk == null ? allocateOrExit(Math.max(minBytes, chunkBytes)) : chunk.clear();
  }

  /**
   * The caller is in the middle of a change to its segment, so the replica cannot continue. The
   * JVM's ExitOnOutOfMemoryError does not cover direct memory.
   */
  private static ByteBuffer allocateOrExit(int byteCount) {
    try {
      return ByteBuffer.allocateDirect(byteCount);
    } catch (OutOfMemoryError e) {
      LOGGER.error(
          "Exiting, because chunkBytes={} cannot be allocated; raise -XX:MaxDirectMemorySize or lower cache.options.maxMebibytes",
          byteCount,
          e);
      Runtime.getRuntime().halt(OUT_OF_MEMORY_EXIT_CODE);
      throw e;
    }
  }

  void releaseChunk(ByteBuffer chunk) {
    if (chunk.capacity() != chunkBytes || !freeChunks.offer(chunk)) {
      long stamp = freeLock.writeLock();
      try {
        DirectBuffers.freeBuffer(chunk);
      } finally {
        freeLock.unlockWrite(stamp);
      }
    }
  }

  /**
   * Runs {@code reader}, unless a chunk is being freed. A chunk that was not released before stays
   * allocated until it returns, so it may read without a segment's lock. It must take no lock.
   */
  void runWithoutFreeing(Runnable reader) {
    long stamp = freeLock.tryReadLock();
    if (stamp != 0) {
      try {
        reader.run();
      } finally {
        freeLock.unlockRead(stamp);
      }
    }
  }
}
