package io.phasegate.store.cache;

import io.phasegate.core.store.WriteOrders;
import io.phasegate.protocol.WriteOrder;

/**
 * Upper bounds of the orders of the cache-only entries that a segment has removed, in fixed memory.
 * Each hash slot has the tombstone of the key last deleted there, and one bound for all its keys.
 * Not thread-safe.
 */
final class RemovedOrders {
  private static final int ORDER_LENGTH = 3;
  private static final int TOMBSTONE_OFFSET = 1;
  private static final int SHARED_OFFSET = TOMBSTONE_OFFSET + ORDER_LENGTH;
  private static final int SLOT_LENGTH = SHARED_OFFSET + ORDER_LENGTH;

  private final int slotCount;

  /** For each slot: the tombstone's key hash, its order, and the shared bound. */
  private long[] slots = {};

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

  void recordEviction(long keyHash, WriteOrder order) {
    raiseOrder(allocateSlot(keyHash) + SHARED_OFFSET, order);
  }

  void recordDeletion(long keyHash, WriteOrder order) {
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
    return (int) ((keyHash >>> Short.SIZE) % slotCount) * SLOT_LENGTH;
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
    slots[index + 2] = order.getTimestampMicros();
  }
}
