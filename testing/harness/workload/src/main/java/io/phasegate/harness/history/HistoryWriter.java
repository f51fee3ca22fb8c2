package io.phasegate.harness.history;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * Appends entries to a memory-mapped file. The kernel owns the pages, so every entry survives
 * SIGKILL without a system call per operation. Thread-safe.
 */
public final class HistoryWriter implements Closeable {
  private static final int PAGE_BYTES = 4096;

  private final FileChannel channel;
  private CompletableFuture<ByteBuffer> nextSegment;
  private ByteBuffer segment = ByteBuffer.allocate(0);
  private long segmentCount;

  /** Creates file number {@code fileIndex} of {@code process}. */
  public HistoryWriter(Path historyDirectory, String process, int fileIndex) throws IOException {
    Path file = historyDirectory.resolve(HistoryFile.getFileName(process, fileIndex));
    channel = FileChannel.open(file, CREATE_NEW, READ, WRITE);
    nextSegment = CompletableFuture.completedFuture(mapSegment(0));
  }

  /**
   * Records an invocation. Call it before the request is sent.
   *
   * @param writeId the initial write ID of every group in {@code groupMask}
   */
  public synchronized HistoryEntry beginEntry(
      Operation operation, int dataset, long key, int groupMask, long writeId, long micros) {
    int size = HistoryEntry.computeSize(groupMask);
    if (segment.remaining() < size) {
      segment = nextSegment.join();
      long index = ++segmentCount;
      nextSegment = CompletableFuture.supplyAsync(() -> mapSegment(index));
    }
    HistoryEntry entry = new HistoryEntry(segment, segment.position());
    entry.begin(operation, dataset, key, groupMask, writeId, micros);
    segment.position(segment.position() + size);
    return entry;
  }

  /** Touches every page, because a page fault can wait for the file system's journal. */
  private ByteBuffer mapSegment(long index) {
    try {
      ByteBuffer buffer =
          channel
              .map(
                  FileChannel.MapMode.READ_WRITE,
                  index * HistoryFile.SEGMENT_BYTES,
                  HistoryFile.SEGMENT_BYTES)
              .order(ByteOrder.LITTLE_ENDIAN);
      for (int offset = 0; offset < HistoryFile.SEGMENT_BYTES; offset += PAGE_BYTES) {
        buffer.put(offset, (byte) 0);
      }
      return buffer.putInt(HistoryFile.FORMAT_VERSION);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Closes the file. Entries that have begun can still be completed. */
  @Override
  public synchronized void close() throws IOException {
    nextSegment.join();
    channel.close();
  }
}
