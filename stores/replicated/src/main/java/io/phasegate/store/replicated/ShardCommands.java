package io.phasegate.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.core.Limits;
import io.phasegate.store.replicated.protocol.ShardCommand;
import net.jpountz.lz4.LZ4Factory;

/**
 * Encodes requests as log commands. Large ones are compressed once on the leader, because disk
 * bandwidth limits a conversion and every replica writes the command.
 */
final class ShardCommands {
  private static final int MIN_COMPRESSED_BYTES = 16 << 10;

  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private ShardCommands() {}

  static ByteString encodeCommand(int methodId, MessageLite request, long wallClockMillis) {
    Limits.checkSize("requestBytes", request.getSerializedSize(), Limits.MAX_BATCH_BYTES);
    ShardCommand.Builder command =
        ShardCommand.newBuilder()
            .setLayoutVersion(ShardState.LAYOUT_VERSION)
            .setMethodId(methodId)
            .setWallClockMillis(wallClockMillis);
    byte[] bytes = request.toByteArray();
    if (bytes.length >= MIN_COMPRESSED_BYTES) {
      command.setUncompressedBytes(bytes.length);
      bytes = LZ4.fastCompressor().compress(bytes);
    }
    return command.setRequest(UnsafeByteOperations.unsafeWrap(bytes)).build().toByteString();
  }

  static ByteString decodeRequest(ShardCommand command) {
    if (command.getUncompressedBytes() == 0) {
      return command.getRequest();
    }
    byte[] request = new byte[command.getUncompressedBytes()];
    LZ4.safeDecompressor().decompress(command.getRequest().toByteArray(), request);
    return UnsafeByteOperations.unsafeWrap(request);
  }
}
