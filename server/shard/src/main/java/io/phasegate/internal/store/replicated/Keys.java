package io.phasegate.internal.store.replicated;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.store.replicated.storage.AttachmentStorage;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Builds and reads storage keys. A key's first byte names its kind: this package uses upper-case
 * letters, and a store uses lower-case ones.
 */
public final class Keys {
  static final char ATTACHMENT_MANIFEST = AttachmentStorage.MANIFEST_KIND;
  static final char PAGE = KeyValueStorage.BULK_KIND;
  static final char CONTROL = 'C';
  static final char HISTORY_ENTRY = 'D';
  static final char GENERATIONS = 'G';
  static final char HISTORY_POSITION = 'H';
  static final char GROUP_COUNT = 'N';
  static final char PROGRESS = 'P';
  static final char RECORD = 'R';

  private Keys() {}

  /** Returns {@code kind} followed by {@code parts}. */
  public static byte[] createKey(char kind, byte[]... parts) {
    byte[] key = {(byte) kind};
    for (byte[] part : parts) {
      key = concatenate(key, part);
    }
    return key;
  }

  public static byte[] concatenate(byte[] prefix, byte[] suffix) {
    byte[] key = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, key, prefix.length, suffix.length);
    return key;
  }

  /** Encodes {@code value} so that keys sort in unsigned numeric order. */
  public static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  /** Encodes {@code name} after its length, so that no encoded name is a prefix of another. */
  public static byte[] encodeName(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    Limits.checkSize("nameBytes", bytes.length, Limits.MAX_KEY_BYTES);
    return ByteBuffer.allocate(Short.BYTES + bytes.length)
        .putShort((short) bytes.length)
        .put(bytes)
        .array();
  }

  /** Consumes a name that {@link #encodeName} encoded. */
  public static String readName(ByteBuffer key) {
    byte[] bytes = new byte[key.getShort()];
    key.get(bytes);
    return new String(bytes, UTF_8);
  }

  /** Returns a buffer over the parts of {@code key} that follow its kind. */
  public static ByteBuffer wrapParts(byte[] key) {
    return ByteBuffer.wrap(key, 1, key.length - 1);
  }

  /** Returns the lowest key that is above {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /**
   * Returns the lowest key that is above every key with {@code prefix}, which starts with a kind.
   */
  public static byte[] getPrefixEnd(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return end;
  }
}
