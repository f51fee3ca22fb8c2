package io.phasegate.internal.postgres.store;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The start of the remaining range of a {@link KeyScanner}.
 *
 * @param pageCount makes encoded positions rise in byte order, which the keys' text does not
 * @param tableIndex an index in {@link PostgresStore#listRecordTables}
 * @param orderId the ID of the {@link KeyOrder} of {@code lastKey}
 * @param lastKey the last key of that table that the scan has passed
 */
record KeyPosition(long pageCount, int tableIndex, byte orderId, Optional<String> lastKey) {
  /** No {@link HeapPosition} begins with this byte. */
  private static final byte PREFIX = (byte) 0xFF;

  private static final int HEADER_BYTES = 3 + Long.BYTES;

  static boolean isEncoded(ByteString bound) {
    return bound.size() >= HEADER_BYTES && bound.byteAt(0) == PREFIX;
  }

  /** {@code bound} is empty for the start of the scan. */
  static KeyPosition decode(ByteString bound) {
    if (bound.isEmpty()) {
      return new KeyPosition(0, 0, (byte) 0, Optional.empty());
    }
    ByteBuffer buffer = bound.substring(1).asReadOnlyByteBuffer();
    return new KeyPosition(
        buffer.getLong(),
        Byte.toUnsignedInt(buffer.get()),
        bound.byteAt(HEADER_BYTES - 1),
        bound.byteAt(HEADER_BYTES - 1) == 0
            ? Optional.empty()
            : Optional.of(bound.substring(HEADER_BYTES).toStringUtf8()));
  }

  /** Returns the position after {@code key}, or the start of the next table if it is empty. */
  KeyPosition advanceTo(byte keyOrderId, Optional<String> key) {
    return new KeyPosition(
        pageCount + 1, key.isPresent() ? tableIndex : tableIndex + 1, keyOrderId, key);
  }

  ByteString encode() {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).put(PREFIX).putLong(pageCount);
    header.put((byte) tableIndex).put(lastKey.isPresent() ? orderId : 0);
    return ByteString.copyFrom(header.flip()).concat(ByteString.copyFromUtf8(lastKey.orElse("")));
  }
}
