package io.phasegate.internal.store.replicated.storage;

import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.internal.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Storage on the heap, for simulations and scratch data; {@code MemoryStorage::new} is its {@link
 * StorageEngine}. A flush saves all entries in one checksummed file, so a crash loses exactly the
 * unflushed writes.
 */
public final class MemoryStorage implements KeyValueStorage {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemoryStorage.class);
  private static final String FILE_NAME = "entries";

  private final Disk disk;
  private final Path directory;
  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

  public MemoryStorage(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
    if (disk.exists(directory.resolve(FILE_NAME)) && !loadIfIntact(directory)) {
      LOGGER.warn("Ignoring directory={} because its checksum does not match", directory);
    }
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    return entries.get(key);
  }

  @Override
  public synchronized Cursor openCursor(byte[] start, byte[] end) {
    return new ListCursor(getRange(start, end).entrySet().stream().map(Map.Entry::copyOf).toList());
  }

  @Override
  public synchronized void write(List<Mutation> mutations) {
    for (Mutation mutation : mutations) {
      if (mutation instanceof Mutation.Put put) {
        entries.put(put.key(), put.value());
      } else if (mutation instanceof Mutation.Delete delete) {
        entries.remove(delete.key());
      } else if (mutation instanceof Mutation.DeleteRange range) {
        getRange(range.key(), range.end()).clear();
      }
    }
  }

  @Override
  public synchronized List<byte[]> findSplitKeys(byte[] start, byte[] end, int maxRangeCount) {
    List<byte[]> keys = List.copyOf(getRange(start, end).keySet());
    int rangeCount = Math.min(maxRangeCount, keys.size());
    return IntStream.range(1, rangeCount)
        .mapToObj(index -> keys.get(index * keys.size() / rangeCount))
        .toList();
  }

  @Override
  public int getLagMillis() {
    return 0;
  }

  @Override
  public void flush() {
    createSnapshot(directory);
  }

  @Override
  public synchronized void createSnapshot(Path snapshotDirectory) {
    List<byte[]> fields =
        entries.entrySet().stream()
            .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
            .toList();
    ByteBuffer contents =
        ByteBuffer.allocate(
            Integer.BYTES + fields.stream().mapToInt(field -> Integer.BYTES + field.length).sum());
    contents.position(Integer.BYTES);
    fields.forEach(field -> contents.putInt(field.length).put(field));
    contents.putInt(0, computeChecksum(contents.array()));
    disk.replaceFile(
        snapshotDirectory.resolve(FILE_NAME), UnsafeByteOperations.unsafeWrap(contents.array()));
  }

  @Override
  public synchronized void restoreSnapshot(Path snapshotDirectory) {
    if (!loadIfIntact(snapshotDirectory)) {
      throw new UncheckedIOException(
          new IOException("checksum mismatch in snapshot directory=" + snapshotDirectory));
    }
    flush();
  }

  @Override
  public synchronized void discardData(String reason) {
    LOGGER.warn("Discarding directory={}: {}", directory, reason);
    entries.clear();
    disk.deleteRecursively(directory);
  }

  @Override
  public void close() {}

  private SortedMap<byte[], byte[]> getRange(byte[] start, byte[] end) {
    return entries.subMap(start, Arrays.compareUnsigned(start, end) < 0 ? end : start);
  }

  private boolean loadIfIntact(Path sourceDirectory) {
    ByteBuffer contents =
        ByteBuffer.wrap(disk.readFile(sourceDirectory.resolve(FILE_NAME)).toByteArray());
    if (contents.remaining() < Integer.BYTES
        || contents.getInt() != computeChecksum(contents.array())) {
      return false;
    }
    entries.clear();
    while (contents.hasRemaining()) {
      entries.put(readField(contents), readField(contents));
    }
    return true;
  }

  private static byte[] readField(ByteBuffer contents) {
    byte[] field = new byte[contents.getInt()];
    contents.get(field);
    return field;
  }

  private static int computeChecksum(byte[] contents) {
    CRC32C checksum = new CRC32C();
    checksum.update(contents, Integer.BYTES, contents.length - Integer.BYTES);
    return (int) checksum.getValue();
  }

  private static final class ListCursor implements Cursor {
    private final List<Map.Entry<byte[], byte[]>> entries;
    private int index = -1;

    ListCursor(List<Map.Entry<byte[], byte[]>> entries) {
      this.entries = entries;
    }

    @Override
    public boolean advance() {
      return ++index < entries.size();
    }

    @Override
    public byte[] getKey() {
      return entries.get(index).getKey();
    }

    @Override
    public byte[] getValue() {
      return entries.get(index).getValue();
    }

    @Override
    public void close() {}
  }
}
