package io.phasegate.internal.store.cache;

import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.WriteOrder;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Upper bounds of the orders of the cache-only entries that a segment has removed, in fixed memory.
 * Each hash slot has the tombstone of the key last deleted there, and one bound for all its keys.
 * Not thread-safe.
 */
final class RemovedOrders {
  private static final int MAX_TRACKED_KEYS_PER_SLOT = 2;
  private static final int ORDER_LENGTH = 3;
  private static final int TOMBSTONE_OFFSET = 1;
  private static final int SHARED_OFFSET = TOMBSTONE_OFFSET + ORDER_LENGTH;
  private static final int SLOT_LENGTH = SHARED_OFFSET + ORDER_LENGTH;
  static final int SLOT_BYTES = SLOT_LENGTH * Long.BYTES;

  private final int slotCount;

  /** For each slot: the tombstone's key hash, its order, and the shared bound. */
  private long[] slots = {};

  /**
   * The hash of every removed key, until the replica has copied its entries or they are too many.
   */
  private @Nullable LongHashSet removedKeyHashes = new LongHashSet();

  RemovedOrders(int slotCount) {
    this.slotCount = slotCount;
  }

  WriteOrder getUpperBound(long keyHash) {
    if (slots.length == 0) {
      return WriteOrder.getDefaultInstance();
    }
    int index = getSlotIndex(keyHash);
    WriteOrder shared = readOrder(index + SHARED_OFFSET);
    return slots[index] == keyHash
        ? WriteOrders.getHigherOrder(readOrder(index + TOMBSTONE_OFFSET), shared)
        : shared;
  }

  /** Returns whether the key has a tombstone with {@code order}. */
  boolean isDeleted(long keyHash, WriteOrder order) {
    int index = getSlotIndex(keyHash);
    return slots.length > 0
        && slots[index] == keyHash
        && readOrder(index + TOMBSTONE_OFFSET).equals(order);
  }

  /**
   * Returns whether {@link #isKnownAsRemoved} holds for every key that this incarnation has
   * removed.
   */
  boolean isTrackingKeys() {
    return removedKeyHashes != null;
  }

  boolean isKnownAsRemoved(long keyHash) {
    return removedKeyHashes != null && removedKeyHashes.contains(keyHash);
  }

  void stopTrackingKeys() {
    removedKeyHashes = null;
  }

  private void trackKey(long keyHash) {
    if (removedKeyHashes != null
        && removedKeyHashes.add(keyHash)
        && removedKeyHashes.size() > slotCount * MAX_TRACKED_KEYS_PER_SLOT) {
      stopTrackingKeys();
    }
  }

  void recordEviction(long keyHash, WriteOrder order) {
    trackKey(keyHash);
    raiseOrder(allocateSlot(keyHash) + SHARED_OFFSET, order);
  }

  /** Records a write that only a peer may have applied. */
  void recordPeerDeletion(long keyHash, WriteOrder order) {
    if (WriteOrders.compareOrders(getUpperBound(keyHash), order) < 0) {
      storeTombstone(keyHash, order);
    }
  }

  void recordDeletion(long keyHash, WriteOrder order) {
    trackKey(keyHash);
    storeTombstone(keyHash, order);
  }

  private void storeTombstone(long keyHash, WriteOrder order) {
    int index = allocateSlot(keyHash);
    if (slots[index] == keyHash) {
      raiseOrder(index + TOMBSTONE_OFFSET, order);
    } else {
      raiseOrder(index + SHARED_OFFSET, readOrder(index + TOMBSTONE_OFFSET));
      slots[index] = keyHash;
      writeOrder(index + TOMBSTONE_OFFSET, order);
    }
  }

  private int allocateSlot(long keyHash) {
    if (slots.length == 0) {
      slots = new long[slotCount * SLOT_LENGTH];
    }
    return getSlotIndex(keyHash);
  }

  private int getSlotIndex(long keyHash) {
    return getSlot(keyHash, slotCount) * SLOT_LENGTH;
  }

  static int getSlot(long keyHash, int slotCount) {
    return (int) ((keyHash >>> Short.SIZE) % slotCount);
  }

  private WriteOrder readOrder(int index) {
    return WriteOrders.createOrder(slots[index], slots[index + 1], slots[index + 2]);
  }

  private void raiseOrder(int index, WriteOrder order) {
    writeOrder(index, WriteOrders.getHigherOrder(readOrder(index), order));
  }

  private void writeOrder(int index, WriteOrder order) {
    slots[index] = order.getGeneration();
    slots[index + 1] = order.getStartNumber();
    slots[index + 2] = order.getSequence();
  }
}
