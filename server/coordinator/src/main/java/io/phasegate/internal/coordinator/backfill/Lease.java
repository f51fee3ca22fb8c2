package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.rpc.Peer;
import io.phasegate.protocol.LocatorRange;

/**
 * A range that a worker is converting. Not replicated: a new leader starts from the checkpoints.
 */
final class Lease {
  final long id;
  final ShardJob shard;
  final Peer worker;

  LocatorRange remainingRange;
  long expiryNanos;
  long lastSplitNanos;
  long lastProgressNanos;
  long convertedCount;
  long batchMicros;

  Lease(long id, ShardJob shard, Peer worker, LocatorRange range, long nowNanos) {
    this.id = id;
    this.shard = shard;
    this.worker = worker;
    this.remainingRange = range;

    this.lastSplitNanos = nowNanos;
    this.lastProgressNanos = nowNanos;
  }
}
