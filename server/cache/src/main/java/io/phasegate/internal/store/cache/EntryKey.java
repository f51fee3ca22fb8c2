package io.phasegate.internal.store.cache;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.CopiedKey;
import io.phasegate.protocol.ErrorCode;

/** The identity of an entry within a replica, and its hash. */
record EntryKey(String format, ByteString key, long hash) {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  static EntryKey of(String format, ByteString key) {
    long hash = mixHash(0, format.length());
    for (int index = 0; index < format.length(); index++) {
      hash = mixHash(hash, format.charAt(index));
    }
    for (int index = 0; index < key.size(); index++) {
      hash = mixHash(hash, key.byteAt(index));
    }
    return new EntryKey(format, key, hash * HASH_MULTIPLIER);
  }

  private static long mixHash(long hash, int value) {
    return Long.rotateLeft((hash ^ value) * HASH_MULTIPLIER, 29);
  }

  static EntryKey of(CopiedKey key) {
    return of(key.getFormat(), key.getKey());
  }

  /** Throws unless a client could have written this key. */
  void checkKey() {
    if (key.isEmpty() || !key.isValidUtf8()) {
      throw new PhasegateException(ErrorCode.INVALID_ARGUMENT, "key is empty or not valid UTF-8");
    }
    Limits.checkSize("keyBytes", key.size(), Limits.MAX_KEY_BYTES);
  }
}
