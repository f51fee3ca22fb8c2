package io.phasegate.rpc.netty;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;

/**
 * Stops reading from a client that does not read its responses, or that sends stale requests at a
 * high rate, so that it cannot take memory or CPU time from others. Confined to the event loop.
 */
final class ReadThrottle {
  private final Channel channel;
  private final Runnable resumeDecoding;
  private final StaleRequestPacer pacer = new StaleRequestPacer(System.nanoTime());
  private boolean suspended;

  ReadThrottle(Channel channel, Runnable resumeDecoding) {
    this.channel = channel;
    this.resumeDecoding = resumeDecoding;
  }

  boolean isReading() {
    // A client always reads. Otherwise two congested ends would wait for each other.
    return channel.parent() == null || (!suspended && channel.isWritable());
  }

  void recordAcceptedRequest() {
    pacer.recordAcceptedRequest(System.nanoTime());
  }

  void recordStaleRequest() {
    pacer.recordStaleRequest(System.nanoTime());
  }

  /** Call before each request is handled. */
  void paceRequest() {
    long delayNanos = pacer.isPacing() ? pacer.computeDelayNanos(System.nanoTime()) : 0;
    if (delayNanos > 0) {
      suspended = true;
      updateReading();
      channel.eventLoop().schedule(this::endSuspension, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void endSuspension() {
    suspended = false;
    resumeReading();
  }

  void updateReading() {
    if (isReading()) {
      NettyTransport.submitTask(channel.eventLoop(), this::resumeReading);
    } else {
      channel.config().setAutoRead(false);
    }
  }

  /** Decodes the buffered frames before it reads more, so that the buffer cannot keep growing. */
  private void resumeReading() {
    resumeDecoding.run();
    channel.config().setAutoRead(isReading());
  }
}
