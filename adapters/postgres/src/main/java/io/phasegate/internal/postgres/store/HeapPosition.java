package io.phasegate.internal.postgres.store;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.LocatorRange;
import java.nio.ByteBuffer;

/**
 * A bound of a scanned range.
 *
 * @param tableIndex an index in {@link PostgresStore#listRecordTables}
 * @param tupleId a ctid: the page number, followed by 16 bits of the offset in the page
 */
record HeapPosition(int tableIndex, long tupleId) {
  private static final int OFFSET_BITS = Short.SIZE;
  private static final int ENCODED_BYTES = 1 + Long.BYTES;
  private static final long MAX_PAGE = 0xFFFF_FFFEL;

  static HeapPosition createPageStart(int tableIndex, long page) {
    return new HeapPosition(tableIndex, Math.min(page, MAX_PAGE) << OFFSET_BITS);
  }

  static HeapPosition decodeStart(LocatorRange range) {
    return range.getStart().isEmpty() ? new HeapPosition(0, 0) : decode(range.getStart());
  }

  /** Returns the end of {@code range}, at most the end of the last table. */
  static HeapPosition decodeEnd(LocatorRange range, int tableCount) {
    HeapPosition limit = new HeapPosition(tableCount, 0);
    return range.getEnd().isEmpty() ? limit : decode(range.getEnd()).limitTo(limit);
  }

  private static HeapPosition decode(ByteString bound) {
    if (bound.size() != ENCODED_BYTES && bound.size() != ENCODED_BYTES + Long.BYTES) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "a range bound has byteCount=" + bound.size() + "; expected " + ENCODED_BYTES);
    }
    ByteBuffer buffer = bound.asReadOnlyByteBuffer();
    return new HeapPosition(Byte.toUnsignedInt(buffer.get()), buffer.getLong());
  }

  /** Decodes the result of the SQL function tidsend. */
  static long decodeTupleId(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return (Integer.toUnsignedLong(buffer.getInt()) << OFFSET_BITS)
        | Short.toUnsignedLong(buffer.getShort());
  }

  static String formatTupleId(long tupleId) {
    return "(" + (tupleId >>> OFFSET_BITS) + "," + Short.toUnsignedInt((short) tupleId) + ")";
  }

  ByteString encode() {
    return ByteString.copyFrom(
        ByteBuffer.allocate(ENCODED_BYTES).put((byte) tableIndex).putLong(tupleId).flip());
  }

  /** Returns a bound that is valid only while its table has the file {@code fileId}. */
  ByteString encodeWithFile(long fileId) {
    return encode().concat(ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, fileId)));
  }

  /** Returns whether {@code bound} names another file than {@code fileId}. */
  static boolean hasOtherFile(ByteString bound, long fileId) {
    return bound.size() > ENCODED_BYTES
        && bound.substring(ENCODED_BYTES).asReadOnlyByteBuffer().getLong() != fileId;
  }

  long getPage() {
    return tupleId >>> OFFSET_BITS;
  }

  boolean isBefore(HeapPosition other) {
    return tableIndex == other.tableIndex ? tupleId < other.tupleId : tableIndex < other.tableIndex;
  }

  HeapPosition limitTo(HeapPosition limit) {
    return isBefore(limit) ? this : limit;
  }
}
