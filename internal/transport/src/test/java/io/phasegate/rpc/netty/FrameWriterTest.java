package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FrameWriterTest {
  private static final Frame MEBIBYTE =
      new Frame(Frame.ONE_WAY, 1, StringValue.of("x".repeat(1 << 20)));

  private final List<EmbeddedChannel> channels = new ArrayList<>();

  @AfterEach
  void closeChannels() {
    channels.forEach(EmbeddedChannel::close);
  }

  @Test
  void connectionIsCongestedEarlyWhileAllTogetherExceedLimit() {
    assertThat(openStalledChannel().isWritable()).isTrue();
    while (channels.size() < FrameWriter.MAX_TOTAL_UNSENT_BYTES >> 20) {
      openStalledChannel();
    }
    assertThat(openStalledChannel().isWritable()).isFalse();

    closeChannels();
    assertThat(openStalledChannel().isWritable()).isTrue();
  }

  /** Returns a channel with one unsent frame. */
  private EmbeddedChannel openStalledChannel() {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    channels.add(channel);
    FrameWriter writer = new FrameWriter(channel);
    writer.writeFrame(MEBIBYTE, Frame.NO_CALL_ID);
    writer.flush();
    return channel;
  }
}
