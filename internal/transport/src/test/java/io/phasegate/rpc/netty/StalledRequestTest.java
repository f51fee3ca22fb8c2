package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.phasegate.internal.rpc.LocalIdentity;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StalledRequestTest extends TransportFixture {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ByteBuf request = Unpooled.buffer();

  @BeforeEach
  void sendFirstBytes() {
    channel.freezeTime();
    channel
        .pipeline()
        .addLast(
            new Connection(
                channel,
                handlers,
                new AdmissionControl(1 << 30),
                Runnable::run,
                channel.eventLoop(),
                () -> LocalIdentity.UNKNOWN));
    new Frame(Frame.REQUEST, ECHO.id(), StringValue.of("x".repeat(1 << 20))).writeTo(request, 1);
    channel.writeInbound(request.readBytes(1000));
  }

  @Test
  void closesConnectionAfterTwoChecksWithoutProgress() {
    advanceTime(600);
    assertThat(channel.isOpen()).isTrue();

    advanceTime(5);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void answersSlowRequestAndKeepsItsConnection() {
    for (int index = 0; index < 10; index++) {
      advanceTime(5);
      channel.writeInbound(request.readBytes(1000));
    }
    channel.writeInbound(request);
    for (int index = 0; index < 3; index++) {
      advanceTime(5);
    }

    assertThat(channel.<ByteBuf>readOutbound().getByte(1)).isEqualTo(Frame.RESPONSE);
    assertThat(channel.isOpen()).isTrue();
  }

  private void advanceTime(int seconds) {
    channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
    channel.runPendingTasks();
  }
}
