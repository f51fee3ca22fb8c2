package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandshakeLimiterTest {
  private final HandshakeLimiter limiter = new HandshakeLimiter();
  private final EmbeddedChannel listener = new EmbeddedChannel(limiter);

  @BeforeEach
  void acceptUpToLimit() {
    listener.freezeTime();
    for (int index = 0; index < HandshakeLimiter.MAX_HANDSHAKE_COUNT; index++) {
      assertThat(listener.config().isAutoRead()).isTrue();
      listener.writeInbound(
          new EmbeddedChannel(listener, DefaultChannelId.newInstance(), true, false));
    }
    assertThat(listener.config().isAutoRead()).isFalse();
  }

  @Test
  void acceptsAgainWhenHandshakeFinishes() {
    limiter.finishHandshake(listener.<Channel>readInbound());
    listener.runPendingTasks();

    assertThat(listener.config().isAutoRead()).isTrue();
  }

  @Test
  void acceptsAgainAlthoughClientsStaySilent() {
    listener.advanceTimeBy(HandshakeLimiter.MAX_COUNTED_MILLIS, TimeUnit.MILLISECONDS);
    listener.runScheduledPendingTasks();
    listener.runPendingTasks();

    assertThat(listener.config().isAutoRead()).isTrue();
  }
}
