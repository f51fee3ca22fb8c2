package io.phasegate.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.phasegate.store.replicated.protocol.PackedConversion;
import io.phasegate.store.replicated.protocol.ShardCommand;

/** Encodes requests as log commands, and compresses the large ones, which every replica writes. */
final class ShardCommands {
  private static final int MIN_COMPRESSED_BYTES = 16 << 10;

  private ShardCommands() {}

  static ByteString encodeCommand(int methodId, MessageLite request, long wallClockMillis) {
    // The pages of a packed conversion are already compressed.
    boolean compressed =
        request.getSerializedSize() >= MIN_COMPRESSED_BYTES
            && !(request instanceof PackedConversion);
    return ShardCommand.newBuilder()
        .setLayoutVersion(ShardState.LAYOUT_VERSION)
        .setMethodId(methodId)
        .setWallClockMillis(wallClockMillis)
        .setCompressed(compressed)
        .setRequest(compressed ? Compression.compressMessage(request) : request.toByteString())
        .build()
        .toByteString();
  }

  static ByteString decodeRequest(ShardCommand command) {
    return command.getCompressed()
        ? Compression.decompressBytes(command.getRequest().toByteArray())
        : command.getRequest();
  }
}
