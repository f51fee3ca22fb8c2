package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.phasegate.internal.rpc.BackgroundThreadFactory;
import io.phasegate.protocol.Empty;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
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

  @Test
  void idleConnectionIsOverloadedOnlyAtTwiceTheLimit() {
    FrameWriter idle = new FrameWriter(new EmbeddedChannel());
    while (channels.size() < 2 * (FrameWriter.MAX_TOTAL_UNSENT_BYTES >> 20) - 1) {
      openStalledChannel();
    }
    assertThat(idle.isOverloaded()).isFalse();

    openStalledChannel();
    assertThat(idle.isOverloaded()).isTrue();
  }

  @Test
  void backgroundThreadSendsSlicesThatNoOtherFrameDivides() throws Exception {
    Frame small = new Frame(Frame.ONE_WAY, 2, Empty.getDefaultInstance());
    List<Integer> sliceSizes = new ArrayList<>();
    ByteBuf sent = Unpooled.buffer();
    Runnable sender =
        () -> {
          EmbeddedChannel channel = new EmbeddedChannel();
          FrameWriter writer = new FrameWriter(channel);
          channel
              .pipeline()
              .addLast(
                  new ChannelOutboundHandlerAdapter() {
                    @Override
                    public void write(
                        ChannelHandlerContext context, Object message, ChannelPromise promise) {
                      sliceSizes.add(((ByteBuf) message).readableBytes());
                      sent.writeBytes((ByteBuf) message);
                      ((ByteBuf) message).release();
                      promise.setSuccess();
                      if (sliceSizes.size() == 1) {
                        writer.writeFrame(small, 2);
                        writer.flush();
                      }
                    }
                  });
          writer.writeFrame(MEBIBYTE, 1);
          writer.flush();
          writer.writeFrame(small, 3);
          writer.flush();
        };
    FutureTask<Void> task = new FutureTask<>(sender, null);
    new BackgroundThreadFactory("test").newThread(task).start();
    task.get();

    ByteBuf expected = Unpooled.buffer();
    MEBIBYTE.writeTo(expected, 1);
    small.writeTo(expected, 2);
    small.writeTo(expected, 3);
    assertThat(sent).isEqualTo(expected);
    assertThat(sliceSizes).allMatch(size -> size <= FrameWriter.BACKGROUND_SLICE_BYTES);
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
