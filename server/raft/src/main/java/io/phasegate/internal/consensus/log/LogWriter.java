package io.phasegate.internal.consensus.log;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.consensus.protocol.LogRecord;
import io.phasegate.internal.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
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
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(5);
  private static final int WRITE_THRESHOLD_BYTES = 256 << 10;
  private static final int PAGE_BYTES = 4096;

  /**
   * Zeros written after a small batch, so that the next fsyncs allocate no block and change no file
   * size.
   */
  private static final ByteBuffer PADDING = ByteBuffer.allocateDirect(256 << 10);

  /** Bounds the heap that the entry indexes take when records are small. */
  private static final int MAX_RECORDS_PER_SEGMENT = 32_768;

  /** An appended record. {@code synced} completes on the writer's thread and never fails. */
  record Append(LogRecord record, RecordLocation location, CompletableFuture<Void> synced) {}

  private final SegmentFiles files;
  private final Environment environment;
  private final EventLoop loop;
  private final int segmentBytes;
  private final AtomicLong urgentAppendCount = new AtomicLong();
  private final MeanDelay syncDelay = new MeanDelay();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private RecordLocation lastSynced = new RecordLocation(0, 0, 0);
  private int paddedLength;
  private volatile @Nullable String failure;

  // Changed only under this object's lock.
  private List<Append> batch = new ArrayList<>();
  private volatile int segment;
  private int segmentLength;
  private int segmentRecordCount;
  private volatile boolean writing;
  private volatile long batchStartNanos;

  LogWriter(
      SegmentFiles files, LogScanner.Extent extent, int segmentBytes, Environment environment) {
    this.files = files;
    this.environment = environment;
    this.loop = environment.createEventLoop("raft-log");
    this.segmentBytes = segmentBytes;
    this.segment = extent.lastSegment();
    this.segmentLength = extent.lastSegmentLength();
  }

  /** Adds {@code record} to the next batch. The caller must then call {@link #startWriting}. */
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
    return append;
  }

  /** Counts the appends that start a write themselves, of all groups. */
  AtomicLong getUrgentAppendCount() {
    return urgentAppendCount;
  }

  synchronized void startWriting() {
    if (!writing) {
      scheduleNextBatch();
    }
  }

  int getLastSegment() {
    return segment;
  }

  /** Returns the error of a batch that is being retried, or on which the disk hangs. */
  Optional<String> findFailure() {
    if (failure == null
        && writing
        && environment.getMonotonicNanos() - batchStartNanos > SYNC_TIMEOUT.toNanos()) {
      return Optional.of("log write failed: not synced within syncTimeout=" + SYNC_TIMEOUT);
    }
    return Optional.ofNullable(failure);
  }

  /**
   * Returns the mean duration of the batches since the previous call, or else the age of an
   * unfinished one.
   */
  long takeSyncNanos() {
    long meanNanos = syncDelay.takeMeanNanos();
    return meanNanos == 0 && writing
        ? environment.getMonotonicNanos() - batchStartNanos
        : meanNanos;
  }

  private synchronized List<Append> takeBatch() {
    List<Append> appends = batch;
    batch = new ArrayList<>();
    return appends;
  }

  private synchronized void scheduleNextBatch() {
    batchStartNanos = environment.getMonotonicNanos();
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
    syncDelay.recordDelay(environment.getMonotonicNanos() - batchStartNanos);
    failure = null;
    scheduleNextBatch();
    appends.get(0).synced().complete(null);
  }

  private void writeToSegment(List<Append> appends) {
    RecordLocation start = appends.get(0).location();
    if (start.segment() < lastSynced.segment()
        || lastSynced.equals(appends.get(appends.size() - 1).location())) {
      return; // An earlier attempt at this batch failed only in a later segment.
    }
    if (start.offset() == 0) {
      sealSegment(start.segment() - 1);
      paddedLength = Math.toIntExact(files.createSegment(start.segment()).getSize());
    }
    DiskFile file = files.getFile(start.segment());
    int offset = start.offset();
    buffer.clear();
    for (Append append : appends) {
      if (buffer.position() >= WRITE_THRESHOLD_BYTES) {
        file.write(offset, buffer.flip());
        buffer.clear();
        offset = append.location().offset();
      }
      int requiredCapacity = buffer.position() + append.location().length() + PAGE_BYTES;
      if (requiredCapacity > buffer.capacity()) {
        buffer = ByteBuffer.allocateDirect(2 * requiredCapacity).put(buffer.flip());
      }
      RecordFormat.encodeRecord(append.record(), start.segment(), start.offset(), buffer);
    }
    int endOffset = offset + buffer.position();
    int pageEndOffset = endOffset + Math.floorMod(-endOffset, PAGE_BYTES);
    if (pageEndOffset <= paddedLength) {
      // The kernel would first read a partly written page of a recycled file that it has evicted.
      buffer.put(PADDING.slice(0, pageEndOffset - endOffset));
    }
    file.write(offset, buffer.flip());
    if (endOffset >= paddedLength && endOffset - start.offset() < PADDING.capacity() / 8) {
      paddedLength = Math.max(endOffset, Math.min(endOffset + PADDING.capacity(), segmentBytes));
      file.write(endOffset, PADDING.slice(0, paddedLength - endOffset));
    }
    file.sync();
    lastSynced = appends.get(appends.size() - 1).location();
  }

  /**
   * Removes padding and stale records, because only the last segment may end in bytes that are no
   * record.
   */
  private void sealSegment(int fullSegment) {
    if (lastSynced.segment() == fullSegment && paddedLength > 0) {
      DiskFile file = files.getFile(fullSegment);
      file.truncate((long) lastSynced.offset() + lastSynced.length());
      file.sync();
      paddedLength = 0;
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
