package io.phasegate.internal.store.replicated.storage;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ordered key-value data of one shard replica. One thread reads and writes; {@link #flush},
 * {@link #createSnapshot}, {@link #findSplitKeys}, {@link #getLagMillis} and open cursors may run
 * beside it. A crash leaves a prefix of the writes that includes every flushed one. Both bounds of
 * a range are bulk keys, or neither is. A storage failure throws {@link
 * java.io.UncheckedIOException}.
 */
public interface KeyValueStorage extends AutoCloseable {
  /** The first byte of the keys whose values are large, written in bulk and rarely replaced. */
  char BULK_KIND = 'B';

  static boolean isBulkKey(byte[] key) {
    return key[0] == BULK_KIND;
  }

  byte @Nullable [] get(byte[] key);

  /** Opens a cursor over the keys from {@code start} to below {@code end}. Performs no I/O. */
  Cursor openCursor(byte[] start, byte[] end);

  /** Applies {@code mutations} atomically and in order. */
  void write(List<Mutation> mutations);

  /**
   * Returns fewer than {@code maxRangeCount} ascending keys, strictly between {@code start} and
   * {@code end}, that divide the range into parts of similar size.
   */
  List<byte[]> findSplitKeys(byte[] start, byte[] end, int maxRangeCount);

  /** Estimates the time that background work needs to catch up with the writes. */
  int getLagMillis();

  /** Makes every earlier write durable. */
  void flush();

  /**
   * Creates {@code directory} with files that hold at least every earlier write. Throws if one of
   * them is corrupt.
   */
  void createSnapshot(Path directory);

  /**
   * Durably replaces all data with the snapshot in {@code directory}, whose files it may move.
   * Throws, and keeps the data, if the snapshot is corrupt.
   */
  void restoreSnapshot(Path directory);

  /** Throws the first failure since the storage was opened, if there was one. */
  default void checkHealth() {}

  /** Clears a failure. Unflushed writes may be lost, and a corrupt storage becomes empty. */
  default void reopen() {}

  /** Empties the storage as if it were corrupt, for the given {@code reason}. */
  void discardData(String reason);

  /** Closes the storage and its open cursors. Writes that were not flushed may be lost. */
  @Override
  void close();
}
