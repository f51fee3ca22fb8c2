package io.phasegate.store.cache;

import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Allocates and reuses the chunks that hold entries. They lie outside the heap: a conversion
 * rewrites every entry, and the collector would stop the replica to copy the new chunks.
 * Thread-safe.
 */
final class ChunkPool {
  static final int MAX_CHUNK_BYTES = 1 << 16;
  private static final int MIN_CHUNKS_PER_SEGMENT = 16;

  final int chunkBytes;
  private final Deque<ByteBuffer> freeChunks = new ConcurrentLinkedDeque<>();

  ChunkPool(long segmentBytes) {
    chunkBytes = (int) Math.min(segmentBytes / MIN_CHUNKS_PER_SEGMENT, MAX_CHUNK_BYTES);
  }

  /**
   * Returns a chunk with undefined content. One above the usual size fits {@code minBytes} exactly.
   */
  ByteBuffer allocateChunk(int minBytes) {
    if (minBytes > chunkBytes) {
      return ByteBuffer.allocate(minBytes);
    }
    ByteBuffer chunk = freeChunks.pollLast();
    return chunk == null ? ByteBuffer.allocateDirect(chunkBytes) : chunk.clear();
  }

  void releaseChunk(ByteBuffer chunk) {
    if (chunk.isDirect()) {
      freeChunks.addLast(chunk);
    }
  }
}
