package io.phasegate.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.phasegate.rpc.ProbeResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the answer of a probe port: the session ID as 8 big-endian bytes. */
final class ProbeHandler extends ByteToMessageDecoder {
  private final CompletableFuture<ProbeResult> result;

  ProbeHandler(CompletableFuture<ProbeResult> result) {
    this.result = result;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (input.readableBytes() >= Long.BYTES) {
      result.complete(new ProbeResult.Answered(input.readLong()));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    // A reset after the handshake: the process ended while the connection was in its backlog.
    result.complete(new ProbeResult.Refused());
  }
}
