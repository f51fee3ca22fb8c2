package io.phasegate.internal.format.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A byte array and the position at which {@link DirectJson} reads or writes it. */
final class JsonBuffer implements AutoCloseable {
  private static final int REUSED_BYTES = 4 << 10;

  /** A reused array stays in the processor's cache, which a new one for each record does not. */
  private static final ThreadLocal<JsonBuffer> REUSED_BUFFERS =
      ThreadLocal.withInitial(JsonBuffer::new);

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int MAX_LONG_BYTES = 20;
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final JsonFactory FACTORY = new JsonFactory();

  /** The input differs from what Jackson writes, so Jackson must decode or refuse it. */
  static final class MismatchException extends IOException {
    private static final long serialVersionUID = 1;

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  private final byte[] reusedBytes = new byte[REUSED_BYTES];
  private byte[] bytes = reusedBytes;
  private int position;
  private int limit;
  private boolean open;

  /** A read clears it unless writing its result reproduces the bytes that it has consumed. */
  boolean isVerbatim;

  private JsonBuffer() {}

  /** Opens a buffer that reads {@code content}, or that writes if it is empty. */
  static JsonBuffer openBuffer(ByteString content) {
    JsonBuffer buffer = REUSED_BUFFERS.get();
    if (buffer.open) {
      // A constructor or accessor of the application is itself using a codec.
      buffer = new JsonBuffer();
    }
    buffer.limit = content.size();
    buffer.reserveBytes(buffer.limit);
    content.copyTo(buffer.bytes, 0);
    buffer.open = true;
    return buffer;
  }

  @Override
  public void close() {
    bytes = reusedBytes;
    position = 0;
    open = false;
    isVerbatim = false;
  }

  static void checkMatch(boolean matches) throws MismatchException {
    if (!matches) {
      throw new MismatchException();
    }
  }

  boolean isExhausted() {
    return position == limit;
  }

  /** Consumes the next byte if it is {@code expected}. */
  boolean skipByte(char expected) {
    boolean matches = position < limit && bytes[position] == expected;
    position += matches ? 1 : 0;
    return matches;
  }

  /** Consumes the next bytes if they are {@code expected}. */
  boolean skipBytes(byte[] expected) {
    if (expected.length > limit - position) {
      return false;
    }
    for (int index = 0; index < expected.length; index++) {
      if (bytes[position + index] != expected[index]) {
        return false;
      }
    }
    position += expected.length;
    return true;
  }

  long readLong() throws MismatchException {
    boolean negative = skipByte('-');
    int end = position;
    long magnitude = 0;
    while (end < limit && bytes[end] >= '0' && bytes[end] <= '9') {
      magnitude = magnitude * 10 + (bytes[end++] - '0');
    }
    int digitCount = end - position;
    // An overflow of 19 digits makes the magnitude negative.
    checkMatch(
        digitCount == 1
            || (digitCount > 1
                && digitCount < MAX_LONG_BYTES
                && magnitude > 0
                && bytes[position] != '0'));
    isVerbatim &= !negative || magnitude != 0;
    position = end;
    return negative ? -magnitude : magnitude;
  }

  String readString() throws IOException {
    checkMatch(skipByte('"'));
    int end = findSpecialByte(bytes, position, limit);
    if (end < limit && bytes[end] == '"') {
      String text = new String(bytes, position, end - position, StandardCharsets.UTF_8);
      if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
        // Jackson writes a supplementary character as two escapes.
        isVerbatim = isVerbatim && (text.length() == end - position || !containsSurrogate(text));
        position = end + 1;
        return text;
      }
    }
    isVerbatim = false;
    return readEscapedString(position - 1);
  }

  void writeByte(char value) {
    reserveBytes(1);
    bytes[position++] = (byte) value;
  }

  void writeBytes(byte[] source) {
    reserveBytes(source.length);
    System.arraycopy(source, 0, bytes, position, source.length);
    position += source.length;
  }

  void writeLong(long value) {
    reserveBytes(MAX_LONG_BYTES);
    int end = position + MAX_LONG_BYTES;
    int start = end;
    for (long remaining = value; remaining != 0 || start == end; remaining /= 10) {
      bytes[--start] = (byte) ('0' + Math.abs(remaining % 10));
    }
    if (value < 0) {
      bytes[--start] = '-';
    }
    while (start < end) {
      bytes[position++] = bytes[start++];
    }
  }

  void writeString(String text) throws IOException {
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    if (needsEscapes(text, encoded)) {
      writeEscapedString(text);
    } else {
      writeByte('"');
      writeBytes(encoded);
      writeByte('"');
    }
  }

  /** Returns the written bytes. */
  ByteString toByteString() {
    return bytes == reusedBytes
        ? ByteString.copyFrom(bytes, 0, position)
        : UnsafeByteOperations.unsafeWrap(bytes, 0, position);
  }

  private String readEscapedString(int start) throws IOException {
    int end = findSpecialByte(bytes, position, limit);
    while (end + 1 < limit && bytes[end] == '\\') {
      end = findSpecialByte(bytes, end + 2, limit);
    }
    position = end;
    checkMatch(skipByte('"'));
    try (JsonParser parser = FACTORY.createParser(bytes, start, position - start)) {
      return parser.nextTextValue();
    }
  }

  private void writeEscapedString(String text) throws IOException {
    ByteArrayOutputStream output =
        new ByteArrayOutputStream(text.length() + text.length() / 4 + 16);
    try (JsonGenerator generator = FACTORY.createGenerator(output)) {
      generator.writeString(text);
    }
    writeBytes(output.toByteArray());
  }

  private void reserveBytes(int count) {
    if (count > bytes.length - position) {
      bytes = Arrays.copyOf(bytes, Math.addExact(bytes.length + bytes.length / 2, count));
    }
  }

  private static boolean needsEscapes(String text, byte[] encoded) {
    // A surrogate either lengthens the encoding or becomes '?', so most text needs only one pass.
    int index = findSpecialByte(encoded, 0, encoded.length, '?');
    if (index == encoded.length && encoded.length == text.length()) {
      return false;
    }
    return findSpecialByte(encoded, index, encoded.length) < encoded.length
        || containsSurrogate(text);
  }

  /** Returns the index of the next quote, backslash or control character, or {@code end}. */
  private static int findSpecialByte(byte[] text, int start, int end) {
    return findSpecialByte(text, start, end, '"');
  }

  private static int findSpecialByte(byte[] text, int start, int end, char extraByte) {
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long word = (long) LONGS.get(text, index);
      // Each subtraction sets the high bit of the first byte that is below its subtrahend.
      long borrows =
          (word - LOW_BITS * ' ')
              | ((word ^ (LOW_BITS * '"')) - LOW_BITS)
              | ((word ^ (LOW_BITS * extraByte)) - LOW_BITS)
              | ((word ^ (LOW_BITS * '\\')) - LOW_BITS);
      long matches = borrows & ~word & HIGH_BITS;
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (index < end
        && (text[index] & 0xff) >= ' '
        && text[index] != '"'
        && text[index] != extraByte
        && text[index] != '\\') {
      index++;
    }
    return index;
  }

  private static boolean containsSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return true;
      }
    }
    return false;
  }
}
