package io.phasegate.internal.store.driver;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.internal.rpc.BackgroundThreads;
import java.nio.ByteBuffer;

/**
 * The stored value of a page: a Zstandard frame of a {@code RecordPage}. After a bulk load, the
 * 8-byte revision of all its records follows. Thread-safe.
 */
public final class PageCompression {
  /**
   * Larger pages compress better; a point read decompresses, and a deletion unpacks, a whole page.
   */
  public static final int PAGE_BYTES = 8 << 10;

  private static final ContextPool<ZstdCompressCtx> COMPRESSORS =
      new ContextPool<>(() -> new ZstdCompressCtx().setLevel(1), ZstdCompressCtx::close);
  private static final ContextPool<ZstdDecompressCtx> DECOMPRESSORS =
      new ContextPool<>(ZstdDecompressCtx::new, ZstdDecompressCtx::close);

  /** A serialized {@code RecordPage}, and the revision of its records that have none. */
  public record Page(ByteString records, long defaultRevision) {}

  private PageCompression() {}

  /** Encodes the serialized {@code RecordPage} that {@code bytes} holds at {@code offset}. */
  public static ByteString compressPage(byte[] bytes, int offset, int length) {
    BackgroundThreads.yieldIfDue();
    byte[] frame = new byte[(int) Zstd.compressBound(length)];
    int frameBytes =
        COMPRESSORS.callWithContext(
            context -> context.compressByteArray(frame, 0, frame.length, bytes, offset, length));
    return ByteString.copyFrom(frame, 0, frameBytes);
  }

  public static Page decompressPage(byte[] value) {
    int frameBytes = (int) Zstd.findFrameCompressedSize(value);
    byte[] records = new byte[getUncompressedSize(value)];
    DECOMPRESSORS.callWithContext(
        context -> context.decompressByteArray(records, 0, records.length, value, 0, frameBytes));
    return new Page(
        UnsafeByteOperations.unsafeWrap(records),
        frameBytes < value.length ? ByteBuffer.wrap(value).getLong(frameBytes) : 0);
  }

  public static int getUncompressedSize(byte[] value) {
    return (int) Zstd.getFrameContentSize(value);
  }

  /** Returns whether {@code value} is one frame of 1 to {@code maxBytes} uncompressed bytes. */
  public static boolean isOneFrame(byte[] value, int maxBytes) {
    try {
      long byteCount = value.length == 0 ? 0 : Zstd.getFrameContentSize(value);
      return byteCount > 0
          && byteCount <= maxBytes
          && Zstd.findFrameCompressedSize(value) == value.length;
    } catch (ZstdException malformedFrame) {
      return false;
    }
  }
}
