package io.phasegate.internal.consensus.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.phasegate.internal.consensus.protocol.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The framing of log records: header checksum, body length, synced offset and body checksum as
 * big-endian 32-bit integers, then the body. Checksums are CRC-32C. The header's is XORed with the
 * segment number, which invalidates the old records of a recycled file.
 *
 * <p>The synced offset is the length of the segment's prefix that was durable when the record was
 * written. It tells corruption from a write that a power failure interrupted.
 */
final class RecordFormat {
  static final int VERSION = 1;
  static final LogRecord SEGMENT_HEADER = LogRecord.newBuilder().setFormatVersion(VERSION).build();

  private static final int LENGTH_POSITION = 4;
  private static final int SYNCED_OFFSET_POSITION = 8;
  private static final int BODY_CHECKSUM_POSITION = 12;
  private static final int HEADER_BYTES = 16;

  private RecordFormat() {}

  static int getEncodedLength(LogRecord record) {
    return HEADER_BYTES + record.getSerializedSize();
  }

  /** Appends {@code record} to {@code output}, which must have room for it. */
  static void encodeRecord(LogRecord record, int segment, int syncedOffset, ByteBuffer output) {
    int start = output.position();
    int bodyLength = record.getSerializedSize();
    output.putInt(0).putInt(bodyLength).putInt(syncedOffset).putInt(0);
    try {
      CodedOutputStream body = CodedOutputStream.newInstance(output);
      record.writeTo(body);
      body.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.putInt(
        start + BODY_CHECKSUM_POSITION, computeChecksum(output, start + HEADER_BYTES, bodyLength));
    output.putInt(start, computeHeaderChecksum(output, start, segment));
  }

  /** Returns the length of the intact record at {@code offset}, or 0 if there is none. */
  static int getIntactLength(ByteBuffer input, int offset, int segment) {
    int maxBodyLength = input.limit() - offset - HEADER_BYTES;
    int bodyLength = maxBodyLength > 0 ? input.getInt(offset + LENGTH_POSITION) : 0;
    boolean intact =
        bodyLength > 0
            && bodyLength <= maxBodyLength
            && input.getInt(offset) == computeHeaderChecksum(input, offset, segment)
            && input.getInt(offset + BODY_CHECKSUM_POSITION)
                == computeChecksum(input, offset + HEADER_BYTES, bodyLength);
    return intact ? HEADER_BYTES + bodyLength : 0;
  }

  /** Parses one intact record. The result shares memory with {@code encodedRecord}. */
  static LogRecord decodeRecord(ByteString encodedRecord) {
    CodedInputStream body = encodedRecord.substring(HEADER_BYTES).newCodedInput();
    body.enableAliasing(true);
    try {
      return LogRecord.parseFrom(body);
    } catch (IOException e) {
      throw new UncheckedIOException("log record with a valid checksum is malformed", e);
    }
  }

  /** Returns whether a later intact record shows that the byte at {@code offset} was durable. */
  static boolean wasSynced(ByteBuffer input, int offset, int segment) {
    for (int start = offset + 1; start + HEADER_BYTES < input.limit(); start++) {
      int syncedOffset = input.getInt(start + SYNCED_OFFSET_POSITION);
      if (syncedOffset > offset
          && syncedOffset <= start
          && getIntactLength(input, start, segment) > 0) {
        return true;
      }
    }
    return false;
  }

  private static int computeHeaderChecksum(ByteBuffer buffer, int offset, int segment) {
    return segment
        ^ computeChecksum(buffer, offset + LENGTH_POSITION, HEADER_BYTES - LENGTH_POSITION);
  }

  private static int computeChecksum(ByteBuffer buffer, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(offset, length));
    return (int) checksum.getValue();
  }
}
