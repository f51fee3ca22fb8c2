package io.phasegate.internal.store.replicated.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.consensus.Checksums;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.runtime.DiskFile;
import io.phasegate.rpc.SystemEnvironment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Attached values on RocksDB and real files. */
class AttachmentStorageTest {
  private static final SystemEnvironment ENVIRONMENT = new SystemEnvironment();

  private final Disk disk = new SystemDisk();
  private final SplittableRandom random = new SplittableRandom(1);
  private final StorageEngine engine =
      new RocksEngine(
          new StoreConfig(
              StoreConfig.BUILT_IN, 1, 1, List.of(), JsonNodeFactory.instance.objectNode()),
          ENVIRONMENT);
  @TempDir private Path directory;
  private AttachmentStorage storage;

  @BeforeEach
  void openShard() {
    storage = openStorage("shard");
  }

  @AfterEach
  void closeEngine() {
    storage.close();
    engine.close();
  }

  @Test
  void snapshotHasItsFilesAndNoLaterAttachment() {
    Attachment exported = putAttachedValue(1, 100);
    byte[] expected = storage.get(createKey(1));
    storage.createSnapshot(directory.resolve("copy"));
    storage.createSnapshot(directory.resolve("snapshot"));
    assertThat(putAttachedValue(2, 100).getFileId()).isNotEqualTo(exported.getFileId());
    disk.deleteRecursively(directory.resolve("shard.attachments"));

    try (AttachmentStorage copy = openStorage("copy");
        AttachmentStorage peer = openStorage("peer")) {
      peer.restoreSnapshot(directory.resolve("snapshot"));
      peer.reopen();
      assertThat(copy.get(createKey(1))).hasSize(100).isEqualTo(expected);
      assertThat(peer.get(createKey(1))).isEqualTo(expected);
    }
  }

  @Test
  void releasesFileOnlyWhenItsLastReferenceIsDurablyDeleted() throws RocksDBException {
    Set<Long> fileIds = Set.of(putAttachedValue(1, 100).getFileId());
    putAttachedValue(2, 100);
    storage.flush();

    storage.write(List.of(new Mutation.Delete(createKey(1))));
    assertThat(storage.selectUnreferencedFiles(fileIds)).isEmpty();
    storage.write(List.of(new Mutation.Put(createKey(2), new byte[] {7})));
    assertThat(storage.selectUnreferencedFiles(fileIds)).isEqualTo(fileIds);

    try (Options options = new Options();
        RocksDB durable = RocksDB.openReadOnly(options, directory.resolve("shard").toString());
        RocksIterator manifest = durable.newIterator()) {
      manifest.seekToFirst();
      assertThat(manifest.isValid()).isFalse();
    }
  }

  @Test
  void corruptionThatRestartMissesFailsSnapshotAndDiscardsData() {
    Attachment attachment = putAttachedValue(1, 9 << 20);
    storage.flush();
    try (DiskFile file =
        disk.openFile(
            directory.resolve(
                "shard.attachments/%016x.attachments".formatted(attachment.getFileId())))) {
      file.write(1000, ByteBuffer.allocate(Long.BYTES));
    }
    storage.reopen();

    assertThatThrownBy(() -> storage.createSnapshot(directory.resolve("snapshot")))
        .hasMessageContaining("is corrupt");
    assertThatThrownBy(storage::checkHealth).hasMessageContaining("is corrupt");
    assertThatThrownBy(() -> storage.get(createKey(1))).hasMessageContaining("is corrupt");
    storage.reopen();
    assertThat(storage.get(createKey(1))).isNull();
    assertThat(directory.resolve("shard.corrupt")).isNotEmptyDirectory();
  }

  private AttachmentStorage openStorage(String name) {
    return new AttachmentStorage(engine, disk, directory.resolve(name), random::nextLong);
  }

  private Attachment putAttachedValue(int index, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    ByteString value = ByteString.copyFrom(bytes);
    Attachment attachment =
        storage.getAttachmentFiles().appendAttachments(Map.of((long) index, value)).get(0);
    storage.write(
        List.copyOf(
            AttachmentStorage.createReferences(
                attachment,
                List.of(
                    new AttachmentStorage.AttachedValue(
                        createKey(index), 0, length, Checksums.computeCrc32c(value))))));
    return attachment;
  }

  private static byte[] createKey(int index) {
    return new byte[] {KeyValueStorage.BULK_KIND, (byte) index};
  }
}
