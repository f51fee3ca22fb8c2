package io.phasegate.rpc.netty;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;

/**
 * Stops reading from a client that does not read its responses, or that sends stale requests at a
 * high rate, so that it cannot take memory or CPU time from others. Confined to the event loop.
 */
final class ReadThrottle {
  private static final int MAX_STALE_REQUESTS_PER_WINDOW = 100;
  private static final long WINDOW_NANOS = 10_000_000;

  private final Channel channel;
  private final Runnable resumeDecoding;
  private long windowStartNanos = System.nanoTime();
  private int staleRequestCount;
  private boolean suspended;

  ReadThrottle(Channel channel, Runnable resumeDecoding) {
    this.channel = channel;
    this.resumeDecoding = resumeDecoding;
  }

  boolean isReading() {
    return channel.config().isAutoRead();
  }

  void recordStaleRequest() {
    if (++staleRequestCount < MAX_STALE_REQUESTS_PER_WINDOW || suspended) {
      return;
    }
    suspended = true;
    updateReading();
    channel
        .eventLoop()
        .schedule(
            this::startWindow,
            windowStartNanos + WINDOW_NANOS - System.nanoTime(),
            TimeUnit.NANOSECONDS);
  }

  private void startWindow() {
    windowStartNanos = System.nanoTime();
    staleRequestCount = 0;
    suspended = false;
    updateReading();
  }

  void updateReading() {
    // A client always reads. Otherwise two congested ends would wait for each other.
    boolean reading = channel.parent() == null || (!suspended && channel.isWritable());
    if (reading != isReading()) {
      channel.config().setAutoRead(reading);
      if (reading) {
        NettyTransport.submitTask(channel.eventLoop(), resumeDecoding);
      }
    }
  }
}
