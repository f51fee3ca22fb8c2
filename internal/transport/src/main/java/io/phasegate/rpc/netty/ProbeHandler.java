package io.phasegate.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.phasegate.internal.rpc.ProbeResult;
import java.net.ConnectException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the answer of a probe port: the session ID as 8 big-endian bytes. */
final class ProbeHandler extends ByteToMessageDecoder {
  private final CompletableFuture<ProbeResult> result;

  ProbeHandler(CompletableFuture<ProbeResult> result) {
    this.result = result;
  }

  /**
   * Classifies a failed connection attempt. EPERM, EADDRNOTAVAIL and other local errors are also a
   * {@link ConnectException}, so only the message distinguishes ECONNREFUSED (errno 111).
   */
  static ProbeResult classifyFailure(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    return cause instanceof ConnectException
            && (message.contains("Connection refused") || message.contains("error(-111)"))
        ? new ProbeResult.Refused()
        : new ProbeResult.Unreachable();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (input.readableBytes() >= Long.BYTES) {
      result.complete(new ProbeResult.Answered(input.readLong()));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    context.close();
  }

  /**
   * A paused process closes no connection. Either the process ended, and the next probe is refused,
   * or a proxy accepted the connection and could not forward it.
   */
  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    result.complete(new ProbeResult.Unreachable());
  }
}
