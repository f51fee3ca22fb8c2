package io.phasegate.internal.store.cache;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.nio.ByteBuffer;

/** A position among a replica's entries: a two-byte segment index, then an eight-byte address. */
record ScanPosition(int segmentIndex, long address) {
  private static final int BYTES = Short.BYTES + Long.BYTES;

  static ScanPosition parseStart(ByteString bound) {
    return bound.isEmpty() ? new ScanPosition(0, 0) : parse(bound);
  }

  static ScanPosition parseEnd(ByteString bound, int segmentCount) {
    ScanPosition last = new ScanPosition(segmentCount, 0);
    return bound.isEmpty() || last.isBefore(parse(bound)) ? last : parse(bound);
  }

  private static ScanPosition parse(ByteString bound) {
    int segmentIndex = bound.size() < Short.BYTES ? -1 : bound.asReadOnlyByteBuffer().getShort();
    if (segmentIndex < 0 || segmentIndex >= MemoryLayout.MAX_SEGMENT_COUNT) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "range has a bound with the invalid segmentIndex=" + segmentIndex);
    }
    // A checkpoint of release 0.1.0 has a key in place of the address.
    return new ScanPosition(
        segmentIndex,
        bound.size() == BYTES ? bound.asReadOnlyByteBuffer().slice().getLong(Short.BYTES) : 0);
  }

  boolean isBefore(ScanPosition other) {
    return segmentIndex != other.segmentIndex
        ? segmentIndex < other.segmentIndex
        : Long.compareUnsigned(address, other.address) < 0;
  }

  ByteString toBytes() {
    return ByteString.copyFrom(
        ByteBuffer.allocate(BYTES).putShort((short) segmentIndex).putLong(address).flip());
  }
}
