package io.phasegate.store.replicated.storage;

import com.fasterxml.jackson.databind.JsonNode;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Disk;
import io.phasegate.protocol.ErrorCode;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;

/**
 * Opens one RocksDB database per shard replica. The databases share one block cache, which also
 * accounts for their indexes, filters and memtables, so native memory does not grow with the data.
 */
public final class RocksEngine implements StorageEngine {
  private static final long MEBIBYTE = 1 << 20;
  private static final int DEFAULT_MEMORY_MEBIBYTES = 512;
  private static final int MIN_MEMORY_MEBIBYTES = 32;

  private final LRUCache blockCache;
  private final WriteBufferManager writeBufferManager;
  private final BloomFilter filter;
  private final Options options;

  /**
   * Creates an engine with the options {@code memoryMebibytes} and {@code compression} of {@code
   * store}.
   */
  public RocksEngine(StoreConfig store, int processorCount) {
    long memoryBytes = parseMemoryMebibytes(store.options().path("memoryMebibytes")) * MEBIBYTE;
    CompressionType compression =
        parseCompression(store.options().path("compression").asText("lz4"));
    RocksDB.loadLibrary();
    blockCache = new LRUCache(memoryBytes, 4);
    writeBufferManager = new WriteBufferManager(memoryBytes / 2, blockCache);
    filter = new BloomFilter(10);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(blockCache)
                    .setBlockSize(16 << 10)
                    .setFilterPolicy(filter)
                    .setIndexType(IndexType.kTwoLevelIndexSearch)
                    .setPartitionFilters(true)
                    .setCacheIndexAndFilterBlocks(true))
            .setWriteBufferManager(writeBufferManager)
            .setWriteBufferSize(32 * MEBIBYTE)
            .setMaxWriteBufferNumber(4)
            // With one writer, the memtable starts each insertion at the previous one's position.
            .setAllowConcurrentMemtableWrite(false)
            .setCompressionType(compression)
            .setMaxBackgroundJobs(Math.max(2, Math.min(12, processorCount / 2)))
            .setBytesPerSync(MEBIBYTE)
            .setAllowFAllocate(false)
            .setAvoidUnnecessaryBlockingIO(true)
            .setMaxLogFileSize(4 * MEBIBYTE)
            .setKeepLogFileNum(2);
  }

  @Override
  public KeyValueStorage openStorage(Disk disk, Path directory) {
    return new RocksStorage(disk, directory, options);
  }

  @Override
  public void close() {
    options.close();
    filter.close();
    writeBufferManager.close();
    blockCache.close();
  }

  private static int parseMemoryMebibytes(JsonNode option) {
    if (option.isMissingNode()) {
      return DEFAULT_MEMORY_MEBIBYTES;
    }
    if (!option.isInt() || option.intValue() < MIN_MEMORY_MEBIBYTES) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "memoryMebibytes=" + option + " must be an integer of at least " + MIN_MEMORY_MEBIBYTES);
    }
    return option.intValue();
  }

  private static CompressionType parseCompression(String name) {
    return switch (name) {
      case "lz4" -> CompressionType.LZ4_COMPRESSION;
      case "zstd" -> CompressionType.ZSTD_COMPRESSION;
      case "none" -> CompressionType.NO_COMPRESSION;
      default ->
          throw new PhasegateException(
              ErrorCode.INVALID_ARGUMENT, "compression=" + name + " must be lz4, zstd or none");
    };
  }
}
