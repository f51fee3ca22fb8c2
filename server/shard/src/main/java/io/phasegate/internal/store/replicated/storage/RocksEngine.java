package io.phasegate.internal.store.replicated.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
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
  private static final int MAX_BACKGROUND_JOB_COUNT = 6;
  private static final int MAX_OPEN_FILES_PER_SHARD = 1024;
  private static final long WRITEBACK_BYTES = 64 << 10;
  private static final long MIN_MEMTABLE_BYTES = 12 * MEBIBYTE;

  static {
    loadNativeLibrary();
  }

  private final LRUCache blockCache;
  private final WriteBufferManager writeBufferManager;
  private final BloomFilter filter;
  private final SpaceReclaimer reclaimer;
  private final FlushThreadPool flushThreads;

  private final DBOptions options;
  private final ColumnFamilyOptions defaultFamily;
  private final ColumnFamilyOptions bulkFamily;

  /**
   * Creates an engine with the option {@code memoryMebibytes} of {@code store}. Its memtable size
   * is random, so that the replicas of a shard do not all flush at once.
   */
  public RocksEngine(StoreConfig store, Environment environment) {
    int processorCount = environment.getProcessorCount();
    long memtableBytes =
        MIN_MEMTABLE_BYTES + Math.floorMod(environment.nextRandomLong(), MIN_MEMTABLE_BYTES / 2);
    long memoryBytes = parseMemoryMebibytes(store.options().path("memoryMebibytes")) * MEBIBYTE;

    // A block enters the protected half on its second use, so a scan cannot evict hot rows.
    blockCache = new LRUCache(memoryBytes, 4, /* strictCapacityLimit= */ false, 0.5);
    writeBufferManager = new WriteBufferManager(memoryBytes / 2, blockCache);
    filter = new BloomFilter(10);
    reclaimer = new SpaceReclaimer(environment);
    flushThreads = new FlushThreadPool(processorCount);
    options =
        new DBOptions()
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            // With no write-ahead log, only this keeps the column families consistent in a crash.
            .setAtomicFlush(true)
            .setWriteBufferManager(writeBufferManager)
            // With one writer, the memtable starts each insertion at the previous one's position.
            .setAllowConcurrentMemtableWrite(false)
            // Few flush threads and a short queue of writes keep the log's fsync from waiting long.
            .setMaxBackgroundJobs(
                Math.max(2, Math.min(MAX_BACKGROUND_JOB_COUNT, processorCount / 2)))
            .setWritableFileMaxBufferSize(WRITEBACK_BYTES)
            .setBytesPerSync(WRITEBACK_BYTES)
            .setStrictBytesPerSync(true)
            .setSstFileManager(reclaimer.fileManager)
            .setMaxOpenFiles(MAX_OPEN_FILES_PER_SHARD)
            .setAllowFAllocate(false)
            .setAvoidUnnecessaryBlockingIO(true)
            .setMaxLogFileSize(4 * MEBIBYTE)
            .setKeepLogFileNum(2);
    defaultFamily =
        createFamilyOptions(
                memtableBytes,
                createTableConfig(8 << 10)
                    .setFilterPolicy(filter)
                    .setPartitionFilters(true)
                    .setPinL0FilterAndIndexBlocksInCache(true))
            // Most lookups miss: those in the request history and in the other version groups.
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            // Scattered writes make each level-0 compaction rewrite the whole next level.
            .setLevel0FileNumCompactionTrigger(10)
            .setLevel0SlowdownWritesTrigger(32)
            .setLevel0StopWritesTrigger(48);
    // Blob garbage collection stays off, because it would rewrite live pages in every compaction. A
    // blob file is deleted with its last page, at the latest by the next conversion.
    bulkFamily =
        createFamilyOptions(
                memtableBytes, createTableConfig(1 << 10).setIndexType(IndexType.kBinarySearch))
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setEnableBlobFiles(true)
            .setMinBlobSize(AttachmentStorage.REFERENCE_BYTES + 1)
            .setLevel0FileNumCompactionTrigger(2)
            .setMaxBytesForLevelBase(8 * MEBIBYTE)
            .setTargetFileSizeBase(2 * MEBIBYTE);
  }

  @Override
  public KeyValueStorage openStorage(Disk disk, Path directory) {
    return new RocksStorage(
        disk,
        directory,
        options,
        flushThreads,
        reclaimer,
        List.of(
            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, defaultFamily),
            new ColumnFamilyDescriptor("bulk".getBytes(UTF_8), bulkFamily)));
  }

  @Override
  public void close() {
    options.close();
    defaultFamily.close();
    bulkFamily.close();
    filter.close();
    reclaimer.close();
    writeBufferManager.close();
    blockCache.close();
  }

  /**
   * Deletes the extracted library at once, because RocksDB's own deletion at exit misses a SIGKILL.
   */
  private static void loadNativeLibrary() {
    try {
      Path directory = Files.createTempDirectory("phasegate-rocksdb");
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      RocksDB.loadLibrary();
      new SystemDisk().deleteRecursively(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot extract the RocksDB library: " + e, e);
    }
  }

  private BlockBasedTableConfig createTableConfig(int blockBytes) {
    return new BlockBasedTableConfig()
        .setBlockCache(blockCache)
        .setBlockSize(blockBytes)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setCacheIndexAndFilterBlocks(true);
  }

  private static ColumnFamilyOptions createFamilyOptions(
      long memtableBytes, BlockBasedTableConfig tableConfig) {
    return new ColumnFamilyOptions()
        .setTableFormatConfig(tableConfig)
        .setWriteBufferSize(memtableBytes)
        .setMaxWriteBufferNumber(4);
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
}
