package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.phasegate.internal.store.replicated.protocol.ShardCommand;

/** Encodes requests as log commands, and compresses the large ones, which every replica writes. */
final class ShardCommands {
  private static final int MIN_COMPRESSED_BYTES = 16 << 10;

  private ShardCommands() {}

  static ShardCommand.Builder wrapRequest(MessageLite request) {
    return request.getSerializedSize() < MIN_COMPRESSED_BYTES
        ? wrapPackedRequest(request)
        : ShardCommand.newBuilder()
            .setCompressed(true)
            .setRequest(Compression.compressMessage(request));
  }

  /** Wraps a request that compression would not shrink. */
  static ShardCommand.Builder wrapPackedRequest(MessageLite request) {
    return ShardCommand.newBuilder().setRequest(request.toByteString());
  }

  static ByteString encodeCommand(
      int methodId, ShardCommand.Builder request, long wallClockMillis) {
    return request
        .setLayoutVersion(ShardState.LAYOUT_VERSION)
        .setMethodId(methodId)
        .setWallClockMillis(wallClockMillis)
        .build()
        .toByteString();
  }

  static ByteString decodeRequest(ShardCommand command) {
    return command.getCompressed()
        ? Compression.decompressBytes(command.getRequest().toByteArray())
        : command.getRequest();
  }
}
