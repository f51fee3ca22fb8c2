package io.phasegate.internal.store.replicated;

import java.util.Arrays;

/**
 * The key hashes of the latest requests in a shard's {@link RequestHistory}. It is local to a
 * replica, and only saves the storage lookup of a request's first attempt.
 */
final class RecentRequests {
  static final int CAPACITY = 2048;

  private final int[] hashes = new int[CAPACITY];

  /** The requests from this position to below {@code endPosition} are in {@code hashes}. */
  private long startPosition;

  private long endPosition;

  void recordRequest(long position, byte[] key) {
    startPosition =
        position == endPosition ? Math.max(startPosition, position + 1 - CAPACITY) : position;
    endPosition = position + 1;
    hashes[getSlot(position)] = Arrays.hashCode(key);
  }

  /** Returns false only if no request from {@code start} to below {@code end} had {@code key}. */
  boolean mayContain(long start, long end, byte[] key) {
    if (start < startPosition || end > endPosition) {
      return true;
    }
    int hash = Arrays.hashCode(key);
    for (long position = start; position < end; position++) {
      if (hashes[getSlot(position)] == hash) {
        return true;
      }
    }
    return false;
  }

  private static int getSlot(long position) {
    return Math.floorMod(position, CAPACITY);
  }
}
