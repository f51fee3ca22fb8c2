package io.phasegate.rpc.netty;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Delays the writes of one socket, in order. Unlike netem, it needs no kernel module or privilege.
 */
final class WriteDelayHandler extends ChannelOutboundHandlerAdapter {
  private final LongSupplier delayMillis;
  private final Deque<Runnable> delayedWrites = new ArrayDeque<>();

  WriteDelayHandler(LongSupplier delayMillis) {
    this.delayMillis = delayMillis;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    long millis = delayMillis.getAsLong();
    if (millis == 0) {
      while (!delayedWrites.isEmpty()) {
        delayedWrites.remove().run();
      }
      context.write(message, promise);
      return;
    }
    delayedWrites.add(() -> context.writeAndFlush(message, promise));
    context
        .executor()
        .schedule(
            () -> Optional.ofNullable(delayedWrites.poll()).ifPresent(Runnable::run),
            millis,
            TimeUnit.MILLISECONDS);
  }
}
