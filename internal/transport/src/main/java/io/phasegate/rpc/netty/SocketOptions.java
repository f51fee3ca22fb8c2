package io.phasegate.rpc.netty;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import java.time.Duration;
import jdk.net.ExtendedSocketOptions;

/** The options of every TCP connection. */
final class SocketOptions {
  /**
   * How long sent data may stay unacknowledged. Without this limit, TCP's retransmission backoff
   * would keep a connection stalled long after a partition has ended.
   */
  static final Duration USER_TIMEOUT = Duration.ofSeconds(6);

  /** Keepalive probes close a connection that its other end abandoned during a partition. */
  private static final int KEEPALIVE_IDLE_SECONDS = 120;

  private static final int KEEPALIVE_INTERVAL_SECONDS = 15;

  private SocketOptions() {}

  /** Returns whether the kernel enforces {@link #USER_TIMEOUT} on {@code channel}. */
  static boolean hasUserTimeout(Channel channel) {
    return channel instanceof EpollSocketChannel;
  }

  static void configureSocket(Channel channel) {
    ChannelConfig config = channel.config();
    config.setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 2048, 256 << 10));
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    if (hasUserTimeout(channel)) {
      config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, (int) USER_TIMEOUT.toMillis());
      config.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
      config.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
    } else {
      config.setOption(
          NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEPALIVE_IDLE_SECONDS);
      config.setOption(
          NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), KEEPALIVE_INTERVAL_SECONDS);
    }
  }
}
