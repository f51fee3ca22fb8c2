package io.phasegate.internal.store.replicated.storage;

import com.google.protobuf.ByteString;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One RocksDB database. It has no write-ahead log, because the Raft log is replayed instead. */
final class RocksStorage implements KeyValueStorage, SpaceReclaimer.Database {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksStorage.class);

  /**
   * Records corruption found after opening, which RocksDB would not find again at the next open.
   */
  private static final String CORRUPTION_MARKER = "CORRUPT";

  /** The file of a snapshot with the RocksDB sequence number that it must reach. */
  private static final String SEQUENCE_FILE = "SEQUENCE";

  private static final int BULK_FAMILY_INDEX = 1;
  private static final Mutation.DeleteRange ALL_BULK_KEYS =
      new Mutation.DeleteRange(new byte[] {BULK_KIND}, new byte[] {BULK_KIND + 1});
  private static final int NORMAL_LEVEL0_FILE_COUNT = 16;
  private static final int LAG_MILLIS_PER_LEVEL0_FILE = 100;

  private final Disk disk;
  private final Path directory;
  private final DBOptions options;
  private final FlushThreadPool flushThreads;
  private final SpaceReclaimer reclaimer;
  private final RangeCompaction rangeCompaction = new RangeCompaction();
  private final List<ColumnFamilyDescriptor> familyDescriptors;
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final Set<RocksCursor> openCursors = ConcurrentHashMap.newKeySet();
  private final BulkCursorPool bulkCursors = new BulkCursorPool(this::createCursor);

  /**
   * Held exclusively to close {@code database}: a native call on a closed handle crashes the JVM.
   */
  private final StampedLock handleLock = new StampedLock();

  private @Nullable RocksDB database;
  private volatile @Nullable RocksDBException corruption;
  private volatile @Nullable UncheckedIOException firstFailure;

  /** Opens a database with the default column family and that of the bulk keys, in this order. */
  RocksStorage(
      Disk disk,
      Path directory,
      DBOptions options,
      FlushThreadPool flushThreads,
      SpaceReclaimer reclaimer,
      List<ColumnFamilyDescriptor> familyDescriptors) {
    this.familyDescriptors = familyDescriptors;
    this.disk = disk;
    this.directory = directory;
    this.options = options;
    this.flushThreads = flushThreads;
    this.reclaimer = reclaimer;
    disk.deleteRecursively(getSiblingDirectory("replaced"));
    try {
      database = openDatabase();
    } catch (UncheckedIOException e) {
      // RocksDB writes a manifest when it opens, which a full disk refuses.
      firstFailure = e;
    }
    reclaimer.addDatabase(this);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return callDatabase(handle -> Optional.ofNullable(handle.get(getFamily(key), key)))
        .orElse(null);
  }

  @Override
  public Cursor openCursor(byte[] start, byte[] end) {
    return KeyValueStorage.isBulkKey(start)
        ? bulkCursors.openCursor(start, end)
        : createCursor(start, end);
  }

  private RocksCursor createCursor(byte[] start, byte[] end) {
    return callDatabase(
        handle -> {
          RocksCursor cursor =
              new RocksCursor(
                  handle, getFamily(start), start, end, this::convertFailure, openCursors::remove);
          openCursors.add(cursor);
          return cursor;
        });
  }

  @Override
  public void write(List<Mutation> mutations) {
    runOnDatabase(
        handle -> {
          try (WriteBatch batch =
              WriteBatches.createBatch(mutations, families.get(BULK_FAMILY_INDEX).getID())) {
            handle.write(writeOptions, batch);
          }
        });
    flushThreads.resizeForBacklog();
    if (mutations.stream().anyMatch(mutation -> KeyValueStorage.isBulkKey(mutation.key()))) {
      bulkCursors.discardCursors();
    }
    for (Mutation mutation : mutations) {
      if (mutation instanceof Mutation.DeleteRange range && range.compacts()) {
        reclaimer.submitCompaction(() -> compactRange(range));
      }
    }
  }

  private boolean compactRange(Mutation.DeleteRange range) {
    long stamp = handleLock.readLock();
    try {
      return database != null
          && rangeCompaction.compactRange(database, getFamily(range.key()), range);
    } finally {
      handleLock.unlockRead(stamp);
    }
  }

  @Override
  public boolean isShortOfSpace() {
    return ReclamationPolicy.isShortOfSpace(
        disk.getUsableBytes(directory), disk.getTotalBytes(directory));
  }

  @Override
  public List<byte[]> findSplitKeys(byte[] start, byte[] end, int maxRangeCount) {
    return callDatabase(
        handle ->
            RangeBisection.findSplitKeys(handle, getFamily(start), start, end, maxRangeCount));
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
            handle.flush(flushOptions.setWaitForFlush(true), families);
          }
        });
  }

  @Override
  public void createSnapshot(Path snapshotDirectory) {
    long minSequence = callDatabase(RocksDB::getLatestSequenceNumber);
    runOnDatabase(
        handle -> {
          try (Checkpoint checkpoint = Checkpoint.create(handle)) {
            checkpoint.createCheckpoint(snapshotDirectory.toString());
          }
        });
    disk.replaceFile(
        snapshotDirectory.resolve(SEQUENCE_FILE),
        ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(minSequence).flip()));
    // The snapshot's files are links, so their corruption is that of this database.
    try {
      verifyChecksums(snapshotDirectory);
    } catch (RocksDBException e) {
      throw convertFailure(e);
    }
  }

  @Override
  public void restoreSnapshot(Path snapshotDirectory) {
    for (String name : disk.listNames(snapshotDirectory)) {
      try (DiskFile file = disk.openFile(snapshotDirectory.resolve(name))) {
        file.sync();
      }
    }
    try {
      verifyChecksums(snapshotDirectory);
    } catch (RocksDBException e) {
      throw new UncheckedIOException(
          new IOException(
              "the snapshot in directory=" + snapshotDirectory + " is not usable: " + e, e));
    }
    disk.deleteRecursively(snapshotDirectory.resolve(SEQUENCE_FILE));
    closeDatabase();
    disk.deleteRecursively(getSiblingDirectory("replaced"));
    // Renaming first keeps a crash from leaving a partly deleted database.
    disk.renameFile(directory, getSiblingDirectory("replaced"));
    disk.renameFile(snapshotDirectory, directory);
    disk.deleteRecursively(getSiblingDirectory("replaced"));
    disk.deleteRecursively(getSiblingDirectory("corrupt"));
    reopen();
  }

  @Override
  public void checkHealth() {
    UncheckedIOException failure = firstFailure;
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void reopen() {
    closeDatabase();
    long stamp = handleLock.writeLock();
    try {
      corruption = null;
      firstFailure = null;
      database = openDatabase();
    } finally {
      handleLock.unlockWrite(stamp);
    }
  }

  @Override
  public void discardData(String reason) {
    writeCorruptionMarker(reason);
    reopen();
  }

  @Override
  public void close() {
    reclaimer.removeDatabase(this);
    closeDatabase();
    writeOptions.close();
    rangeCompaction.close();
  }

  private void verifyChecksums(Path snapshotDirectory) throws RocksDBException {
    long minSequence =
        disk.readFile(snapshotDirectory.resolve(SEQUENCE_FILE)).asReadOnlyByteBuffer().getLong();
    DatabaseFiles.verifyChecksums(
        snapshotDirectory, options, familyDescriptors, BULK_FAMILY_INDEX, minSequence);
  }

  private RocksDB openDatabase() {
    DatabaseFiles.findMissingManifest(disk, directory)
        .ifPresent(name -> writeCorruptionMarker("file=" + name + " is missing"));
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
      return openCompleteDatabase();
    } catch (RocksDBException e) {
      if (!existed || !isCorruption(e)) {
        throw convertFailure(e);
      }
      writeCorruptionMarker(e.toString());
      return openDatabase();
    }
  }

  private RocksDB openCompleteDatabase() throws RocksDBException {
    RocksDB opened = RocksDB.open(options, directory.toString(), familyDescriptors, families);
    try {
      Optional<String> missingName = DatabaseFiles.findMissingBlobFile(disk, directory, opened);
      if (missingName.isPresent()) {
        String message = "file=" + missingName.get() + " is missing";
        throw new RocksDBException(
            message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
      }
      // The compaction that a deletion had scheduled does not survive a restart.
      if (RangeCompaction.hasRangeDeletions(opened, families.get(BULK_FAMILY_INDEX))) {
        reclaimer.submitCompaction(() -> compactRange(ALL_BULK_KEYS));
      }
      return opened;
    } catch (RocksDBException e) {
      opened.close();
      families.clear();
      throw e;
    }
  }

  private void closeDatabase() {
    rangeCompaction.setCanceled(true);
    long stamp = handleLock.writeLock();
    try {
      rangeCompaction.setCanceled(false);
      bulkCursors.discardCursors();
      openCursors.forEach(RocksCursor::close);
      if (database != null) {
        database.close();
        families.clear();
        database = null;
      }
    } finally {
      handleLock.unlockWrite(stamp);
    }
  }

  private ColumnFamilyHandle getFamily(byte[] key) {
    return families.get(KeyValueStorage.isBulkKey(key) ? BULK_FAMILY_INDEX : 0);
  }

  private Path getSiblingDirectory(String extension) {
    return directory.resolveSibling(directory.getFileName() + "." + extension);
  }

  private <T> T callDatabase(DatabaseCall<T> call) {
    long stamp = handleLock.readLock();
    try {
      if (database == null) {
        checkHealth();
        throw new UncheckedIOException(new IOException("directory=" + directory + " is closed"));
      }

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
      writeCorruptionMarker(failure.toString());
    }
    UncheckedIOException converted =
        new UncheckedIOException(
            new IOException("RocksDB failed in directory=" + directory + ": " + failure, failure));
    if (firstFailure == null) {
      firstFailure = converted;
    }
    return converted;
  }

  private void writeCorruptionMarker(String reason) {
    disk.replaceFile(directory.resolve(CORRUPTION_MARKER), ByteString.copyFromUtf8(reason));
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
