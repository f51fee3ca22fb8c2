package io.phasegate.internal.store.replicated.storage;

import java.util.Arrays;

/** One change in an atomic write. Its arrays are never modified. */
@SuppressWarnings("ArrayRecordComponent") // Mutations are never compared, and copies cost per row.
public sealed interface Mutation {
  /** Returns the changed key, or the start of the changed range. */
  byte[] key();

  record Put(byte[] key, byte[] value) implements Mutation {}

  record Delete(byte[] key) implements Mutation {}

  /**
   * Deletes the keys from {@code key} to below {@code end}, at a cost independent of their number.
   *
   * @param compacts whether to release their disk space without waiting for later writes
   */
  record DeleteRange(byte[] key, byte[] end, boolean compacts) implements Mutation {
    public DeleteRange(byte[] key, byte[] end) {
      this(key, end, /* compacts= */ false);
    }

    public boolean containsKey(byte[] otherKey) {
      return Arrays.compareUnsigned(key, otherKey) <= 0
          && Arrays.compareUnsigned(otherKey, end) < 0;
    }
  }
}
