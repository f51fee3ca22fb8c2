package io.phasegate.store.replicated.storage;

import com.google.protobuf.ByteString;
import io.phasegate.core.runtime.Disk;
import io.phasegate.core.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One RocksDB database. It has no write-ahead log, because the Raft log is replayed instead. */
final class RocksStorage implements KeyValueStorage {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksStorage.class);

  /**
   * Records corruption found after opening, which RocksDB would not find again at the next open.
   */
  private static final String CORRUPTION_MARKER = "CORRUPT";

  private static final int NORMAL_LEVEL0_FILE_COUNT = 8;
  private static final int LAG_MILLIS_PER_LEVEL0_FILE = 100;

  private final Disk disk;
  private final Path directory;
  private final Options options;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final Set<RocksCursor> openCursors = ConcurrentHashMap.newKeySet();

  /**
   * Held exclusively to close {@code database}: a native call on a closed handle crashes the JVM.
   */
  private final StampedLock handleLock = new StampedLock();

  private @Nullable RocksDB database;
  private volatile @Nullable RocksDBException corruption;

  RocksStorage(Disk disk, Path directory, Options options) {
    this.disk = disk;
    this.directory = directory;
    this.options = options;
    disk.deleteRecursively(getSiblingDirectory("replaced"));
    this.database = openDatabase();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return callDatabase(handle -> Optional.ofNullable(handle.get(key))).orElse(null);
  }

  @Override
  public Cursor openCursor(byte[] start, byte[] end) {
    return callDatabase(
        handle -> {
          RocksCursor cursor =
              new RocksCursor(handle, start, end, this::convertFailure, openCursors::remove);
          openCursors.add(cursor);
          return cursor;
        });
  }

  @Override
  public void write(List<Mutation> mutations) {
    runOnDatabase(
        handle -> {
          if (WRITE_PATH.equals("ingest") && mutations.size() > 500) {
            ingestMutations(handle, mutations);
            return;
          }
          if (!WRITE_PATH.equals("calls")) {
            try (WriteBatch batch = WriteBatches.createBatch(mutations)) {
              handle.write(writeOptions, batch);
            }
            return;
          }
          try (WriteBatch batch = new WriteBatch()) {
            for (Mutation mutation : mutations) {
              if (mutation instanceof Mutation.Put put) {
                batch.put(put.key(), put.value());
              } else if (mutation instanceof Mutation.Delete delete) {
                batch.delete(delete.key());
              } else if (mutation instanceof Mutation.DeleteRange range) {
                batch.deleteRange(range.key(), range.end());
              }
            }
            handle.write(writeOptions, batch);
          }
        });
  }

  @Override
  public List<byte[]> findSplitKeys(byte[] start, byte[] end, int maxRangeCount) {
    return callDatabase(handle -> RangeBisection.findSplitKeys(handle, start, end, maxRangeCount));
  }

  @Override
  public int getLagMillis() {
    int fileCount =
        Integer.parseInt(callDatabase(handle -> handle.getProperty("rocksdb.num-files-at-level0")));
    return Math.max(0, fileCount - NORMAL_LEVEL0_FILE_COUNT) * LAG_MILLIS_PER_LEVEL0_FILE;
  }

  @Override
  public void flush() {
    runOnDatabase(
        handle -> {
          try (FlushOptions flushOptions = new FlushOptions()) {
            handle.flush(flushOptions.setWaitForFlush(true));
          }
        });
  }

  @Override
  public void createSnapshot(Path snapshotDirectory) {
    runOnDatabase(
        handle -> {
          try (Checkpoint checkpoint = Checkpoint.create(handle)) {
            checkpoint.createCheckpoint(snapshotDirectory.toString());
          }
        });
  }

  @Override
  public void restoreSnapshot(Path snapshotDirectory) {
    for (String name : disk.listNames(snapshotDirectory)) {
      try (DiskFile file = disk.openFile(snapshotDirectory.resolve(name))) {
        file.sync();
      }
    }
    closeDatabase();
    // Renaming first keeps a crash from leaving a partly deleted database.
    disk.renameFile(directory, getSiblingDirectory("replaced"));
    disk.renameFile(snapshotDirectory, directory);
    disk.deleteRecursively(getSiblingDirectory("replaced"));
    disk.deleteRecursively(getSiblingDirectory("corrupt"));
    long stamp = handleLock.writeLock();
    try {
      corruption = null;
      database = openDatabase();
    } finally {
      handleLock.unlockWrite(stamp);
    }
  }

  @Override
  public void close() {
    closeDatabase();
    writeOptions.close();
  }

  private static final String WRITE_PATH = System.getProperty("experiment.writePath", "serialized");

  /** For measurement only: the deletions are not atomic with the ingestion. */
  private void ingestMutations(RocksDB handle, List<Mutation> mutations) throws RocksDBException {
    NavigableMap<byte[], byte[]> puts = new TreeMap<>(Arrays::compareUnsigned);
    List<Mutation> others = new ArrayList<>();
    for (Mutation mutation : mutations) {
      if (mutation instanceof Mutation.Put put && put.key()[0] == 'R') {
        puts.put(put.key(), put.value());
      } else {
        others.add(mutation);
      }
    }
    String file = getSiblingDirectory("sst").toString();
    try (EnvOptions envOptions = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(envOptions, options);
        IngestExternalFileOptions ingestOptions = new IngestExternalFileOptions()) {
      writer.open(file);
      for (Map.Entry<byte[], byte[]> put : puts.entrySet()) {
        writer.put(put.getKey(), put.getValue());
      }
      writer.finish();
      handle.ingestExternalFile(List.of(file), ingestOptions.setMoveFiles(true));
    }
    try (WriteBatch batch = WriteBatches.createBatch(others)) {
      handle.write(writeOptions, batch);
    }
  }

  private RocksDB openDatabase() {
    if (disk.exists(directory.resolve(CORRUPTION_MARKER))) {
      Path corruptDirectory = getSiblingDirectory("corrupt");
      LOGGER.error(
          "Moving corrupt directory={} to {} until a peer's copy replaces it",
          directory,
          corruptDirectory);
      disk.deleteRecursively(corruptDirectory);
      disk.renameFile(directory, corruptDirectory);
    }
    boolean existed = disk.exists(directory);
    disk.createDirectories(directory);
    try {
      return RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      if (!existed || !isCorruption(e)) {
        throw convertFailure(e);
      }
      writeCorruptionMarker(e);
      return openDatabase();
    }
  }

  private void closeDatabase() {
    long stamp = handleLock.writeLock();
    try {
      openCursors.forEach(RocksCursor::close);
      if (database != null) {
        database.close();
        database = null;
      }
    } finally {
      handleLock.unlockWrite(stamp);
    }
  }

  private Path getSiblingDirectory(String extension) {
    return directory.resolveSibling(directory.getFileName() + "." + extension);
  }

  private <T> T callDatabase(DatabaseCall<T> call) {
    long stamp = handleLock.readLock();
    try {
      if (database == null) {
        throw new UncheckedIOException(new IOException("directory=" + directory + " is closed"));
      }
      // Failing the next write stops the replica, so that an intact one becomes the leader.
      RocksDBException knownCorruption = corruption;
      if (knownCorruption != null) {
        throw knownCorruption;
      }
      return call.call(database);
    } catch (RocksDBException e) {
      throw convertFailure(e);
    } finally {
      handleLock.unlockRead(stamp);
    }
  }

  private void runOnDatabase(DatabaseTask task) {
    callDatabase(
        handle -> {
          task.run(handle);
          return handle;
        });
  }

  private UncheckedIOException convertFailure(RocksDBException failure) {
    if (isCorruption(failure) && corruption == null) {
      corruption = failure;
      writeCorruptionMarker(failure);
    }
    return new UncheckedIOException(
        new IOException("RocksDB failed in directory=" + directory + ": " + failure, failure));
  }

  private void writeCorruptionMarker(RocksDBException failure) {
    disk.replaceFile(
        directory.resolve(CORRUPTION_MARKER), ByteString.copyFromUtf8(failure.toString()));
  }

  private static boolean isCorruption(RocksDBException failure) {
    return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption;
  }

  private interface DatabaseCall<T> {
    T call(RocksDB handle) throws RocksDBException;
  }

  private interface DatabaseTask {
    void run(RocksDB handle) throws RocksDBException;
  }
}
