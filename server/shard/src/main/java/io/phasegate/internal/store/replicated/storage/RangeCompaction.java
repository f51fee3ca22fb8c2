package io.phasegate.internal.store.replicated.storage;

import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts deleted ranges of one database. RocksDB itself deletes their files only when later
 * writes cause a compaction. Thread-safe.
 */
final class RangeCompaction implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeCompaction.class);

  /**
   * Compacting any range of the default family rewrites all its level-0 files. The bulk family's
   * files hold only keys.
   */
  private static final long MIN_DEFAULT_FAMILY_BYTES = 32 << 20;

  private final CompactRangeOptions options =
      new CompactRangeOptions().setExclusiveManualCompaction(false);

  static boolean hasRangeDeletions(RocksDB database, ColumnFamilyHandle family)
      throws RocksDBException {
    return database.getPropertiesOfAllTables(family).values().stream()
        .anyMatch(properties -> properties.getNumRangeDeletions() > 0);
  }

  /**
   * Blocks until the compaction ends, and returns false if there was none. A failure only postpones
   * the release of the space.
   */
  boolean compactRange(RocksDB database, ColumnFamilyHandle family, Mutation.DeleteRange range) {
    try (Slice start = new Slice(range.key());
        Slice end = new Slice(range.end())) {
      long byteCount =
          database
              .getApproximateSizes(
                  family, List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0];
      if (KeyValueStorage.isBulkKey(range.key()) || byteCount >= MIN_DEFAULT_FAMILY_BYTES) {
        database.compactRange(family, range.key(), range.end(), options);
        return true;
      }
    } catch (RocksDBException e) {
      LOGGER.debug("The compaction of a deleted range failed or was cancelled", e);
    }
    return false;
  }

  /** While {@code canceled} is true, running and new compactions end early. */
  synchronized void setCanceled(boolean canceled) {
    if (options.isOwningHandle()) {
      options.setCanceled(canceled);
    }
  }

  @Override
  public synchronized void close() {
    options.close();
  }
}
