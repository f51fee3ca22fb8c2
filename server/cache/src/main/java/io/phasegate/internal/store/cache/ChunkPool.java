package io.phasegate.internal.store.cache;

import io.phasegate.internal.rpc.DirectBuffers;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.locks.StampedLock;

/**
 * Allocates and reuses the chunks that hold entries. They lie outside the heap: a conversion
 * rewrites every entry, and the collector would stop the replica to copy the new chunks.
 * Thread-safe.
 */
final class ChunkPool {
  static final int MAX_CHUNK_BYTES = 1 << 16;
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
    return chunk == null
        ? ByteBuffer.allocateDirect(Math.max(minBytes, chunkBytes))
        : chunk.clear();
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
