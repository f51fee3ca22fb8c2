package io.phasegate.internal.consensus.log;

import com.google.protobuf.ByteString;
import io.phasegate.internal.consensus.protocol.LogRecord;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The numbered files of a log directory. Thread-safe. */
final class SegmentFiles implements AutoCloseable {
  private static final String SPARE_FILE_NAME = "spare";

  private final Disk disk;
  private final Path directory;
  private final Map<Integer, DiskFile> openFiles = new ConcurrentHashMap<>();

  SegmentFiles(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /** Returns the numbers of the existing segments, in ascending order. */
  List<Integer> listSegments() {
    return disk.listNames(directory).stream()
        .filter(name -> name.matches("[0-9]{9}\\.log"))
        .map(name -> Integer.parseInt(name.substring(0, name.indexOf('.'))))
        .toList();
  }

  Path getPath(int segment) {
    return directory.resolve(String.format(Locale.ROOT, "%09d.log", segment));
  }

  /** Returns the file of {@code segment}, and creates it if absent. */
  DiskFile getFile(int segment) {
    return openFiles.computeIfAbsent(segment, number -> disk.openFile(getPath(number)));
  }

  /** Returns the record at {@code location}, or empty if it fails its checksum. */
  Optional<LogRecord> readRecord(RecordLocation location) {
    ByteString bytes = getFile(location.segment()).read(location.offset(), location.length());
    return RecordFormat.getIntactLength(bytes.asReadOnlyByteBuffer().slice(), 0, location.segment())
            == 0
        ? Optional.empty()
        : Optional.of(RecordFormat.decodeRecord(bytes));
  }

  /**
   * Durably replaces the contents of {@code segment} from {@code offset} with {@code records},
   * preceded by the segment header if {@code offset} is 0. Returns the segment's new length.
   */
  int replaceSuffix(int segment, int offset, LogRecord... records) {
    List<LogRecord> suffix = new ArrayList<>(List.of(records));
    if (offset == 0) {
      suffix.add(0, RecordFormat.SEGMENT_HEADER);
    }
    int length = suffix.stream().mapToInt(RecordFormat::getEncodedLength).sum();
    ByteBuffer buffer = ByteBuffer.allocate(length);
    suffix.forEach(record -> RecordFormat.encodeRecord(record, segment, 0, buffer));
    DiskFile file = getFile(segment);
    file.write(offset, buffer.flip());
    file.truncate((long) offset + length);
    file.sync();
    return offset + length;
  }

  /** Returns the file of a new segment, which has stale contents if it was the spare file. */
  DiskFile createSegment(int segment) {
    Path spareFile = directory.resolve(SPARE_FILE_NAME);
    if (!openFiles.containsKey(segment) && disk.exists(spareFile)) {
      disk.renameFile(spareFile, getPath(segment));
    }
    return getFile(segment);
  }

  /** Makes {@code segment} the spare file. Overwriting it costs less than allocating a new one. */
  void recycleSegment(int segment) {
    closeFile(segment);
    // An earlier call can have renamed the file, and then failed to sync the directory.
    if (disk.exists(getPath(segment))) {
      disk.renameFile(getPath(segment), directory.resolve(SPARE_FILE_NAME));
    }
  }

  void deleteSegment(int segment) {
    closeFile(segment);
    disk.deleteRecursively(getPath(segment));
  }

  private void closeFile(int segment) {
    DiskFile file = openFiles.remove(segment);
    if (file != null) {
      file.close();
    }
  }

  @Override
  public void close() {
    openFiles.values().forEach(DiskFile::close);
  }
}
