package io.phasegate.internal.client.cache;

import io.phasegate.core.store.CacheStore;

/**
 * Limits a group's unanswered batches. Further commands wait in the client, because on the replicas
 * they would time out and be resent. The limit halves when the replicas refuse a batch, and grows
 * by one per round trip. Not thread-safe.
 */
final class BatchWindow {
  private static final double MAX_BATCH_COUNT = 64;
  private static final int MAX_WAITING_ROUND_TRIPS = 4;

  private double batchLimit = MAX_BATCH_COUNT;
  private int unansweredBatchCount;

  boolean isFull() {
    return unansweredBatchCount >= batchLimit;
  }

  void addBatch() {
    unansweredBatchCount++;
  }

  void removeBatch() {
    unansweredBatchCount--;
    batchLimit = Math.min(MAX_BATCH_COUNT, batchLimit + 1 / batchLimit);
  }

  void recordOverload() {
    batchLimit = Math.max(1, batchLimit / 2);
  }

  /** Returns false if the group is overloaded and {@code waitingCount} commands are too many. */
  boolean admitsCommand(int waitingCount) {
    return batchLimit == MAX_BATCH_COUNT
        || waitingCount < batchLimit * CacheStore.MAX_COMMAND_COUNT * MAX_WAITING_ROUND_TRIPS;
  }
}
