package io.phasegate.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.WriteBufferWaterMark;
import io.phasegate.internal.rpc.BackgroundThreads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends all frames of one event loop iteration with one system call. Confined to that loop. */
final class FrameWriter {
  /** The unsent bytes above which a connection is congested. */
  private static final WriteBufferWaterMark DEFAULT_LIMIT =
      new WriteBufferWaterMark(16 << 20, 32 << 20);

  /** The same while all connections of the process have over MAX_TOTAL_UNSENT_BYTES. */
  private static final WriteBufferWaterMark REDUCED_LIMIT =
      new WriteBufferWaterMark(32 << 10, 64 << 10);

  static final long MAX_TOTAL_UNSENT_BYTES =
      Math.min(256 << 20, AdmissionControl.PROCESS_MEMORY_BYTES / 4);
  private static final AtomicLong TOTAL_UNSENT_BYTES = new AtomicLong();
  private static final int BUFFER_BYTES = 8 << 10;

  /** The kernel sends a socket's bytes in the calling thread, which cannot yield meanwhile. */
  static final int BACKGROUND_SLICE_BYTES = 128 << 10;

  private final Channel channel;
  private final Deque<ByteBuf> filledBuffers = new ArrayDeque<>(1);
  private @Nullable ByteBuf buffer;
  private boolean flushScheduled;

  FrameWriter(Channel channel) {
    this.channel = channel;
  }

  /**
   * Returns whether the process has too many unsent bytes to add a large frame. A connection that
   * is not congested gets twice the limit, so a stalled reader does not refuse the others.
   */
  boolean isOverloaded() {
    return TOTAL_UNSENT_BYTES.get() > (channel.isWritable() ? 2 : 1) * MAX_TOTAL_UNSENT_BYTES;
  }

  void writeFrame(Frame frame, int callId) {
    int frameBytes = frame.getSize();
    // A write can resume reading, and so queue another frame.
    while (buffer != null && buffer.writableBytes() < frameBytes) {
      writeBuffer();
    }
    if (buffer == null) {
      BackgroundThreads.yieldIfDue();
      buffer = channel.alloc().ioBuffer(Math.max(BUFFER_BYTES, frameBytes));
    }
    frame.writeTo(buffer, callId);
    if (!flushScheduled) {
      flushScheduled = true;
      NettyTransport.submitTask(channel.eventLoop(), this::flush);
    }
  }

  void flush() {
    flushScheduled = false;
    writeBuffer();
    flushChannel();
  }

  private void flushChannel() {
    // Netty fails a flush before the socket is connected; ClientConnection flushes at that point.
    if (channel.isActive()) {
      channel.flush();
    }
  }

  private void writeBuffer() {
    if (buffer != null) {
      filledBuffers.add(buffer);
      buffer = null;
    }
    while (!filledBuffers.isEmpty()) {
      if (filledBuffers.element().readableBytes() > BACKGROUND_SLICE_BYTES
          && BackgroundThreads.isBackgroundThread()) {
        writeBytes(filledBuffers.element().readRetainedSlice(BACKGROUND_SLICE_BYTES));
        flushChannel();
        BackgroundThreads.yieldIfDue();
      } else {
        writeBytes(filledBuffers.remove());
      }
    }
  }

  private void writeBytes(ByteBuf bytes) {
    int byteCount = bytes.readableBytes();
    channel
        .config()
        .setWriteBufferWaterMark(
            TOTAL_UNSENT_BYTES.addAndGet(byteCount) > MAX_TOTAL_UNSENT_BYTES
                ? REDUCED_LIMIT
                : DEFAULT_LIMIT);
    ChannelFuture write = channel.write(bytes);
    write.addListener(unused -> TOTAL_UNSENT_BYTES.addAndGet(-byteCount));
    // Before the socket is connected, the connection attempt reports the more specific error.
    if (channel.isActive()) {
      write.addListener((ChannelFutureListener) Connection::reportError);
    }
  }
}
