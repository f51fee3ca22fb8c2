package io.phasegate.consensus.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.phasegate.consensus.protocol.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The framing of log records: checksum, body length, synced offset and body. The first three are
 * big-endian 32-bit integers, and the CRC-32C covers everything after itself.
 *
 * <p>The synced offset is the length of the segment's prefix that was durable when the record was
 * written. It tells corruption from a write that a power failure interrupted.
 */
final class RecordFormat {
  static final int VERSION = 1;
  static final LogRecord SEGMENT_HEADER = LogRecord.newBuilder().setFormatVersion(VERSION).build();

  private static final int LENGTH_POSITION = 4;
  private static final int SYNCED_OFFSET_POSITION = 8;
  private static final int HEADER_BYTES = 12;

  private RecordFormat() {}

  static int getEncodedLength(LogRecord record) {
    return HEADER_BYTES + record.getSerializedSize();
  }

  /** Appends {@code record} to {@code output}, which must have room for it. */
  static void encodeRecord(LogRecord record, int syncedOffset, ByteBuffer output) {
    int start = output.position();
    int length = getEncodedLength(record);
    output.putInt(0).putInt(length - HEADER_BYTES).putInt(syncedOffset);
    try {
      CodedOutputStream body = CodedOutputStream.newInstance(output);
      record.writeTo(body);
      body.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.putInt(start, computeChecksum(output, start, length));
  }

  /** Returns the length of the intact record at {@code offset}, or 0 if there is none. */
  static int getIntactLength(ByteBuffer input, int offset) {
    int maxBodyLength = input.limit() - offset - HEADER_BYTES;
    int bodyLength = maxBodyLength > 0 ? input.getInt(offset + LENGTH_POSITION) : 0;
    if (bodyLength <= 0 || bodyLength > maxBodyLength) {
      return 0;
    }
    int length = HEADER_BYTES + bodyLength;
    return input.getInt(offset) == computeChecksum(input, offset, length) ? length : 0;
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
  static boolean wasSynced(ByteBuffer segment, int offset) {
    for (int start = offset + 1; start + HEADER_BYTES < segment.limit(); start++) {
      int syncedOffset = segment.getInt(start + SYNCED_OFFSET_POSITION);
      if (syncedOffset > offset && syncedOffset <= start && getIntactLength(segment, start) > 0) {
        return true;
      }
    }
    return false;
  }

  private static int computeChecksum(ByteBuffer buffer, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(offset + LENGTH_POSITION, length - LENGTH_POSITION));
    return (int) checksum.getValue();
  }
}
