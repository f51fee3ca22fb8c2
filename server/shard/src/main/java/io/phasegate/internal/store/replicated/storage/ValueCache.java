package io.phasegate.internal.store.replicated.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of small values. It is small because a young collection copies every entry.
 * Not thread-safe.
 */
final class ValueCache {
  private static final int SLOT_COUNT = 509;
  private static final int MAX_VALUE_BYTES = 1024;

  private final byte[] @Nullable [] keys = new byte[SLOT_COUNT][];
  private final byte[] @Nullable [] values = new byte[SLOT_COUNT][];

  byte @Nullable [] findValue(byte[] key) {
    int slot = getSlot(key);
    return Arrays.equals(keys[slot], key) ? values[slot] : null;
  }

  void putValue(byte[] key, byte[] value) {
    int slot = getSlot(key);
    if (value.length > MAX_VALUE_BYTES || KeyValueStorage.isBulkKey(key)) {
      clearSlot(slot);
    } else {
      keys[slot] = key;
      values[slot] = value;
    }
  }

  /** Updates or removes the entries that {@code mutation} changes, and adds none. */
  void applyMutation(Mutation mutation) {
    if (KeyValueStorage.isBulkKey(mutation.key())) {
      return;
    }
    if (mutation instanceof Mutation.DeleteRange range) {
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        byte[] key = keys[slot];
        if (key != null && range.containsKey(key)) {
          clearSlot(slot);
        }
      }
    } else if (findValue(mutation.key()) != null) {
      if (mutation instanceof Mutation.Put put) {
        putValue(put.key(), put.value());
      } else {
        clearSlot(getSlot(mutation.key()));
      }
    }
  }

  void clear() {
    Arrays.fill(keys, null);
    Arrays.fill(values, null);
  }

  private void clearSlot(int slot) {
    keys[slot] = null;
    values[slot] = null;
  }

  private static int getSlot(byte[] key) {
    return Math.floorMod(Arrays.hashCode(key), SLOT_COUNT);
  }
}
