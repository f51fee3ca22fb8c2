package io.phasegate.internal.store.replicated;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.protocol.RecordPage;
import io.phasegate.protocol.ScannedRecord;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The stored value of a page: a Zstandard frame of a {@link RecordPage}. After a bulk load, the
 * 8-byte revision of all its records follows. An empty value is a page with no record. Thread-safe.
 */
final class PageFormat {
  // Pooled because a context holds native memory, which a thread that exits would not release.
  private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

  private PageFormat() {}

  static ByteString encodeRecords(List<ScannedRecord> records) {
    byte[] page = RecordPage.newBuilder().addAllRecords(records).build().toByteArray();
    return compressPage(page, 0, page.length);
  }

  /** Encodes the serialized {@link RecordPage} that {@code bytes} holds at {@code offset}. */
  static ByteString compressPage(byte[] bytes, int offset, int length) {
    byte[] frame = new byte[(int) Zstd.compressBound(length)];
    ZstdCompressCtx compressor =
        Objects.requireNonNullElseGet(COMPRESSORS.poll(), () -> new ZstdCompressCtx().setLevel(1));
    try {
      return ByteString.copyFrom(
          frame, 0, compressor.compressByteArray(frame, 0, frame.length, bytes, offset, length));
    } finally {
      COMPRESSORS.push(compressor);
    }
  }

  /** Gives all records of the encoded {@code page} one revision, without compressing them again. */
  static ByteString appendRevision(ByteString page, long revision) {
    return page.concat(UnsafeByteOperations.unsafeWrap(Keys.encodeLong(revision)));
  }

  /**
   * Returns the records of {@code value}. Each access parses one record, so a search parses few.
   */
  static List<ScannedRecord> decodeRecords(byte[] value) {
    if (value.length == 0) {
      return List.of();
    }
    int frameBytes = (int) Zstd.findFrameCompressedSize(value);
    byte[] page = new byte[(int) Zstd.getFrameContentSize(value)];
    ZstdDecompressCtx decompressor =
        Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
    try {
      decompressor.decompressByteArray(page, 0, page.length, value, 0, frameBytes);
    } finally {
      DECOMPRESSORS.push(decompressor);
    }
    return new SerializedRecords(
        UnsafeByteOperations.unsafeWrap(page),
        frameBytes < value.length ? ByteBuffer.wrap(value).getLong(frameBytes) : 0);
  }
}
