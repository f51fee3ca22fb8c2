package io.phasegate.internal.store.replicated.storage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiFunction;

/**
 * Reuses the cursors of bulk keys until a bulk key changes, because a new iterator costs as much as
 * its seek. Thread-safe.
 */
final class BulkCursorPool {
  private static final int MAX_IDLE_COUNT = 4;

  /** An idle cursor pins the files and memtables of its creation, so it must not live for long. */
  private static final int MAX_USES_PER_GENERATION = 512;

  private final BiFunction<byte[], byte[], RocksCursor> cursorFactory;
  private final Deque<RocksCursor> idleCursors = new ArrayDeque<>();
  private long generation;
  private int useCount;

  BulkCursorPool(BiFunction<byte[], byte[], RocksCursor> cursorFactory) {
    this.cursorFactory = cursorFactory;
  }

  Cursor openCursor(byte[] start, byte[] end) {
    long cursorGeneration;
    synchronized (this) {
      if (++useCount > MAX_USES_PER_GENERATION) {
        discardCursors();
      }
      cursorGeneration = generation;
      for (RocksCursor cursor : idleCursors) {
        if (cursor.tryRestart(start, end)) {
          idleCursors.remove(cursor);
          return new PooledCursor(cursor, cursorGeneration);
        }
      }
    }
    return new PooledCursor(cursorFactory.apply(start, end), cursorGeneration);
  }

  /** Keeps all existing cursors from being reused. Call after a bulk key has changed. */
  synchronized void discardCursors() {
    generation++;
    useCount = 0;
    idleCursors.forEach(RocksCursor::close);
    idleCursors.clear();
  }

  private synchronized boolean tryKeepCursor(RocksCursor cursor, long cursorGeneration) {
    if (cursorGeneration != generation) {
      return false;
    }
    if (idleCursors.size() == MAX_IDLE_COUNT) {
      idleCursors.removeLast().close();
    }
    return idleCursors.offerFirst(cursor);
  }

  private final class PooledCursor implements Cursor {
    private final RocksCursor cursor;
    private final long cursorGeneration;
    private boolean closed;

    PooledCursor(RocksCursor cursor, long cursorGeneration) {
      this.cursor = cursor;
      this.cursorGeneration = cursorGeneration;
    }

    @Override
    public boolean advance() {
      return cursor.advance();
    }

    @Override
    public byte[] getKey() {
      return cursor.getKey();
    }

    @Override
    public byte[] getValue() {
      return cursor.getValue();
    }

    @Override
    public void close() {
      if (!closed && !tryKeepCursor(cursor, cursorGeneration)) {
        cursor.close();
      }
      closed = true;
    }
  }
}
