package io.phasegate.internal.store.replicated.storage;

import io.phasegate.internal.runtime.Disk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;

/** Finds the damage in a database's files that opening it does not. */
final class DatabaseFiles {
  private DatabaseFiles() {}

  /**
   * Reads every block and every live blob in {@code directory}, and throws at a bad checksum, or if
   * the database ends before {@code minSequence}.
   */
  static void verifyChecksums(
      Path directory,
      DBOptions options,
      List<ColumnFamilyDescriptor> descriptors,
      int blobFamilyIndex,
      long minSequence)
      throws RocksDBException {
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (RocksDB database =
            RocksDB.openReadOnly(options, directory.toString(), descriptors, families);
        ReadOptions readOptions = new ReadOptions()) {
      // RocksDB takes a corrupt length in the manifest for a torn write, and opens an older state.
      if (database.getLatestSequenceNumber() < minSequence) {
        String message =
            "the manifest ends at sequence=%d, below minSequence=%d"
                .formatted(database.getLatestSequenceNumber(), minSequence);
        throw new RocksDBException(
            message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
      }
      database.verifyChecksum();
      // verifyChecksum omits the blob files. An iterator reads the blob of each key that it passes.
      try (RocksIterator iterator =
          database.newIterator(families.get(blobFamilyIndex), readOptions.setFillCache(false))) {
        iterator.seekToFirst();
        while (iterator.isValid()) {
          iterator.next();
        }
        iterator.status();
      }
    }
  }

  /** Returns the manifest that the file CURRENT names, if that manifest does not exist. */
  static Optional<String> findMissingManifest(Disk disk, Path directory) {
    Path current = directory.resolve("CURRENT");
    return disk.exists(current)
        ? Optional.of(disk.readFile(current).toStringUtf8().strip())
            .filter(name -> !disk.listNames(directory).contains(name))
        : Optional.empty();
  }

  /** Returns a blob file that {@code database} refers to, and that does not exist. */
  static Optional<String> findMissingBlobFile(Disk disk, Path directory, RocksDB database)
      throws RocksDBException {
    database.disableFileDeletions();
    try {
      return database.getLiveFiles(/* flushMemtable= */ false).files.stream()
          .map(name -> name.substring(name.lastIndexOf('/') + 1))
          .filter(name -> name.endsWith(".blob") && !disk.exists(directory.resolve(name)))
          .findFirst();
    } finally {
      database.enableFileDeletions();
    }
  }
}
