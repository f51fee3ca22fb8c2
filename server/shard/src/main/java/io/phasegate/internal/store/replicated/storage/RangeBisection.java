package io.phasegate.internal.store.replicated.storage;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Finds split keys by bisecting the key space with RocksDB's size estimates, which read no rows.
 */
final class RangeBisection {
  /** Below this size, a range's lease and checkpoints cost more than its conversion. */
  private static final long MIN_RANGE_BYTES = 512 << 10;

  /** How many bytes after the common prefix of the range's keys a split key may use. */
  private static final int PRECISION_BYTES = 24;

  /** Scales the estimates of bulk keys, which leave out the values in blob files. */
  private static final int BLOB_BYTES_PER_KEY_BYTE = 128;

  private final RocksDB database;
  private final ColumnFamilyHandle family;
  private final int keyLength;

  private RangeBisection(RocksDB database, ColumnFamilyHandle family, int keyLength) {
    this.database = database;
    this.family = family;
    this.keyLength = keyLength;
  }

  static List<byte[]> findSplitKeys(
      RocksDB database, ColumnFamilyHandle family, byte[] start, byte[] end, int maxRangeCount)
      throws RocksDBException {
    try (Slice upperBound = new Slice(end);
        ReadOptions options = new ReadOptions();
        RocksIterator iterator =
            database.newIterator(family, options.setIterateUpperBound(upperBound))) {
      iterator.seek(start);
      iterator.status();
      if (!iterator.isValid()) {
        return List.of();
      }
      byte[] firstKey = iterator.key();
      iterator.seekToLast();
      iterator.status();
      byte[] lastKey = iterator.key();
      int prefixLength = Arrays.mismatch(firstKey, lastKey);
      return prefixLength < 0
          ? List.of()
          : new RangeBisection(database, family, prefixLength + PRECISION_BYTES)
              .divideRange(firstKey, lastKey, maxRangeCount);
    }
  }

  private List<byte[]> divideRange(byte[] firstKey, byte[] lastKey, int maxRangeCount) {
    BigInteger first = toNumber(firstKey);
    BigInteger last = toNumber(lastKey);
    long totalBytes = estimateBytes(first, last);
    long rangeCount = Math.min(maxRangeCount, totalBytes / MIN_RANGE_BYTES);
    List<byte[]> splitKeys = new ArrayList<>();
    BigInteger low = first;
    for (int index = 1; index < rangeCount; index++) {
      long rangeBytes = totalBytes / rangeCount;
      BigInteger high = last;
      while (high.subtract(low).compareTo(BigInteger.ONE) > 0) {
        BigInteger middle = low.add(high).shiftRight(1);
        long excessBytes = estimateBytes(first, middle) - index * rangeBytes;
        if (Math.abs(excessBytes) < rangeBytes / 16) {
          splitKeys.add(toKey(middle));
          low = middle;
          break;
        } else if (excessBytes < 0) {
          low = middle;
        } else {
          high = middle;
        }
      }
    }
    return splitKeys;
  }

  private long estimateBytes(BigInteger start, BigInteger end) {
    byte[] startKey = toKey(start);
    try (Slice startSlice = new Slice(startKey);
        Slice endSlice = new Slice(toKey(end))) {
      List<Range> ranges = List.of(new Range(startSlice, endSlice));
      return KeyValueStorage.isBulkKey(startKey)
          ? database.getApproximateSizes(family, ranges, SizeApproximationFlag.INCLUDE_FILES)[0]
              * BLOB_BYTES_PER_KEY_BYTE
          : database
              .getApproximateSizes(
                  family,
                  ranges,
                  SizeApproximationFlag.INCLUDE_FILES,
                  SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
    }
  }

  private BigInteger toNumber(byte[] key) {
    return new BigInteger(1, Arrays.copyOf(key, keyLength));
  }

  private byte[] toKey(BigInteger number) {
    // The extra bit preserves leading zero bytes.
    return Arrays.copyOfRange(number.setBit(keyLength * Byte.SIZE).toByteArray(), 1, keyLength + 1);
  }
}
