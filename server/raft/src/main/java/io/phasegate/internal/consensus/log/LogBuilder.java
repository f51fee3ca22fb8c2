package io.phasegate.internal.consensus.log;

import io.phasegate.internal.consensus.protocol.LogRecord;
import io.phasegate.internal.runtime.Disk;
import java.nio.file.Path;
import java.util.List;

/** Writes the log of a node that has none, and does not run. Not thread-safe. */
public final class LogBuilder {
  private final Disk disk;
  private final Path directory;
  private final int segmentBytes;
  private int segment = 1;
  private int segmentLength;

  public LogBuilder(Disk disk, Path directory, int segmentBytes) {
    this.disk = disk;
    this.directory = directory;
    this.segmentBytes = segmentBytes;
  }

  /** Appends {@code records} durably. */
  public void appendRecords(List<LogRecord> records) {
    if (segmentLength >= segmentBytes) {
      segment++;
      segmentLength = 0;
    }
    try (SegmentFiles files = new SegmentFiles(disk, directory)) {
      segmentLength =
          files.replaceSuffix(segment, segmentLength, records.toArray(LogRecord[]::new));
    }
  }
}
