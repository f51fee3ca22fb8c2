package io.phasegate.internal.store.cache;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.CopiedKey;
import io.phasegate.protocol.ErrorCode;

/** The identity of an entry within a replica, and its hash. */
record EntryKey(String format, ByteString key, long hash) {
  static EntryKey of(String format, ByteString key) {
    long hash = format.hashCode();
    for (int index = 0; index < key.size(); index++) {
      hash = Long.rotateLeft((hash ^ key.byteAt(index)) * 0x9E3779B97F4A7C15L, 29);
    }
    return new EntryKey(format, key, hash * 0x9E3779B97F4A7C15L);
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
