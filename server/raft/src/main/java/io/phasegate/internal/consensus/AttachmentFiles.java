package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The append-only files that hold one replica's attachments. In a file, each attachment follows its
 * length and its CRC-32C. File IDs are random, and a file is never appended to after a restart, a
 * failed write or a snapshot. So a file that returns in a peer's snapshot can replace the local
 * one. Thread-safe.
 */
public final class AttachmentFiles implements AutoCloseable {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{16})\\.attachments");
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int TARGET_FILE_BYTES = 16 << 20;

  /** The log's sync waits for the writes that the disk has queued (journal/stored-pages.md). */
  static final int MAX_UNSYNCED_BYTES = 128 << 10;

  private static final long MAX_RESERVED_BYTES = 8L << 30;
  private static final long FINAL_RESERVED_BYTES = 2L << 30;

  /** Bounds the time of a restart. Corruption in other files is found by a read or a snapshot. */
  private static final long MAX_STARTUP_CHECK_BYTES = 8 << 20;

  private final Disk disk;
  private final Path directory;
  private final LongSupplier fileIdSource;
  private final Map<Long, DiskFile> files = new ConcurrentHashMap<>();
  private final Set<Long> corruptFileIds = ConcurrentHashMap.newKeySet();
  private volatile @Nullable UncheckedIOException readFailure;

  // Guarded by this. An offset of 0 makes the next append start a file.
  private long appendFileId;
  private int appendOffset;

  public AttachmentFiles(Disk disk, Path directory, LongSupplier fileIdSource) {
    this.disk = disk;
    this.directory = directory;
    this.fileIdSource = fileIdSource;
    reopen();
  }

  /** Opens the files again and clears the failure. Files that were found corrupt stay so. */
  public synchronized void reopen() {
    close();
    readFailure = null;
    disk.createDirectories(directory);
    listFileIds(directory)
        .forEach(fileId -> files.put(fileId, disk.openFile(getPath(directory, fileId))));
  }

  /** Returns part of an attachment, or throws if its CRC-32C is not {@code checksum}. */
  public ByteString readBytes(long fileId, int offset, int length, int checksum) {
    ByteString data = readExactly(fileId, offset, length);
    if (Checksums.computeCrc32c(data) != checksum) {
      throw reportCorruption(fileId, offset);
    }
    return data;
  }

  /** Throws if a read has failed since the files were opened. */
  public void checkHealth() {
    UncheckedIOException failure = readFailure;
    if (failure != null) {
      throw failure;
    }
  }

  /** Checks the size of each file of {@code attachments}, and the contents of the shortest ones. */
  public boolean areIntact(Collection<Attachment> attachments) {
    long checkedBytes = 0;
    for (Map.Entry<Long, Integer> extent : listExtents(attachments)) {
      DiskFile file = files.get(extent.getKey());
      if (file == null
          || file.getSize() < extent.getValue()
          || corruptFileIds.contains(extent.getKey())) {
        return false;
      }
      checkedBytes += extent.getValue();
      if (checkedBytes <= MAX_STARTUP_CHECK_BYTES
          && !hasValidChecksums(file.read(0, extent.getValue()))) {
        return false;
      }
    }
    return true;
  }

  /** Links the files of {@code attachments} into a snapshot. Throws if one of them is corrupt. */
  public void exportFiles(Collection<Attachment> attachments, Path snapshotDirectory) {
    finishFile();
    for (Map.Entry<Long, Integer> extent : listExtents(attachments)) {
      long fileId = extent.getKey();
      readFrames(fileId, 0, extent.getValue());
      if (!disk.exists(getPath(snapshotDirectory, fileId))) {
        disk.linkFile(getPath(directory, fileId), getPath(snapshotDirectory, fileId));
      }
    }
  }

  /** Moves the attachment files out of {@code snapshotDirectory}. */
  public synchronized void importFiles(Path snapshotDirectory) {
    for (long fileId : listFileIds(snapshotDirectory)) {
      try (DiskFile file = disk.openFile(getPath(snapshotDirectory, fileId))) {
        file.sync();
      }
      disk.renameFile(getPath(snapshotDirectory, fileId), getPath(directory, fileId));
      closeFile(fileId);
      files.put(fileId, disk.openFile(getPath(directory, fileId)));
      corruptFileIds.remove(fileId);
    }
  }

  /** Stores the data of each attachment ID durably, and returns the locations. */
  public synchronized List<Attachment> appendAttachments(Map<Long, ByteString> dataById) {
    int offset = appendOffset < TARGET_FILE_BYTES ? appendOffset : 0;
    appendOffset = 0; // Stays 0 if a write fails.
    if (offset > 0) {
      return writeFrames(dataById, offset);
    }
    appendFileId = fileIdSource.getAsLong();
    try {
      return writeFrames(dataById, 0);
    } catch (UncheckedIOException e) {
      deleteFile(appendFileId);
      throw e;
    }
  }

  private List<Attachment> writeFrames(Map<Long, ByteString> dataById, int startOffset) {
    int offset = startOffset;
    int unsyncedBytes = 0;
    DiskFile file =
        files.computeIfAbsent(appendFileId, fileId -> disk.openFile(getPath(directory, fileId)));
    List<Attachment> attachments = new ArrayList<>();
    for (Map.Entry<Long, ByteString> entry : dataById.entrySet()) {
      ByteString data = entry.getValue();
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      file.write(offset, header.putInt(data.size()).putInt(Checksums.computeCrc32c(data)).flip());
      offset += HEADER_BYTES;
      for (int start = 0; start < data.size(); start += MAX_UNSYNCED_BYTES) {
        ByteString slice = data.substring(start, Math.min(data.size(), start + MAX_UNSYNCED_BYTES));
        if (unsyncedBytes + slice.size() > MAX_UNSYNCED_BYTES) {
          file.sync();
          unsyncedBytes = 0;
        }
        file.write(offset + start, slice.asReadOnlyByteBuffer());
        unsyncedBytes += slice.size();
      }
      attachments.add(
          Attachment.newBuilder()
              .setId(entry.getKey())
              .setLength(data.size())
              .setFileId(appendFileId)
              .setOffset(offset)
              .build());
      offset += data.size();
    }
    file.sync();
    appendOffset = offset;
    return attachments;
  }

  @Override
  public synchronized void close() {
    finishFile();
    getFileIds().forEach(this::closeFile);
  }

  ByteString readAttachment(Attachment attachment) {
    return readFrames(
            attachment.getFileId(),
            attachment.getOffset() - HEADER_BYTES,
            attachment.getLength() + HEADER_BYTES)
        .substring(HEADER_BYTES);
  }

  /**
   * Returns the free space beyond a reserve for the log and for foreground writes. The reserve is
   * smaller if all {@code remainingBytes} then fit, because a refusal wastes the earlier
   * attachments.
   */
  long getSpareBytes(long remainingBytes) {
    long usableBytes = disk.getUsableBytes(directory);
    long maxReservedBytes = disk.getTotalBytes(directory) / 10;
    long finalSpareBytes = usableBytes - Math.min(FINAL_RESERVED_BYTES, maxReservedBytes);
    return remainingBytes > 0 && remainingBytes <= finalSpareBytes
        ? finalSpareBytes
        : usableBytes - Math.min(MAX_RESERVED_BYTES, maxReservedBytes);
  }

  boolean isUsable(long fileId) {
    return files.containsKey(fileId) && !corruptFileIds.contains(fileId);
  }

  Set<Long> getFileIds() {
    return new TreeSet<>(files.keySet());
  }

  /** Makes the next append start a file. */
  synchronized void finishFile() {
    appendOffset = 0;
  }

  synchronized boolean isFinished(long fileId) {
    return appendOffset == 0 || fileId != appendFileId;
  }

  void deleteFile(long fileId) {
    closeFile(fileId);
    disk.deleteRecursively(getPath(directory, fileId));
  }

  private void closeFile(long fileId) {
    DiskFile file = files.remove(fileId);
    if (file != null) {
      file.close();
    }
  }

  private ByteString readFrames(long fileId, int offset, int length) {
    ByteString frames = readExactly(fileId, offset, length);
    if (!hasValidChecksums(frames)) {
      throw reportCorruption(fileId, offset);
    }
    return frames;
  }

  /** A background scan can outlive a file, so the read of a deleted one is no storage failure. */
  private ByteString readExactly(long fileId, int offset, int length) {
    DiskFile file = files.get(fileId);
    if (file == null) {
      throw new UncheckedIOException(
          new IOException("file=" + getPath(directory, fileId) + " is deleted or closed"));
    }
    ByteString data;
    try {
      data = file.read(offset, length);
    } catch (UncheckedIOException e) {
      if (file.equals(files.get(fileId))) {
        readFailure = e;
      }
      throw e;
    }
    if (data.size() != length) {
      throw reportCorruption(fileId, offset);
    }
    return data;
  }

  private UncheckedIOException reportCorruption(long fileId, int offset) {
    UncheckedIOException failure =
        new UncheckedIOException(
            new IOException(
                "file=" + getPath(directory, fileId) + " is corrupt after offset=" + offset));
    corruptFileIds.add(fileId);
    readFailure = failure;
    return failure;
  }

  private static boolean hasValidChecksums(ByteString frames) {
    ByteBuffer buffer = frames.asReadOnlyByteBuffer().slice();
    while (buffer.remaining() >= HEADER_BYTES) {
      int length = buffer.getInt();
      int checksum = buffer.getInt();
      int start = buffer.position();
      if (length <= 0
          || length > buffer.remaining()
          || Checksums.computeCrc32c(frames.substring(start, start + length)) != checksum) {
        return false;
      }
      buffer.position(start + length);
    }
    return !buffer.hasRemaining();
  }

  /** Returns each file's ID with the length that {@code attachments} need, shortest first. */
  private static List<Map.Entry<Long, Integer>> listExtents(Collection<Attachment> attachments) {
    Map<Long, Integer> lengths = new TreeMap<>();
    for (Attachment attachment : attachments) {
      lengths.merge(
          attachment.getFileId(), attachment.getOffset() + attachment.getLength(), Math::max);
    }
    return lengths.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
  }

  private List<Long> listFileIds(Path parent) {
    return disk.listNames(parent).stream()
        .map(FILE_NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> Long.parseUnsignedLong(name.group(1), 16))
        .toList();
  }

  private static Path getPath(Path parent, long fileId) {
    return parent.resolve("%016x.attachments".formatted(fileId));
  }
}
