package io.phasegate.consensus.log;

import io.phasegate.consensus.protocol.LogRecord;
import io.phasegate.core.runtime.DiskFile;
import io.phasegate.core.runtime.EventLoop;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends records on its own thread, with one fsync for all the records that arrived during the
 * previous one. A failed batch is written again until it succeeds, so a node recovers from a full
 * disk. Thread-safe.
 */
final class LogWriter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogWriter.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int WRITE_THRESHOLD_BYTES = 256 << 10;

  /** Bounds the heap that the entry indexes take when records are small. */
  private static final int MAX_RECORDS_PER_SEGMENT = 32_768;

  /** An appended record. {@code synced} completes on the writer's thread and never fails. */
  record Append(LogRecord record, RecordLocation location, CompletableFuture<Void> synced) {}

  private final SegmentFiles files;
  private final EventLoop loop;
  private final int segmentBytes;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private volatile @Nullable String failure;

  // Changed only under this object's lock.
  private List<Append> batch = new ArrayList<>();
  private volatile int segment;
  private int segmentLength;
  private int segmentRecordCount;
  private boolean writing;

  LogWriter(SegmentFiles files, LogScanner.Extent extent, int segmentBytes, EventLoop loop) {
    this.files = files;
    this.loop = loop;
    this.segmentBytes = segmentBytes;
    this.segment = extent.lastSegment();
    this.segmentLength = extent.lastSegmentLength();
  }

  synchronized Append appendRecord(LogRecord record) {
    if (segmentLength >= segmentBytes || segmentRecordCount >= MAX_RECORDS_PER_SEGMENT) {
      segment++;
      segmentLength = 0;
      segmentRecordCount = 0;
      appendRecord(RecordFormat.SEGMENT_HEADER);
    }
    int length = RecordFormat.getEncodedLength(record);
    CompletableFuture<Void> synced =
        batch.isEmpty() ? new CompletableFuture<>() : batch.get(0).synced();
    Append append = new Append(record, new RecordLocation(segment, segmentLength, length), synced);
    segmentLength += length;
    segmentRecordCount++;
    batch.add(append);
    if (!writing) {
      scheduleNextBatch();
    }
    return append;
  }

  int getLastSegment() {
    return segment;
  }

  /** Returns the error of the batch that is being retried. */
  Optional<String> findFailure() {
    return Optional.ofNullable(failure);
  }

  private synchronized List<Append> takeBatch() {
    List<Append> appends = batch;
    batch = new ArrayList<>();
    return appends;
  }

  private synchronized void scheduleNextBatch() {
    writing = !batch.isEmpty();
    if (writing) {
      loop.execute(() -> writeUntilSynced(takeBatch()));
    }
  }

  private void writeUntilSynced(List<Append> appends) {
    try {
      int start = 0;
      for (int end = 1; end <= appends.size(); end++) {
        if (end == appends.size() || appends.get(end).location().offset() == 0) {
          writeToSegment(appends.subList(start, end));
          start = end;
        }
      }
    } catch (UncheckedIOException e) {
      if (failure == null) {
        LOGGER.error("Log write failed; retrying with retryDelay={}", RETRY_DELAY, e);
      }
      failure = "log write failed: " + e.getMessage();
      loop.schedule(RETRY_DELAY, () -> writeUntilSynced(appends));
      return;
    }
    failure = null;
    scheduleNextBatch();
    appends.get(0).synced().complete(null);
  }

  private void writeToSegment(List<Append> appends) {
    RecordLocation start = appends.get(0).location();
    DiskFile file = files.getFile(start.segment());
    int offset = start.offset();
    buffer.clear();
    for (Append append : appends) {
      if (buffer.position() >= WRITE_THRESHOLD_BYTES) {
        file.write(offset, buffer.flip());
        buffer.clear();
        offset = append.location().offset();
      }
      int requiredCapacity = buffer.position() + append.location().length();
      if (requiredCapacity > buffer.capacity()) {
        buffer = ByteBuffer.allocateDirect(2 * requiredCapacity).put(buffer.flip());
      }
      RecordFormat.encodeRecord(append.record(), start.offset(), buffer);
    }
    file.write(offset, buffer.flip());
    file.sync();
  }

  @Override
  public void close() {
    loop.close();
  }
}
