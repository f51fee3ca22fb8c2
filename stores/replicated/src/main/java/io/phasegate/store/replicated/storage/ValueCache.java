package io.phasegate.store.replicated.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of small values. It is small because a young collection copies every entry.
 * Not thread-safe.
 */
final class ValueCache {
  private static final int SLOT_COUNT = 509;
  private static final int MAX_VALUE_BYTES = 1024;

  private final Mutation.@Nullable Put[] slots = new Mutation.Put[SLOT_COUNT];

  byte @Nullable [] findValue(byte[] key) {
    Mutation.Put entry = slots[getSlot(key)];
    return entry != null && Arrays.equals(entry.key(), key) ? entry.value() : null;
  }

  void addEntry(Mutation.Put entry) {
    slots[getSlot(entry.key())] = entry.value().length <= MAX_VALUE_BYTES ? entry : null;
  }

  /** Updates or removes the entries that {@code mutation} changes, and adds none. */
  void applyMutation(Mutation mutation) {
    if (mutation instanceof Mutation.DeleteRange range) {
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        Mutation.Put entry = slots[slot];
        if (entry != null && range.containsKey(entry.key())) {
          slots[slot] = null;
        }
      }
    } else if (findValue(mutation.key()) != null) {
      if (mutation instanceof Mutation.Put put) {
        addEntry(put);
      } else {
        slots[getSlot(mutation.key())] = null;
      }
    }
  }

  void clear() {
    Arrays.fill(slots, null);
  }

  private static int getSlot(byte[] key) {
    return Math.floorMod(Arrays.hashCode(key), SLOT_COUNT);
  }
}
