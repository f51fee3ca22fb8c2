package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.internal.store.replicated.storage.Cursor;
import java.util.Arrays;

/** The storage keys that consist of one prefix and a locator. */
final class KeySpace {
  private final byte[] prefix;

  KeySpace(byte[] prefix) {
    this.prefix = prefix;
  }

  byte[] createKey(ByteString locator) {
    byte[] key = Arrays.copyOf(prefix, prefix.length + locator.size());
    locator.copyTo(key, prefix.length);
    return key;
  }

  /** Returns the key of the exclusive bound {@code end}, which is unbounded if empty. */
  byte[] createEndKey(ByteString end) {
    return end.isEmpty() ? Keys.getPrefixEnd(prefix) : createKey(end);
  }

  ByteString extractLocator(byte[] key) {
    return UnsafeByteOperations.unsafeWrap(key, prefix.length, key.length - prefix.length);
  }

  Cursor openCursor(ShardTransaction transaction, ByteString start, ByteString end) {
    return transaction.openCursor(createKey(start), createEndKey(end));
  }

  void deleteAll(ShardTransaction transaction) {
    transaction.deletePrefix(prefix);
  }
}
