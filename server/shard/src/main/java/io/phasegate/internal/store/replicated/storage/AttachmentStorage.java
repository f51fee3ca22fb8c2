package io.phasegate.internal.store.replicated.storage;

import com.google.protobuf.ByteString;
import io.phasegate.internal.consensus.AttachmentFiles;
import io.phasegate.internal.consensus.AttachmentOwner;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.replicated.protocol.ManifestEntry;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the value of a bulk key be a part of an attachment. The underlying storage then holds a
 * reference, which reads resolve and which differs between replicas. It also holds a manifest with
 * the key range of each attachment, from which snapshots and the collection of files follow.
 */
public final class AttachmentStorage implements KeyValueStorage, AttachmentOwner {
  /** The first byte of the manifest's keys. A file ID and an offset follow. */
  public static final char MANIFEST_KIND = 'A';

  /** The marker, and the value's file ID, offset, length and checksum. */
  static final int REFERENCE_BYTES = Long.BYTES + 4 * Integer.BYTES;

  /** No other bulk value may start with these bytes. */
  private static final int REFERENCE_MARKER = -1;

  /** The key of a value, and the value's position within its attachment. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record AttachedValue(byte[] key, int offset, int length, int checksum) {}

  private final BufferedStorage storage;
  private final AttachmentFiles files;
  private volatile @Nullable UncheckedIOException openFailure;

  /**
   * Opens the storage in {@code directory}, which may be a copy of a snapshot. After an I/O
   * failure, {@link #checkHealth} throws until {@link #reopen} succeeds.
   */
  public AttachmentStorage(
      StorageEngine engine, Disk disk, Path directory, LongSupplier fileIdSource) {
    files =
        new AttachmentFiles(
            disk, directory.resolveSibling(directory.getFileName() + ".attachments"), fileIdSource);
    files.importFiles(directory);
    storage = new BufferedStorage(engine.openStorage(disk, directory));
    try {
      discardDataIfIncomplete();
    } catch (UncheckedIOException e) {
      openFailure = e;
    }
  }

  /** Returns the writes that store {@code values}, whose keys ascend. */
  public static List<Mutation.Put> createReferences(
      Attachment attachment, List<AttachedValue> values) {
    List<Mutation.Put> puts = new ArrayList<>();
    for (AttachedValue value : values) {
      ByteBuffer reference =
          ByteBuffer.allocate(REFERENCE_BYTES)
              .putInt(REFERENCE_MARKER)
              .putLong(attachment.getFileId())
              .putInt(attachment.getOffset() + value.offset())
              .putInt(value.length())
              .putInt(value.checksum());
      puts.add(new Mutation.Put(value.key(), reference.array()));
    }
    ManifestEntry entry =
        ManifestEntry.newBuilder()
            .setLength(attachment.getLength())
            .setFirstKey(ByteString.copyFrom(values.get(0).key()))
            .setLastKey(ByteString.copyFrom(values.get(values.size() - 1).key()))
            .build();
    puts.add(
        new Mutation.Put(
            createManifestKey(attachment.getFileId(), attachment.getOffset()),
            entry.toByteArray()));
    return puts;
  }

  @Override
  public AttachmentFiles getAttachmentFiles() {
    return files;
  }

  @Override
  public Set<Long> selectUnreferencedFiles(Set<Long> fileIds) {
    Set<Long> unreferenced = new TreeSet<>(fileIds);
    unreferenced.removeIf(fileId -> !tryRemoveFromManifest(fileId));
    if (!unreferenced.isEmpty()) {
      storage.flush();
    }
    return unreferenced;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = storage.get(key);
    return value != null && KeyValueStorage.isBulkKey(key) ? resolveValue(value) : value;
  }

  @Override
  public Cursor openCursor(byte[] start, byte[] end) {
    Cursor cursor = storage.openCursor(start, end);
    return KeyValueStorage.isBulkKey(start) ? new ResolvingCursor(cursor) : cursor;
  }

  @Override
  public void write(List<Mutation> mutations) {
    storage.write(mutations);
  }

  @Override
  public List<byte[]> findSplitKeys(byte[] start, byte[] end, int maxRangeCount) {
    return storage.findSplitKeys(start, end, maxRangeCount);
  }

  @Override
  public int getLagMillis() {
    return storage.getLagMillis();
  }

  @Override
  public void flush() {
    storage.flush();
  }

  /** The manifest is read after the snapshot, and has only grown since. */
  @Override
  public void createSnapshot(Path directory) {
    storage.createSnapshot(directory);
    files.exportFiles(readManifest(), directory);
  }

  @Override
  public void restoreSnapshot(Path directory) {
    files.importFiles(directory);
    storage.restoreSnapshot(directory);
  }

  @Override
  public void checkHealth() {
    UncheckedIOException failure = openFailure;
    if (failure != null) {
      throw failure;
    }
    files.checkHealth();
    storage.checkHealth();
  }

  @Override
  public void reopen() {
    files.reopen();
    storage.reopen();
    discardDataIfIncomplete();
    openFailure = null;
  }

  @Override
  public void discardData(String reason) {
    storage.discardData(reason);
  }

  @Override
  public void close() {
    storage.close();
    files.close();
  }

  private void discardDataIfIncomplete() {
    if (!files.areIntact(readManifest())) {
      discardData("an attachment file is missing or corrupt");
    }
  }

  private List<Attachment> readManifest() {
    List<Attachment> attachments = new ArrayList<>();
    try (Cursor cursor =
        storage.openCursor(new byte[] {MANIFEST_KIND}, new byte[] {MANIFEST_KIND + 1})) {
      while (cursor.advance()) {
        ByteBuffer key = ByteBuffer.wrap(cursor.getKey()).position(1);
        attachments.add(
            Attachment.newBuilder()
                .setFileId(key.getLong())
                .setOffset(key.getInt())
                .setLength(
                    Messages.parseMessage(ManifestEntry.parser(), cursor.getValue()).getLength())
                .build());
      }
    }
    return attachments;
  }

  /**
   * Removes the file's attachments up to the first that a key refers to. Returns whether none
   * remains.
   */
  private boolean tryRemoveFromManifest(long fileId) {
    try (Cursor cursor =
        storage.openCursor(
            createManifestKey(fileId, 0), createManifestKey(fileId, Integer.MAX_VALUE))) {
      while (cursor.advance()) {
        if (hasReference(
            Messages.parseMessage(ManifestEntry.parser(), cursor.getValue()), fileId)) {
          return false;
        }
        storage.write(List.of(new Mutation.Delete(cursor.getKey())));
      }
    }
    return true;
  }

  private boolean hasReference(ManifestEntry entry, long fileId) {
    byte[] end = Arrays.copyOf(entry.getLastKey().toByteArray(), entry.getLastKey().size() + 1);
    try (Cursor cursor = storage.openCursor(entry.getFirstKey().toByteArray(), end)) {
      while (cursor.advance()) {
        ByteBuffer value = ByteBuffer.wrap(cursor.getValue());
        if (consumeMarker(value) && value.getLong() == fileId) {
          return true;
        }
      }
    }
    return false;
  }

  private byte[] resolveValue(byte[] stored) {
    ByteBuffer value = ByteBuffer.wrap(stored);
    return consumeMarker(value)
        ? files
            .readBytes(value.getLong(), value.getInt(), value.getInt(), value.getInt())
            .toByteArray()
        : stored;
  }

  private static boolean consumeMarker(ByteBuffer value) {
    return value.remaining() == REFERENCE_BYTES && value.getInt() == REFERENCE_MARKER;
  }

  private static byte[] createManifestKey(long fileId, int offset) {
    return ByteBuffer.allocate(1 + Long.BYTES + Integer.BYTES)
        .put((byte) MANIFEST_KIND)
        .putLong(fileId)
        .putInt(offset)
        .array();
  }

  private final class ResolvingCursor implements Cursor {
    private final Cursor cursor;

    ResolvingCursor(Cursor cursor) {
      this.cursor = cursor;
    }

    @Override
    public boolean advance() {
      return cursor.advance();
    }

    @Override
    public byte[] getKey() {
      return cursor.getKey();
    }

    @Override
    public byte[] getValue() {
      return resolveValue(cursor.getValue());
    }

    @Override
    public void close() {
      cursor.close();
    }
  }
}
