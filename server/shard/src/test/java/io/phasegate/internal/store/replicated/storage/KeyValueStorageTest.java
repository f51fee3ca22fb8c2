package io.phasegate.internal.store.replicated.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.runtime.DiskFile;
import io.phasegate.rpc.SystemEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyValueStorageTest {
  private static final SystemEnvironment ENVIRONMENT = new SystemEnvironment();

  private final Disk disk = new SystemDisk();
  @TempDir Path directory;

  private static RocksEngine createRocksEngine(ObjectNode options) {
    return new RocksEngine(
        new StoreConfig(StoreConfig.BUILT_IN, 1, 1, List.of(), options), ENVIRONMENT);
  }

  private static byte[] createKey(int index) {
    return String.format(Locale.ROOT, "key-%06d", index).getBytes(UTF_8);
  }

  abstract class Contract {
    StorageEngine engine;
    KeyValueStorage storage;

    abstract StorageEngine createEngine();

    @BeforeEach
    void setUp() {
      engine = createEngine();
      storage = engine.openStorage(disk, directory.resolve("shard"));
    }

    @AfterEach
    void tearDown() {
      storage.close();
      engine.close();
    }

    @Test
    void appliesMutationsInOrderAndHidesThemFromOpenCursor() {
      writeEntries(10);
      try (Cursor cursor = storage.openCursor(createKey(2), createKey(9))) {
        storage.write(
            List.of(
                new Mutation.DeleteRange(createKey(1), createKey(8)),
                new Mutation.Put(createKey(3), new byte[] {3}),
                new Mutation.Delete(createKey(9))));
        assertThat(countEntries(cursor)).isEqualTo(7);
      }
      assertThat(storage.get(createKey(3))).containsExactly(3);
      assertThat(storage.get(createKey(4))).isNull();
      assertThat(countEntries(createKey(0), createKey(10))).isEqualTo(3);
      assertThat(countEntries(createKey(10), createKey(0))).isZero();
    }

    @Test
    void showsCurrentBulkKeysToEachNewCursor() {
      byte[] first = {KeyValueStorage.BULK_KIND, 1};
      byte[] second = {KeyValueStorage.BULK_KIND, 2};
      byte[] end = {KeyValueStorage.BULK_KIND, 9};
      storage.createSnapshot(directory.resolve("snapshot"));
      storage.write(List.of(new Mutation.Put(first, first)));

      try (Cursor earlier = storage.openCursor(first, end)) {
        assertThat(countEntries(first, end)).isEqualTo(1);
        storage.write(List.of(new Mutation.Put(second, second)));
        assertThat(countEntries(first, end)).isEqualTo(2);
        assertThat(countEntries(earlier)).isEqualTo(1);
      }

      assertThat(countEntries(second, end)).isEqualTo(1);
      assertThat(countEntries(first, end)).isEqualTo(2);
      storage.restoreSnapshot(directory.resolve("snapshot"));
      assertThat(countEntries(first, end)).isZero();
    }

    @Test
    void restoresSnapshotDurably() {
      writeEntries(10);
      storage.createSnapshot(directory.resolve("snapshot"));
      writeEntries(20);
      storage.restoreSnapshot(directory.resolve("snapshot"));
      reopenStorage();
      assertThat(countEntries(createKey(0), createKey(20))).isEqualTo(10);
    }

    @Test
    void splitsRangeIntoPartsOfSimilarSize() {
      writeEntries(40_000);
      storage.flush();
      List<byte[]> bounds =
          new ArrayList<>(storage.findSplitKeys(createKey(0), createKey(900_000), 4));
      assertThat(bounds).hasSize(3);
      bounds.add(0, createKey(0));
      bounds.add(createKey(900_000));
      for (int index = 0; index < 4; index++) {
        assertThat(countEntries(bounds.get(index), bounds.get(index + 1))).isBetween(8000, 12_000);
      }
    }

    void writeEntries(int entryCount) {
      SplittableRandom random = new SplittableRandom(1);
      for (int index = 0; index < entryCount; index++) {
        byte[] value = new byte[200];
        random.nextBytes(value);
        storage.write(List.of(new Mutation.Put(createKey(index), value)));
      }
    }

    void reopenStorage() {
      storage.close();
      storage = engine.openStorage(disk, directory.resolve("shard"));
    }

    int countEntries(byte[] start, byte[] end) {
      try (Cursor cursor = storage.openCursor(start, end)) {
        return countEntries(cursor);
      }
    }

    private int countEntries(Cursor cursor) {
      int entryCount = 0;
      while (cursor.advance()) {
        entryCount++;
      }
      return entryCount;
    }
  }

  @Nested
  class InMemory extends Contract {
    @Override
    StorageEngine createEngine() {
      return MemoryStorage::new;
    }

    @Test
    void losesWritesAfterLastFlush() {
      writeEntries(10);
      storage.flush();
      writeEntries(20);
      reopenStorage();
      assertThat(countEntries(createKey(0), createKey(20))).isEqualTo(10);
    }
  }

  @Nested
  class Buffered extends Contract {
    @Override
    StorageEngine createEngine() {
      return (storageDisk, path) -> new BufferedStorage(new MemoryStorage(storageDisk, path));
    }

    @Test
    void forgetsCachedValueWhenSnapshotIsRestored() {
      storage.createSnapshot(directory.resolve("snapshot"));
      writeEntries(1);
      storage.flush();
      assertThat(storage.get(createKey(0))).isNotNull();

      storage.restoreSnapshot(directory.resolve("snapshot"));

      assertThat(storage.get(createKey(0))).isNull();
    }

    @Test
    void flushesPendingWrites() {
      writeEntries(3);
      storage.flush();

      reopenStorage();

      assertThat(countEntries(createKey(0), createKey(20))).isEqualTo(3);
    }
  }

  @Nested
  class OnRocksDb extends Contract {
    @Override
    StorageEngine createEngine() {
      return createRocksEngine(JsonNodeFactory.instance.objectNode());
    }

    @Test
    void stopsAtCorruptBlockAndReopensEmpty() {
      writeEntries(5000);
      storage.flush();
      Path shardDirectory = directory.resolve("shard");
      String name =
          disk.listNames(shardDirectory).stream()
              .filter(file -> file.endsWith(".sst"))
              .findFirst()
              .orElseThrow();
      try (DiskFile file = disk.openFile(shardDirectory.resolve(name))) {
        file.write(file.getSize() / 2, ByteBuffer.allocate(16));
      }
      assertThatThrownBy(() -> countEntries(createKey(0), createKey(5000)))
          .isInstanceOf(UncheckedIOException.class);
      assertThatThrownBy(() -> writeEntries(1)).hasMessageContaining("checksum");
      reopenStorage();
      assertThat(countEntries(createKey(0), createKey(5000))).isZero();
      assertThat(directory.resolve("shard.corrupt").resolve(name)).exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob"})
    void exportsNoCorruptFileAndReopensEmpty(String suffix) {
      writeBlobsAndEntries();
      corruptLargestFile(directory.resolve("shard"), suffix);

      assertThatThrownBy(() -> storage.createSnapshot(directory.resolve("snapshot")))
          .isInstanceOf(UncheckedIOException.class);
      assertThatThrownBy(storage::checkHealth).isInstanceOf(UncheckedIOException.class);
      reopenStorage();
      assertThat(countEntries(createKey(0), createKey(5000))).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob"})
    void keepsDataInsteadOfCorruptSnapshot(String suffix) {
      writeBlobsAndEntries();
      storage.createSnapshot(directory.resolve("snapshot"));
      corruptLargestFile(directory.resolve("snapshot"), suffix);

      try (KeyValueStorage peer = engine.openStorage(disk, directory.resolve("peer"))) {
        peer.write(List.of(new Mutation.Put(createKey(0), new byte[] {7})));
        assertThatThrownBy(() -> peer.restoreSnapshot(directory.resolve("snapshot")))
            .hasMessageContaining("is not usable");
        peer.reopen();
        assertThat(peer.get(createKey(0))).containsExactly(7);
      }
    }

    @Test
    void exportsNoOlderStateOfCorruptManifest() {
      long recordOffset = writeManifestRecord();
      corruptRecordLength(directory.resolve("shard"), recordOffset);

      assertThatThrownBy(() -> storage.createSnapshot(directory.resolve("snapshot")))
          .hasMessageContaining("the manifest ends at");
      reopenStorage();
      assertThat(directory.resolve("shard.corrupt")).exists();
    }

    @Test
    void keepsDataInsteadOfSnapshotWithCorruptManifest() {
      long recordOffset = writeManifestRecord();
      storage.createSnapshot(directory.resolve("snapshot"));
      corruptRecordLength(directory.resolve("snapshot"), recordOffset);

      assertThatThrownBy(() -> storage.restoreSnapshot(directory.resolve("snapshot")))
          .hasMessageContaining("the manifest ends at");
      assertThat(countEntries(createKey(0), createKey(20))).isEqualTo(20);
    }

    @Test
    void exportsSnapshotWithoutWriteSinceOpening() {
      writeBlobsAndEntries();
      reopenStorage();

      storage.createSnapshot(directory.resolve("snapshot"));
      storage.restoreSnapshot(directory.resolve("snapshot"));
      storage.createSnapshot(directory.resolve("second"));

      assertThat(countEntries(createKey(0), createKey(5000))).isEqualTo(5000);
    }

    /** Returns the offset of the record of a flush. */
    private long writeManifestRecord() {
      long offset;
      try (DiskFile file = openManifest(directory.resolve("shard"))) {
        offset = file.getSize();
      }
      writeEntries(20);
      storage.flush();
      return offset;
    }

    /** A record starts with a checksum of 4 bytes and a little-endian length of 2. */
    private void corruptRecordLength(Path databaseDirectory, long recordOffset) {
      try (DiskFile file = openManifest(databaseDirectory)) {
        file.write(recordOffset + 5, ByteBuffer.wrap(new byte[] {0x40}));
      }
    }

    private DiskFile openManifest(Path databaseDirectory) {
      String name = disk.readFile(databaseDirectory.resolve("CURRENT")).toStringUtf8().strip();
      return disk.openFile(databaseDirectory.resolve(name));
    }

    @ParameterizedTest
    @ValueSource(strings = {".blob", "MANIFEST"})
    void reopensEmptyIfFileIsMissing(String namePart) {
      writeBlobsAndEntries();
      storage.close();
      Path shardDirectory = directory.resolve("shard");
      disk.listNames(shardDirectory).stream()
          .filter(name -> name.contains(namePart))
          .forEach(name -> disk.deleteRecursively(shardDirectory.resolve(name)));

      storage = engine.openStorage(disk, shardDirectory);

      assertThat(countEntries(createKey(0), createKey(5000))).isZero();
      assertThat(directory.resolve("shard.corrupt")).exists();
    }

    private void writeBlobsAndEntries() {
      for (byte index = 0; index < 20; index++) {
        storage.write(
            List.of(
                new Mutation.Put(new byte[] {KeyValueStorage.BULK_KIND, index}, new byte[8000])));
      }
      writeEntries(5000);
      storage.flush();
    }

    private void corruptLargestFile(Path parent, String suffix) {
      Path largest =
          disk.listNames(parent).stream()
              .filter(name -> name.endsWith(suffix))
              .map(parent::resolve)
              .max(Comparator.comparingLong(path -> path.toFile().length()))
              .orElseThrow();
      try (DiskFile file = disk.openFile(largest)) {
        long offset = file.getSize() / 3;
        file.write(
            offset, ByteBuffer.wrap(new byte[] {(byte) (file.read(offset, 1).byteAt(0) ^ 1)}));
      }
    }

    @Test
    @Timeout(120)
    void deletesFilesOfCompactedRangeWithoutLaterWrites() throws InterruptedException {
      byte[] start = {KeyValueStorage.BULK_KIND, 1};
      byte[] end = {KeyValueStorage.BULK_KIND, 2};
      storage.write(List.of(new Mutation.Put(start, new byte[1000])));
      storage.flush();
      assertThat(hasBlobFile()).isTrue();

      storage.write(List.of(new Mutation.DeleteRange(start, end, /* compacts= */ true)));

      while (hasBlobFile()) {
        Thread.sleep(20);
      }
    }

    @Test
    @Timeout(120)
    void deletesFilesOfRangeThatWasNotCompactedBeforeRestart() throws InterruptedException {
      byte[] start = {KeyValueStorage.BULK_KIND, 1};
      byte[] end = {KeyValueStorage.BULK_KIND, 2};
      // A first compaction empties level 0, so that the next flush starts none.
      storage.write(List.of(new Mutation.Put(start, new byte[1000])));
      storage.flush();
      List<String> firstBlobNames = listBlobNames();
      storage.write(
          List.of(
              new Mutation.DeleteRange(start, end, /* compacts= */ true),
              new Mutation.Put(start, new byte[1000])));
      while (listBlobNames().containsAll(firstBlobNames)) {
        Thread.sleep(20);
      }
      storage.write(List.of(new Mutation.DeleteRange(start, end)));
      storage.flush();
      assertThat(hasBlobFile()).isTrue();

      storage.reopen();

      while (hasBlobFile()) {
        Thread.sleep(20);
      }
    }

    /** RocksDB renames a file to NAME.trash only if it deletes it at a limited rate. */
    @Test
    void limitsRateOfDeletionAlsoWhenNoFileRemains() throws IOException, InterruptedException {
      byte[] start = {KeyValueStorage.BULK_KIND, 1};
      byte[] end = {KeyValueStorage.BULK_KIND, 2};
      for (byte index = 0; index < 4; index++) {
        byte[] key = {KeyValueStorage.BULK_KIND, 1, index};
        storage.write(List.of(new Mutation.Put(key, new byte[4 << 20])));
        storage.flush();
      }
      Path shardDirectory = directory.resolve("shard");
      Set<String> blobNames = new TreeSet<>(disk.listNames(shardDirectory));
      blobNames.removeIf(name -> !name.endsWith(".blob"));
      Set<String> createdNames = new TreeSet<>();

      try (WatchService watcher = shardDirectory.getFileSystem().newWatchService()) {
        shardDirectory.register(watcher, ENTRY_CREATE);
        storage.write(List.of(new Mutation.DeleteRange(start, end, /* compacts= */ true)));
        while (hasBlobFile()) {
          Thread.sleep(20);
        }
        // Events arrive in order, so that of this file follows those of the deletions.
        Files.createFile(shardDirectory.resolve("end"));
        while (!createdNames.contains("end")) {
          WatchKey key = watcher.take();
          key.pollEvents().forEach(event -> createdNames.add(String.valueOf(event.context())));
          key.reset();
        }
      }

      assertThat(blobNames).hasSize(4).allMatch(name -> createdNames.contains(name + ".trash"));
    }

    private boolean hasBlobFile() {
      return !listBlobNames().isEmpty();
    }

    private List<String> listBlobNames() {
      return disk.listNames(directory.resolve("shard")).stream()
          .filter(name -> name.endsWith(".blob"))
          .toList();
    }

    @Test
    void failsCursorThatOutlivesStorage() {
      writeEntries(10);
      try (Cursor cursor = storage.openCursor(createKey(0), createKey(10))) {
        storage.close();
        assertThatThrownBy(cursor::advance).isInstanceOf(UncheckedIOException.class);
      }
    }

    @Test
    void refusesInvalidOptions() {

      assertThatThrownBy(
              () ->
                  createRocksEngine(
                      JsonNodeFactory.instance.objectNode().put("memoryMebibytes", 1)))
          .hasMessageContaining("memoryMebibytes=1");
    }
  }
}
