package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;

/** An LZ4 block after its uncompressed length. Thread-safe. */
final class Compression {
  private static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();
  private static final LZ4CompressorWithLength COMPRESSOR =
      new LZ4CompressorWithLength(FACTORY.fastCompressor());
  private static final LZ4DecompressorWithLength DECOMPRESSOR =
      new LZ4DecompressorWithLength(FACTORY.safeDecompressor());

  private Compression() {}

  static ByteString compressMessage(MessageLite message) {
    return UnsafeByteOperations.unsafeWrap(COMPRESSOR.compress(message.toByteArray()));
  }

  static ByteString decompressBytes(byte[] compressed) {
    return UnsafeByteOperations.unsafeWrap(DECOMPRESSOR.decompress(compressed));
  }
}
