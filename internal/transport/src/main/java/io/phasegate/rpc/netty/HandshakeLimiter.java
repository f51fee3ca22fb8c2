package io.phasegate.rpc.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Stops a listening socket from accepting while too many TLS handshakes are in progress. The other
 * connections wait in the kernel's backlog, so a fleet that reconnects at once cannot starve the
 * established connections of I/O time. Its state is confined to the listening socket's event loop.
 */
final class HandshakeLimiter extends ChannelInboundHandlerAdapter {
  static final int MAX_HANDSHAKE_COUNT = 64;

  /** A handshake stops counting after this time, so that silent clients cannot block others. */
  static final long MAX_COUNTED_MILLIS = 250;

  private final Set<Channel> handshakingChannels = new HashSet<>();

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel accepted = (Channel) message;
    handshakingChannels.add(accepted);
    updateAccepting(context.channel());
    context
        .executor()
        .schedule(() -> finishHandshake(accepted), MAX_COUNTED_MILLIS, TimeUnit.MILLISECONDS);
    context.fireChannelRead(accepted);
  }

  /** Stops counting {@code accepted}. Idempotent and thread-safe. */
  void finishHandshake(Channel accepted) {
    Channel listener = accepted.parent();
    NettyTransport.submitTask(
        listener.eventLoop(),
        () -> {
          handshakingChannels.remove(accepted);
          updateAccepting(listener);
        });
  }

  private void updateAccepting(Channel listener) {
    listener.config().setAutoRead(handshakingChannels.size() < MAX_HANDSHAKE_COUNT);
  }
}
