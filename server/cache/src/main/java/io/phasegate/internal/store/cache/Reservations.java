package io.phasegate.internal.store.cache;

import java.util.concurrent.TimeUnit;

/** The reserved write sequences of a segment's keys, by hash slot. Not thread-safe. */
final class Reservations {
  /** The highest sequence that was reserved or written. */
  private static final int SEQUENCE_OFFSET = 0;

  /**
   * The value of that sequence when the current writer version took the slot over, or a higher
   * revoked one.
   */
  private static final int TAKEOVER_OFFSET = 1;

  private static final int WRITER_VERSION_OFFSET = 2;

  /**
   * The highest priority of a reservation since the last write, and in the upper half the time of
   * the latest one in milliseconds. It affects only liveness.
   */
  private static final int PRIORITY_OFFSET = 3;

  /** Bounds the delay by a holder that has crashed, or whose release was lost. */
  static final int PRIORITY_TIMEOUT_MILLIS = 2000;

  private static final int SLOT_LENGTH = 4;
  static final int SLOT_BYTES = SLOT_LENGTH * Long.BYTES;

  private final int slotCount;
  private long[] slots = {};

  /** Raises both sequences of each slot when it is next used. */
  private long revokedSequence;

  Reservations(int slotCount) {
    this.slotCount = slotCount;
  }

  long getHighestSequence(long keyHash) {
    int index = allocateSlot(keyHash);
    return slots[index + SEQUENCE_OFFSET];
  }

  /** Returns the highest sequence that another than the current writer version has reserved. */
  long getTakeoverSequence(long keyHash) {
    int index = allocateSlot(keyHash);
    return slots[index + TAKEOVER_OFFSET];
  }

  /**
   * Returns whether {@code writerVersion} has reserved the sequences from {@code firstSequence} to
   * {@code lastSequence}, and no other writer version has reserved any from the first on.
   */
  boolean holdsSequences(long keyHash, int writerVersion, long firstSequence, long lastSequence) {
    int index = allocateSlot(keyHash);
    return slots[index + WRITER_VERSION_OFFSET] == writerVersion
        && slots[index + TAKEOVER_OFFSET] < firstSequence
        && slots[index + SEQUENCE_OFFSET] >= lastSequence;
  }

  /**
   * Reserves {@code sequence}, unless another writer version with that priority is about to write.
   * Priority 0 tells that the current writer version will not write.
   */
  boolean tryReserve(long keyHash, long sequence, int writerVersion, int priority, long nowNanos) {
    int index = allocateSlot(keyHash);
    int nowMillis = (int) TimeUnit.NANOSECONDS.toMillis(nowNanos);
    long held = slots[index + PRIORITY_OFFSET];
    int heldPriority =
        nowMillis - (int) (held >> Integer.SIZE) < PRIORITY_TIMEOUT_MILLIS ? (int) held : 0;
    if (slots[index + WRITER_VERSION_OFFSET] != writerVersion && heldPriority >= priority) {
      return false;
    }
    raiseSequence(index, sequence, writerVersion);
    slots[index + PRIORITY_OFFSET] =
        priority == 0 ? 0 : ((long) nowMillis << Integer.SIZE) | Math.max(heldPriority, priority);
    return true;
  }

  /** Makes each later reservation exceed {@code sequence}. */
  void raiseHighestSequence(long keyHash, long sequence) {
    int index = allocateSlot(keyHash);
    slots[index + SEQUENCE_OFFSET] = Math.max(slots[index + SEQUENCE_OFFSET], sequence);
  }

  /** Refuses every later write up to {@code sequence}, which is below a granted reservation. */
  void revokeWrites(long keyHash, long sequence) {
    int index = allocateSlot(keyHash);
    slots[index + TAKEOVER_OFFSET] = Math.max(slots[index + TAKEOVER_OFFSET], sequence);
  }

  /** Refuses every later write up to {@code sequence}, and makes each reservation exceed it. */
  void revokeWritesOfAllKeys(long sequence) {
    revokedSequence = Math.max(revokedSequence, sequence);
  }

  /** Records a write, unless another writer version has reserved at least {@code sequence}. */
  boolean tryRecordWrite(long keyHash, long sequence, int writerVersion) {
    int index = allocateSlot(keyHash);
    boolean isCurrentWriter = slots[index + WRITER_VERSION_OFFSET] == writerVersion;
    if (sequence <= slots[index + (isCurrentWriter ? TAKEOVER_OFFSET : SEQUENCE_OFFSET)]) {
      return false;
    }
    raiseSequence(index, sequence, writerVersion);
    // One applied set completes all that overlap it, but each delete needs its own turn.
    if (writerVersion != 0 || sequence == slots[index + SEQUENCE_OFFSET]) {
      slots[index + PRIORITY_OFFSET] = 0;
    }
    return true;
  }

  private void raiseSequence(int index, long sequence, int writerVersion) {
    if (slots[index + WRITER_VERSION_OFFSET] != writerVersion) {
      slots[index + WRITER_VERSION_OFFSET] = writerVersion;
      slots[index + TAKEOVER_OFFSET] = slots[index + SEQUENCE_OFFSET];
    }
    slots[index + SEQUENCE_OFFSET] = Math.max(slots[index + SEQUENCE_OFFSET], sequence);
  }

  /** Reads the key's slot, and returns an arbitrary value. Any thread may call it. */
  long prefetchSlot(long keyHash) {
    long[] current = slots;
    return current.length == 0
        ? 0
        : current[RemovedOrders.getSlot(keyHash, slotCount) * SLOT_LENGTH];
  }

  private int allocateSlot(long keyHash) {
    if (slots.length == 0) {
      slots = new long[slotCount * SLOT_LENGTH];
    }
    // With the same slots, a reservation exceeds the bound of the key's removed entries.
    int index = RemovedOrders.getSlot(keyHash, slotCount) * SLOT_LENGTH;
    slots[index + SEQUENCE_OFFSET] = Math.max(slots[index + SEQUENCE_OFFSET], revokedSequence);
    slots[index + TAKEOVER_OFFSET] = Math.max(slots[index + TAKEOVER_OFFSET], revokedSequence);
    return index;
  }
}
