package io.phasegate.internal.consensus.log;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.LogRecord;
import io.phasegate.internal.runtime.DiskFile;
import io.phasegate.protocol.ErrorCode;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a log at start-up, and cuts it at the first record that is not intact. */
final class LogScanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogScanner.class);
  private static final LogRecord DAMAGE_MARK = LogRecord.newBuilder().setDamaged(true).build();

  /** The durable part of a log. */
  record Extent(int firstSegment, int lastSegment, int lastSegmentLength) {}

  private final SegmentFiles files;
  private final BiConsumer<LogRecord, RecordLocation> recordConsumer;

  LogScanner(SegmentFiles files, BiConsumer<LogRecord, RecordLocation> recordConsumer) {
    this.files = files;
    this.recordConsumer = recordConsumer;
  }

  /**
   * Passes the longest intact prefix of the log to the consumer. If durable records follow that
   * prefix, a damage mark replaces them and is passed on too.
   */
  Extent scanLog() {
    List<Integer> segments = files.listSegments();
    int firstSegment = segments.isEmpty() ? 1 : segments.get(0);
    int lastSegment = segments.isEmpty() ? 1 : segments.get(segments.size() - 1);
    for (int segment = firstSegment; ; segment++) {
      DiskFile file = files.getFile(segment);
      ByteString contents = file.read(0, Math.toIntExact(file.getSize()));
      ByteBuffer buffer = contents.asReadOnlyByteBuffer().slice();
      int length = scanSegment(segment, contents, buffer);
      if (segment == lastSegment && !RecordFormat.wasSynced(buffer, length, segment)) {
        // Also syncs the records that a killed process left in the page cache.
        return new Extent(firstSegment, segment, files.replaceSuffix(segment, length));
      }
      if (length == 0 || length < contents.size()) {
        return new Extent(firstSegment, segment, markDamage(segment, length, lastSegment));
      }
    }
  }

  private int scanSegment(int segment, ByteString contents, ByteBuffer buffer) {
    int offset = 0;
    for (int length;
        (length = RecordFormat.getIntactLength(buffer, offset, segment)) > 0;
        offset += length) {
      LogRecord record = RecordFormat.decodeRecord(contents.substring(offset, offset + length));
      if (offset == 0 && record.getFormatVersion() != RecordFormat.VERSION) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "file=%s has formatVersion=%d; this build reads formatVersion=%d"
                .formatted(
                    files.getPath(segment), record.getFormatVersion(), RecordFormat.VERSION));
      }
      recordConsumer.accept(record, new RecordLocation(segment, offset, length));
    }
    return offset;
  }

  private int markDamage(int segment, int offset, int lastSegment) {
    LOGGER.error(
        "Log file={} is corrupt at offset={}; later entries are copied from the other replicas",
        files.getPath(segment),
        offset);
    for (int laterSegment = lastSegment; laterSegment > segment; laterSegment--) {
      files.deleteSegment(laterSegment);
    }
    int length = files.replaceSuffix(segment, offset, DAMAGE_MARK);
    recordConsumer.accept(DAMAGE_MARK, new RecordLocation(segment, offset, length - offset));
    return length;
  }
}
