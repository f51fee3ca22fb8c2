package io.phasegate.internal.store.replicated.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A RocksDB iterator. Synchronized so that the storage can close it during a background scan. */
final class RocksCursor implements Cursor {
  private final byte[] end;
  private final Slice upperBound;
  private final ReadOptions readOptions;
  private final RocksIterator iterator;
  private final Function<RocksDBException, UncheckedIOException> failureConverter;
  private final Consumer<RocksCursor> closeListener;
  private byte[] start;
  private boolean started;
  private boolean valid;
  private boolean closed;

  RocksCursor(
      RocksDB database,
      ColumnFamilyHandle family,
      byte[] start,
      byte[] end,
      Function<RocksDBException, UncheckedIOException> failureConverter,
      Consumer<RocksCursor> closeListener) {
    this.start = start;
    this.end = end;
    this.upperBound = new Slice(end);
    this.readOptions = new ReadOptions().setIterateUpperBound(upperBound);
    this.iterator = database.newIterator(family, readOptions);
    this.failureConverter = failureConverter;
    this.closeListener = closeListener;
  }

  /** Starts again at {@code newStart}, on the same data, if the cursor ends at {@code newEnd}. */
  synchronized boolean tryRestart(byte[] newStart, byte[] newEnd) {
    if (closed || !Arrays.equals(end, newEnd)) {
      return false;
    }
    start = newStart;
    started = false;
    valid = false;
    return true;
  }

  @Override
  public synchronized boolean advance() {
    checkOpen();
    if (!started) {
      started = true;
      iterator.seek(start);
    } else if (valid) {
      iterator.next();
    }
    valid = iterator.isValid();
    if (!valid) {
      try {
        iterator.status();
      } catch (RocksDBException e) {
        throw failureConverter.apply(e);
      }
    }
    return valid;
  }

  @Override
  public synchronized byte[] getKey() {
    checkValid();
    return iterator.key();
  }

  @Override
  public synchronized byte[] getValue() {
    checkValid();
    return iterator.value();
  }

  @Override
  public synchronized void close() {
    closed = true;
    iterator.close();
    readOptions.close();
    upperBound.close();
    closeListener.accept(this);
  }

  private void checkValid() {
    checkOpen();
    if (!valid) {
      throw new IllegalStateException("the cursor is not at an entry");
    }
  }

  private void checkOpen() {
    if (closed) {
      throw new UncheckedIOException(new IOException("the cursor's storage is closed"));
    }
  }
}
