package io.phasegate.internal.store.cache;

import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.WriteOrder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Serializes an {@link EntryBatchResponse} field by field, and omits default values. One instance
 * serves a thread's batches. Not thread-safe.
 */
final class ResponseWriter {
  private static final int RETAINED_BYTES = 64 << 10;

  /** A tag and a number, or a tag and an order. */
  private static final int MAX_SCALAR_FIELD_BYTES = 48;

  /** A reply's length precedes it, so it is a varint with redundant zeros. */
  private static final int REPLY_LENGTH_BYTES = 4;

  private static final VarHandle FIXED64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] retainedBytes = new byte[RETAINED_BYTES];
  private byte[] bytes = retainedBytes;
  private int size;
  private int replyOffset;

  void clearResponse() {
    bytes = retainedBytes;
    size = 0;
  }

  int getSize() {
    return size;
  }

  byte[] copyBytes() {
    return Arrays.copyOf(bytes, size);
  }

  /** Until {@link #endReply}, the written fields are those of an {@code EntryReply}. */
  void beginReply() {
    writeTag(EntryBatchResponse.REPLIES_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    replyOffset = size + REPLY_LENGTH_BYTES;
    clearReply();
  }

  void clearReply() {
    size = replyOffset;
  }

  void endReply() {
    int length = size - replyOffset;
    for (int index = replyOffset - REPLY_LENGTH_BYTES; index < replyOffset - 1; index++) {
      bytes[index] = (byte) (length | 0x80);
      length >>>= 7;
    }
    bytes[replyOffset - 1] = (byte) length;
  }

  void writeFlag(int fieldNumber, boolean value) {
    writeNumber(fieldNumber, value ? 1 : 0);
  }

  void writeNumber(int fieldNumber, long value) {
    if (value != 0) {
      writeTag(fieldNumber, WireFormat.WIRETYPE_VARINT);
      writeVarint(value);
    }
  }

  void writeFixed64(int fieldNumber, long value) {
    if (value != 0) {
      writeTag(fieldNumber, WireFormat.WIRETYPE_FIXED64);
      FIXED64.set(bytes, size, value);
      size += Long.BYTES;
    }
  }

  void writeOrder(int fieldNumber, WriteOrder order) {
    writeOrder(fieldNumber, order.getGeneration(), order.getStartNumber(), order.getSequence());
  }

  void writeOrder(int fieldNumber, long generation, long startNumber, long sequence) {
    writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    int lengthOffset = size++;
    writeNumber(WriteOrder.GENERATION_FIELD_NUMBER, generation);
    writeNumber(WriteOrder.START_NUMBER_FIELD_NUMBER, startNumber);
    writeNumber(WriteOrder.SEQUENCE_FIELD_NUMBER, sequence);
    bytes[lengthOffset] = (byte) (size - lengthOffset - 1);
  }

  void writeMessage(int fieldNumber, MessageLite message) {
    byte[] serialized = message.toByteArray();
    writeLength(fieldNumber, serialized.length);
    System.arraycopy(serialized, 0, bytes, size, serialized.length);
    size += serialized.length;
  }

  void writeBytes(int fieldNumber, ByteBuffer source, int offset, int length) {
    if (length != 0) {
      writeLength(fieldNumber, length);
      source.get(offset, bytes, size, length);
      size += length;
    }
  }

  private void writeLength(int fieldNumber, int length) {
    writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    writeVarint(length);
    reserveBytes(length);
  }

  private void writeTag(int fieldNumber, int wireType) {
    reserveBytes(MAX_SCALAR_FIELD_BYTES);
    writeVarint(fieldNumber << 3 | wireType);
  }

  private void writeVarint(long value) {
    long remaining = value;
    for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
      bytes[size++] = (byte) (remaining | 0x80);
    }
    bytes[size++] = (byte) remaining;
  }

  private void reserveBytes(int byteCount) {
    if (bytes.length - size < byteCount) {
      bytes = Arrays.copyOf(bytes, 2 * size + byteCount);
    }
  }
}
