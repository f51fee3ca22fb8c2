package io.phasegate.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import org.jspecify.annotations.Nullable;

/** Sends all frames of one event loop iteration with one system call. Confined to that loop. */
final class FrameWriter {
  /** The unsent bytes above which a connection is congested. */
  static final int MAX_UNSENT_BYTES = 32 << 20;

  private static final int BUFFER_BYTES = 8 << 10;

  private final Channel channel;
  private @Nullable ByteBuf buffer;
  private boolean flushScheduled;

  FrameWriter(Channel channel) {
    this.channel = channel;
  }

  void writeFrame(Frame frame, int callId) {
    int frameBytes = frame.getSize();
    if (buffer == null || buffer.writableBytes() < frameBytes) {
      writeBuffer();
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
    // Netty fails a flush before the socket is connected; ClientConnection flushes at that point.
    if (channel.isActive()) {
      channel.flush();
    }
  }

  private void writeBuffer() {
    ByteBuf filledBuffer = buffer;
    buffer = null;
    if (filledBuffer != null) {
      ChannelFuture write = channel.write(filledBuffer);
      // Before the socket is connected, the connection attempt reports the more specific error.
      if (channel.isActive()) {
        write.addListener((ChannelFutureListener) Connection::reportError);
      }
    }
  }
}
