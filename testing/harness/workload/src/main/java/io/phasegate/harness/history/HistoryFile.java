package io.phasegate.harness.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A read-only history: segments of equal size, each with a format version and whole entries. It is
 * mapped, not copied to the heap, and several threads can scan it at once.
 */
public final class HistoryFile {
  static final int FORMAT_VERSION = 1;
  static final int SEGMENT_BYTES = 1 << 20;
  private static final int MAPPING_BYTES = 1024 * SEGMENT_BYTES;
  private static final String SUFFIX = ".history";

  private final String process;
  private final List<ByteBuffer> segments = new ArrayList<>();

  private HistoryFile(Path file) throws IOException {
    String fileName = file.getFileName().toString();
    process = fileName.substring(0, fileName.lastIndexOf('@'));
    try (FileChannel channel = FileChannel.open(file)) {
      long size = channel.size() / SEGMENT_BYTES * SEGMENT_BYTES;
      for (long position = 0; position < size; position += MAPPING_BYTES) {
        ByteBuffer mapping =
            channel.map(
                FileChannel.MapMode.READ_ONLY, position, Math.min(MAPPING_BYTES, size - position));
        for (int offset = 0; offset < mapping.limit(); offset += SEGMENT_BYTES) {
          addSegment(file, mapping.slice(offset, SEGMENT_BYTES).order(ByteOrder.LITTLE_ENDIAN));
        }
      }
    }
  }

  /** Opens every history in {@code historyDirectory}, in name order. */
  public static List<HistoryFile> openFiles(Path historyDirectory) throws IOException {
    List<HistoryFile> histories = new ArrayList<>();
    try (Stream<Path> files = Files.list(historyDirectory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(SUFFIX)).sorted().toList()) {
        histories.add(new HistoryFile(file));
      }
    }
    return histories;
  }

  static String getFileName(String process, int fileIndex) {
    return process + "@" + fileIndex + SUFFIX;
  }

  public String getProcess() {
    return process;
  }

  /** Visits the entries in the order of their recording. */
  public void forEachEntry(Consumer<HistoryEntry> visitor) {
    for (ByteBuffer segment : segments) {
      visitSegment(segment, visitor);
    }
  }

  private static void visitSegment(ByteBuffer segment, Consumer<HistoryEntry> visitor) {
    int offset = Integer.BYTES;
    while (offset < SEGMENT_BYTES) {
      HistoryEntry entry = new HistoryEntry(segment, offset);
      if (!entry.isPresent()) {
        return;
      }
      visitor.accept(entry);
      offset += HistoryEntry.computeSize(entry.getGroupMask());
    }
  }

  private void addSegment(Path file, ByteBuffer segment) throws IOException {
    int version = segment.getInt(0);
    if (version == FORMAT_VERSION) {
      segments.add(segment);
    } else if (version != 0) {
      throw new IOException(
          "file="
              + file
              + " has formatVersion="
              + version
              + "; this build reads formatVersion="
              + FORMAT_VERSION);
    }
  }
}
